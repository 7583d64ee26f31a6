package com.rakestone.peer.aeron;

import io.aeron.cluster.client.AeronCluster;

/** Polls a session's egress repeatedly, because one poll reads at most ten messages. */
public final class Egress {
    private static final int MAX_POLL_COUNT = 32;

    private Egress() {}

    /** Returns the number of polls that did work. */
    public static int pollBatch(AeronCluster cluster) {
        int pollCount = 0;
        while (pollCount < MAX_POLL_COUNT && cluster.pollEgress() > 0) {
            pollCount++;
        }
        return pollCount;
    }
}
