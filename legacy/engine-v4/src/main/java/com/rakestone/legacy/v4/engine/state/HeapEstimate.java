package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.api.Capacities;

/** Computes the most heap that a {@link State} can need. */
public final class HeapEstimate {
    /** A name as a string, in its table's index, and in the copy that other threads read. */
    private static final int BYTES_PER_NAME = 256;

    /** A word in the list that other threads read, and a reference in the list of its strategy's accounts. */
    private static final int LISTED_BYTES_PER_PERMISSION = 12;

    /** An object and its reference, in addition. */
    private static final int LISTED_BYTES_PER_FORMER_PERMISSION = 28;

    /** Supplies the row sizes. It is never modified. */
    static final State SAMPLE = new State(Capacities.MINIMAL);

    private HeapEstimate() {}

    /** Cancels are accepted beyond the session's limit. An order has at most one, its NEW request and its replaces. */
    static int countRequestRows(Capacities capacities, int sessionCount) {
        long limitedCount = Math.min(
                (long) sessionCount * capacities.maxUnansweredRequests(),
                (long) capacities.maxOpenOrders() + capacities.maxReplaceAliases());
        return Math.toIntExact(capacities.maxOpenOrders() + limitedCount);
    }

    /** The table of a capacity below {@link ReplaceChainIndex#MIN_EVICTABLE_COUNT} may grow beyond this, by under 2 MiB. */
    static int countAliasRows(Capacities capacities) {
        return capacities.maxReplaceAliases()
                + Math.min(capacities.maxReplaceAliases(), ReplaceChainIndex.MIN_EVICTABLE_COUNT);
    }

    /** Returns the rows of the largest file of limits or positions. */
    static int countFileRows(Capacities capacities) {
        return Math.min(StagingTable.MAX_ROW_COUNT, capacities.maxPositions());
    }
}
