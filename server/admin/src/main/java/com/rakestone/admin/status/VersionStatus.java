package com.rakestone.admin.status;

import com.rakestone.protocol.VersionRange;

/**
 * The versions of one replica.
 *
 * @param active as of the replica's applied index
 */
public record VersionStatus(int active, VersionRange supported) {}
