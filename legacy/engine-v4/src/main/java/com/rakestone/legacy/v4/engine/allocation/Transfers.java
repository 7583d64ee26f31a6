package com.rakestone.legacy.v4.engine.allocation;

import static com.rakestone.legacy.v4.engine.risk.Amounts.addSaturated;
import static com.rakestone.legacy.v4.engine.state.HolderTable.ALLOCATION;
import static com.rakestone.legacy.v4.engine.state.HolderTable.ANSWERED_ROUND;
import static com.rakestone.legacy.v4.engine.state.HolderTable.GRANTED;
import static com.rakestone.legacy.v4.engine.state.HolderTable.IS_RECALLED;
import static com.rakestone.legacy.v4.engine.table.SlotTable.NO_ROW;

import com.rakestone.legacy.v4.engine.state.AllocationTable;
import com.rakestone.legacy.v4.engine.state.EntryContext;
import com.rakestone.legacy.v4.engine.state.GroupTable;
import com.rakestone.legacy.v4.engine.state.HolderTable;
import com.rakestone.legacy.v4.protocol.sbe.AllocationKind;

/**
 * The home group's accounting of grants and recalls. In a <i>round</i>, every member releases all that it does not use,
 * after which the amounts granted equal the members' usage.
 */
final class Transfers {
    enum RoundState {
        RUNNING,
        /** Only members whose answers are overdue are missing. They keep their allocations. */
        TIMED_OUT,
        COMPLETE
    }

    private final GroupTable group;
    private final AllocationTable allocations;
    private final HolderTable holders;
    private final EntryContext context;
    private final Balances balances;
    private final Mailbox mailbox;

    Transfers(AllocationContext shared) {
        group = shared.state().group;
        allocations = shared.tables().allocations;
        holders = shared.tables().holders;
        context = shared.entry();
        balances = shared.balances();
        mailbox = shared.mailbox();
    }

    /** Returns an upper bound on a member's allocation. */
    long getGranted(int holder) {
        return addSaturated(holders.get(holder, GRANTED), holders.get(holders.findBaseHolder(holder), GRANTED));
    }

    /** Moves a signed amount from the home group's allocation to a member's. The caller sends the message. */
    void bookGrant(int holder, long amount) {
        holders.set(holder, GRANTED, addSaturated(holders.get(holder, GRANTED), amount));
        balances.addAmount(holders.getInt(holder, ALLOCATION), -amount);
    }

    void sendMessage(int holder, AllocationKind kind, long amount) {
        mailbox.sendMessage(
                holders.getInt(holder, HolderTable.GROUP_ID), holders.getInt(holder, ALLOCATION), kind, amount);
    }

    void applyRelease(int holder, long amount) {
        bookGrant(holder, -amount);
        holders.setFlag(holder, IS_RECALLED, false);
        holders.set(holder, ANSWERED_ROUND, holders.get(holder, HolderTable.RECALLED_ROUND));
    }

    /** Returns the number of a new round. {@link #continueRound} sends its recalls. */
    long startRound(int row) {
        return allocations.add(row, AllocationTable.ROUND, 1);
    }

    /** Recalls from the members that have not answered {@code round}. An answer serves every round started so far. */
    void continueRound(int row, long round, int recallScope) {
        for (int holder = holders.getFirstMember(row); holder != NO_ROW; holder = holders.getNext(holder)) {
            if (!holders.isSet(holder, IS_RECALLED) && holders.get(holder, ANSWERED_ROUND) < round) {
                holders.set(holder, HolderTable.RECALLED_ROUND, allocations.get(row, AllocationTable.ROUND));
                sendRecall(holder, AllocationKind.RECALL_ALL, recallScope);
            }
        }
    }

    RoundState getRoundState(int row, long round) {
        RoundState result = RoundState.COMPLETE;
        for (int holder = holders.getFirstMember(row); holder != NO_ROW; holder = holders.getNext(holder)) {
            if (holders.get(holder, ANSWERED_ROUND) < round) {
                if (!isOverdue(holder)) {
                    return RoundState.RUNNING;
                }
                result = RoundState.TIMED_OUT;
            }
        }
        return result;
    }

    /** Refills the home group's allocation ahead of demand. */
    void recallHalf(int row, int exemptHolder) {
        for (int holder = holders.getFirstMember(row); holder != NO_ROW; holder = holders.getNext(holder)) {
            if (holder != exemptHolder && !holders.isSet(holder, IS_RECALLED)) {
                sendRecall(holder, AllocationKind.RECALL_HALF, RecallScope.ROW);
            }
        }
    }

    /** A grant that crossed the release would fall short, so it waits while this is true. */
    boolean isReleaseExpected(int holder) {
        return holders.isSet(holder, IS_RECALLED) && !isOverdue(holder);
    }

    /** A recall may take half of an order's wait; the demand and its answer need the other half. */
    private boolean isOverdue(int holder) {
        return holders.isSet(holder, IS_RECALLED)
                && context.journalTimeNs - holders.get(holder, HolderTable.RECALL_TIME_NS)
                        > group.getMaxAllocationWaitNs() / 2;
    }

    private void sendRecall(int holder, AllocationKind kind, int recallScope) {
        holders.setFlag(holder, IS_RECALLED, true);
        holders.set(holder, HolderTable.RECALL_TIME_NS, context.journalTimeNs);
        sendMessage(holder, kind, recallScope);
    }
}
