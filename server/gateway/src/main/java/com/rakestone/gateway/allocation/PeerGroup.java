package com.rakestone.gateway.allocation;

import java.net.InetSocketAddress;
import java.util.List;

/** Another group, with the replication addresses of its replicas. */
public record PeerGroup(int groupId, List<InetSocketAddress> addresses) {}
