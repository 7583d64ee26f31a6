package com.rakestone.legacy.v4.engine.api;

import java.util.List;

/**
 * The state of a group's exchange of allocations. Without shared accounts it has no peers.
 *
 * @param waitingRequestCount the requests that wait for a transfer
 */
public record AllocationSummary(int waitingRequestCount, List<Peer> peers) {
    public static final AllocationSummary EMPTY = new AllocationSummary(0, List.of());

    /** {@code hasPendingCut}: the peer may still admit orders against a limit that has since been cut. */
    public record Peer(int groupId, long sentCount, long unconfirmedCount, long receivedCount, boolean hasPendingCut) {}

    public boolean hasPendingCut() {
        return peers.stream().anyMatch(Peer::hasPendingCut);
    }
}
