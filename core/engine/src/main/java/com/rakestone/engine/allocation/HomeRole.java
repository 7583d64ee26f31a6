package com.rakestone.engine.allocation;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.AllocationTable;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.HolderTable;
import com.rakestone.engine.state.PeerTable;
import com.rakestone.engine.state.ReviewTable;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.protocol.sbe.AllocationEntryDecoder;
import com.rakestone.protocol.sbe.AllocationKind;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The home group of an account: it owns the limits, and every transfer goes through it. */
final class HomeRole implements GroupRole {
    private static final int REVIEWS_PER_WAIT = 8;
    private static final int MAX_REVIEWS_PER_STEP = 512;
    private static final long STEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private final GroupTable group;
    private final AllocationTable allocations;
    private final HolderTable holders;
    private final KeyedTable unsettled;
    private final KeyedTable postponedOverdrafts;
    private final PeerTable peers;
    private final EntryContext context;
    private final Balances balances;
    private final Transfers transfers;
    private final Deficits deficits;
    private final Demands demands;
    private final EqualShares shares;
    private final ReviewTable cursor;

    HomeRole(AllocationContext shared) {
        group = shared.state().group;
        allocations = shared.tables().allocations;
        holders = shared.tables().holders;
        unsettled = shared.tables().unsettled;
        postponedOverdrafts = shared.tables().postponedOverdrafts;
        peers = shared.tables().peers;
        context = shared.entry();
        cursor = shared.state().review;
        balances = shared.balances();
        transfers = new Transfers(shared);
        deficits = new Deficits(shared, transfers);
        demands = new Demands(shared, transfers);
        shares = new EqualShares(shared, transfers);
    }

    @Override
    public void requestAllocation(int row, long target) {
        allocations.set(row, AllocationTable.REQUEST_INDEX, context.index);
        demands.addDemand(holders.getHome(row), target);
        reviewAllocation(row);
    }

    @Override
    public void requestRefill(int row) {
        refillIfLow(row, NO_ROW);
    }

    @Override
    public void reviewAllocation(int row) {
        if (isWithholding()) {
            reviewWithheldAllocation(row);
            return;
        }
        boolean hasDeficit = deficits.freezeOnDeficit(row);
        boolean hasResumed = !hasDeficit && resumeMembers(row);
        demands.answerDemands(row);
        if (hasDeficit || demands.hasDemand(row)) {
            transfers.continueRound(
                    row,
                    Math.max(allocations.get(row, AllocationTable.CUT_ROUND), demands.getRequiredRound(row)),
                    demands.prepareRecall(row));
            scheduleReview(row);
        } else if (hasResumed && !demands.isReserved(row)) {
            shares.distributeUnused(row);
        }
    }

    @Override
    public boolean applyMessage(int row, AllocationEntryDecoder message) {
        int holder = holders.findMember(row, message.groupId());
        if (holder == NO_ROW) {
            return false;
        }
        switch (message.kind()) {
            case DEMAND -> demands.addDemand(holder, message.amount());
            case REFILL -> grantRefill(row, holder);
            case OVERDRAFT -> grantOverdraft(row, holder, message.amount());
            case RELEASE -> transfers.applyRelease(holder, message.amount());
            case RETAIN, HELD -> transfers.bookGrant(holder, message.amount());
            case HELD_FROZEN -> holders.setFlag(holder, HolderTable.IS_FROZEN, true);
            default -> {
                return false;
            }
        }
        // A retained amount is counted twice until the release of the base row that follows it.
        if (message.kind() != AllocationKind.RETAIN) {
            reviewAllocation(row);
        }
        if (SharedAccounts.isRequest(message.kind())) {
            refillIfLow(row, holder);
        } else {
            balances.resetWatermark(row);
        }
        return true;
    }

    /** Reacts to a change of the account's limits or groups. {@code areSymbolsReviewed} spares a settled base row its scan. */
    void redistributeLimit(int row, boolean areSymbolsReviewed) {
        balances.resetWatermark(row);
        if (!areSymbolsReviewed || !isSettledBaseRow(row)) {
            reviewAllocation(row);
        }
        if (!demands.hasDemand(row) && !demands.isReserved(row) && !isWithholding()) {
            shares.distributeUnused(row);
        }
    }

    /** The limits and positions of an unconfirmed restore may be outdated, so the members keep what they hold and get no more. */
    private boolean isWithholding() {
        return group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED);
    }

    /** Incomplete balances would show deficits that do not exist. */
    private void reviewWithheldAllocation(int row) {
        demands.refuseDemands(row);
        if (!group.isSet(GroupTable.IS_RESTORING)
                && peers.streamAwaitedIds().findAny().isEmpty()) {
            if (allocations.isBaseRow(row)) {
                IntStream.of(balances.findSymbolRowsBelow(row, 0)).forEach(deficits::freezeOnDeficit);
            }
            deficits.freezeOnDeficit(row);
        }
    }

    void answerPostponedOverdrafts() {
        if (postponedOverdrafts.size() > 0) {
            postponedOverdrafts.forEachRow(overdraft -> transfers.sendMessage(
                    postponedOverdrafts.getInt(overdraft, KeyedTable.KEY), AllocationKind.GRANT, 0));
            postponedOverdrafts.deleteAllRows();
        }
    }

    void fireDueTimer() {
        long reviewTimeNs = group.get(GroupTable.NEXT_ALLOCATION_REVIEW_NS);
        if (reviewTimeNs != 0 && reviewTimeNs <= context.journalTimeNs) {
            group.set(GroupTable.NEXT_ALLOCATION_REVIEW_NS, 0);
            continueUnsettledReview();
        }
    }

    /** {@code requester} is exempt: its order may still wait for another limit, and would lose this grant. */
    private void refillIfLow(int row, int requester) {
        if (balances.isLow(row) && !demands.hasDemand(row) && !isWithholding()) {
            transfers.recallHalf(row, requester);
            balances.resetWatermark(row);
        }
    }

    /** Ends a deficit. Returns whether a member was unfrozen. */
    private boolean resumeMembers(int row) {

        if (allocations.isBaseRow(row)) {
            // A symbol with a deficit of its own must be frozen before the base row stops covering it.
            IntStream.of(balances.findSymbolRowsBelow(row, 0)).forEach(deficits::freezeOnDeficit);
            IntStream.of(allocations.streamSymbolRows(row).toArray())
                    .filter(this::needsReview)
                    .forEach(this::reviewAllocation);
        }
        return deficits.endDeficit(row);
    }

    private boolean isSettledBaseRow(int row) {
        return allocations.isBaseRow(row)
                && balances.getUnused(row) >= 0
                && !deficits.hasFrozenMember(row)
                && !allocations.isSet(row, AllocationTable.CUT_ROUND);
    }

    /** The review of a row without a deficit or a demand only adds its holders. */
    private boolean needsReview(int symbolRow) {
        return allocations.isSet(symbolRow, AllocationTable.CUT_ROUND)
                || unsettled.findRow(0, symbolRow) != NO_ROW
                || (group.isSet(GroupTable.JOURNAL_GENERATION) && deficits.hasFrozenMember(symbolRow));
    }

    /** The answer lets the member use its other symbols' allocations again, so it follows the review that freezes them. */
    private void grantOverdraft(int row, int holder, long usage) {
        long amount = Math.max(0, Amounts.addSaturated(usage, -transfers.getGranted(holder)));
        bookGrant(row, holder, amount);
        if (cursor.isSet(ReviewTable.IS_PENDING) && balances.getCaps().isExhausted(row)) {
            transfers.sendMessage(holder, AllocationKind.SHARE, amount);
            postponedOverdrafts.findOrInsertRow(0, holder);
        } else {
            transfers.sendMessage(holder, AllocationKind.GRANT, amount);
        }
    }

    private void grantRefill(int row, int holder) {
        long amount = isWithholding() ? 0 : demands.getSurplus(row, 0);
        bookGrant(row, holder, amount);
        transfers.sendMessage(holder, AllocationKind.GRANT, amount);
    }

    /** An overdraft is granted even into a deficit. The freeze then reaches the member before the grant does. */
    private void bookGrant(int row, int holder, long amount) {
        transfers.bookGrant(holder, amount);
        deficits.freezeOnDeficit(row);
    }

    private void scheduleReview(int row) {
        unsettled.findOrInsertRow(0, row);
        startReviewTimer();
    }

    private void startReviewTimer() {
        if (!group.isSet(GroupTable.NEXT_ALLOCATION_REVIEW_NS)) {
            group.set(
                    GroupTable.NEXT_ALLOCATION_REVIEW_NS,
                    context.journalTimeNs + group.getMaxAllocationWaitNs() / REVIEWS_PER_WAIT);
        }
    }

    private void continueUnsettledReview() {
        int remainingCount = MAX_REVIEWS_PER_STEP;
        int row = cursor.getInt(ReviewTable.NEXT_UNSETTLED_ROW);
        for (; row < unsettled.getRowLimit() && remainingCount > 0; row++) {
            if (unsettled.isAllocated(row)) {
                reviewUnsettled(row);
                remainingCount--;
            }
        }
        cursor.set(ReviewTable.NEXT_UNSETTLED_ROW, remainingCount == 0 ? row : NO_ROW);
        if (remainingCount == 0) {
            group.set(GroupTable.NEXT_ALLOCATION_REVIEW_NS, context.journalTimeNs + STEP_INTERVAL_NS);
        } else if (unsettled.size() > 0) {
            startReviewTimer();
        }
    }

    private void reviewUnsettled(int unsettledRow) {
        int row = unsettled.getInt(unsettledRow, KeyedTable.KEY);
        if (!isSettledBaseRow(row)) {
            reviewAllocation(row);
        }
        if (!allocations.isSet(row, AllocationTable.CUT_ROUND) && !demands.hasDemand(row)) {
            unsettled.deleteRow(unsettledRow);
        }
    }
}
