package com.rakestone.engine.state;

import com.rakestone.engine.api.Capacities;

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

    /**
     * Returns the size of the full tables, plus that of the largest once more. The second copy covers whichever occurs:
     * a table that grows, the rows that a snapshot preserves, or the state images of all open orders.
     * It also covers the allocations of {@link PositionCapacity#MIN_HOLDER_COUNT} holders.
     *
     * @param sharingGroupCount the most groups that an account spans
     */
    public static long computePeakBytes(
            Capacities preallocation, Capacities capacities, int sessionCount, int sharingGroupCount) {

        long[] initialSizes = computeTableSizes(preallocation, State.PREALLOCATED_SESSION_COUNT);
        long[] fullSizes = computeTableSizes(capacities, sessionCount);
        long totalSize = 0;
        long largestSize = 0;
        for (int index = 0; index < fullSizes.length; index++) {
            // A table that outgrows its preallocation grows by half.
            totalSize += fullSizes[index] > initialSizes[index] ? fullSizes[index] * 3 / 2 : initialSizes[index];
            largestSize = Math.max(largestSize, fullSizes[index]);
        }
        return totalSize + addAllocations(largestSize, capacities, sharingGroupCount);
    }

    /** Only a session with a layer can have a backlog. Its tables grow by half. */
    public static long computeBacklogBytes(Capacities capacities, int layeredSessionCount) {
        return layeredSessionCount == 0
                ? 0
                : SAMPLE.backlog.computeMaxBytes(capacities.maxOpenOrders(), layeredSessionCount) * 3 / 2;
    }

    /** Counts the configured strategies instead of the capacity, because each can add its ranges in a day. */
    public static long computeShedRangeBytes(int strategyCount) {
        long rangeCount = Math.min(
                (long) strategyCount * ShedRangeTable.MAX_RANGES_PER_STRATEGY,
                ShedRangeTable.MAX_SHARED_RANGE_COUNT + strategyCount);
        return rangeCount * SAMPLE.shedRanges.getBytesPerRow() * 3 / 2;
    }

    /** The table grows by half, and has a second copy meanwhile. */
    public static long computeExtraFieldBytes(long orderCount) {
        return orderCount * SAMPLE.orders.extraFields.getBytesPerRow() * 5 / 2;
    }

    /** Counts the permissions that exist, because no capacity bounds them. Their tables grow by half. */
    public static long computePermissionBytes(long permissionCount, long formerPermissionCount) {
        return (permissionCount + formerPermissionCount)
                        * (SAMPLE.permissions.getBytesPerRow() * 3 / 2 + LISTED_BYTES_PER_PERMISSION)
                + formerPermissionCount * LISTED_BYTES_PER_FORMER_PERMISSION;
    }

    /** Each position counts with a deficit: a holder, and an unconfirmed freeze and recall, for each group. */
    private static long addAllocations(long secondCopySize, Capacities capacities, int groupCount) {
        long holderCount = groupCount > 1 ? PositionCapacity.countHolders(capacities.maxPositions(), groupCount) : 0;
        long coveredCount = Math.min(holderCount, PositionCapacity.MIN_HOLDER_COUNT);
        // The home group gets no messages, which leaves space for the allocation's own rows.
        long holderSize = SAMPLE.shared.holders.getBytesPerRow() + 2 * SAMPLE.shared.outbox.getBytesPerRow();
        return Math.max(secondCopySize, coveredCount * holderSize) + 2 * (holderCount - coveredCount) * holderSize;
    }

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

    private static long[] computeTableSizes(Capacities capacities, int sessionCount) {
        return new long[] {
            capacities.maxOpenOrders()
                    * (SAMPLE.orders.getBytesPerRow()
                            + SAMPLE.orders.extensions.getBytesPerRow()
                            + OrderScopeIndex.BYTES_PER_ORDER),
            capacities.maxOpenOrders() * SAMPLE.orders.instructions.getBytesPerRow(),
            capacities.maxOpenOrders()
                    * (SAMPLE.ownBooks.heaps.getBytesPerRow() + SAMPLE.ownBooks.roots.getBytesPerRow()),
            countAliasRows(capacities) * SAMPLE.replaceChains.getBytesPerRow(),
            OvertakenRequestTable.MAX_ROW_COUNT * SAMPLE.overtakenRequests.getBytesPerRow(),
            ReservedSessionTable.MAX_ROW_COUNT * SAMPLE.reservedSessions.getBytesPerRow(),
            2 * MovedExecutionTable.MAX_ROW_COUNT * SAMPLE.movedExecutions.getBytesPerRow(),
            ReleasedAccountTable.MAX_ROW_COUNT * SAMPLE.releasedAccounts.getBytesPerRow(),
            CutoffTable.MAX_ROW_COUNT * SAMPLE.cutoffs.getBytesPerRow(),
            LateExecutionTable.MAX_ROW_COUNT * SAMPLE.lateExecutions.getBytesPerRow(),
            FormerCommandTable.CAPACITY * SAMPLE.formerCommands.getBytesPerRow(),
            capacities.maxAccounts() * (SAMPLE.accounts.getBytesPerRow() + BYTES_PER_NAME),
            capacities.maxSymbols() * (SAMPLE.symbols.getBytesPerRow() + BYTES_PER_NAME),
            capacities.maxStrategies()
                    * (SAMPLE.strategies.getBytesPerRow()
                            + CancelableOrderIndex.getBytesPerStrategy(capacities.maxOpenOrders())),
            capacities.maxPositions() * SAMPLE.positions.getBytesPerRow(),
            HeldRequestTable.MAX_ROW_COUNT * SAMPLE.heldRequests.getBytesPerRow(),
            countFileRows(capacities)
                    * (SAMPLE.staging.getBytesPerRow() + 2 * SAMPLE.limits.firstOverrides.getBytesPerRow()),
            RateWindowTable.countRows(capacities.maxOrdersPerSecond()) * SAMPLE.rateWindow.getBytesPerRow(),
            countRequestRows(capacities, sessionCount) * SAMPLE.requests.getBytesPerRow()
        };
    }
}
