package com.rakestone.admin.status;

import com.rakestone.protocol.VersionRange;

/**
 * The versions of one replica.
 *
 * @param active as of the replica's applied index
 * @param build the release and commit; empty before release 0.3.0
 */
public record VersionStatus(int active, VersionRange supported, String build) {}
