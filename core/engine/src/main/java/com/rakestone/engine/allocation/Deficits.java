package com.rakestone.engine.allocation;

import static com.rakestone.engine.state.AllocationTable.CUT_ROUND;
import static com.rakestone.engine.state.AllocationTable.CUT_ROUND_TIME_NS;
import static com.rakestone.engine.state.HolderTable.IS_FROZEN;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.AllocationTable;
import com.rakestone.engine.state.HolderTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.AllocationKind;
import java.util.concurrent.TimeUnit;
import org.agrona.BitUtil;

/**
 * Keeps the members frozen while the home group has a deficit. Withdrawing their unused allocation would not be enough:
 * a member could cancel an order and admit another while the account is still over its limit.
 */
final class Deficits {
    /** How often a lasting deficit starts another round, to learn whether the members' usage has fallen. */
    private static final long POLL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** Beyond this many deficits the interval grows, which bounds the messages of an idle cluster. */
    private static final int MAX_POLLS_PER_INTERVAL = 256;

    private final AllocationContext shared;
    private final AllocationTable allocations;
    private final HolderTable holders;
    private final Balances balances;
    private final Transfers transfers;

    Deficits(AllocationContext shared, Transfers transfers) {
        this.shared = shared;
        this.transfers = transfers;
        allocations = shared.tables().allocations;
        holders = shared.tables().holders;
        balances = shared.balances();
    }

    /** Freezes the members if {@code row} has a deficit, and returns whether it has. */
    boolean freezeOnDeficit(int row) {
        if (balances.getUnused(row) >= 0) {
            return false;
        }
        for (int holder = holders.getFirstMember(row); holder != NO_ROW; holder = holders.getNext(holder)) {
            if (!holders.isSet(holder, IS_FROZEN)) {
                holders.setFlag(holder, IS_FROZEN, true);
                transfers.sendMessage(holder, AllocationKind.FREEZE, 0);
            }
        }
        advanceCutRound(row);
        return true;
    }

    boolean hasFrozenMember(int row) {
        int holder = holders.getFirstMember(row);
        while (holder != NO_ROW && !holders.isSet(holder, IS_FROZEN)) {
            holder = holders.getNext(holder);
        }
        return holder != NO_ROW;
    }

    /** Unfreezes the members that have answered their recalls, and returns whether there was one. */
    boolean endDeficit(int row) {
        allocations.set(row, CUT_ROUND, 0);
        setOverLimit(row, false);
        boolean hasUnfrozen = false;
        for (int holder = holders.getFirstMember(row); holder != NO_ROW; holder = holders.getNext(holder)) {
            if (holders.isSet(holder, IS_FROZEN) && !holders.isSet(holder, HolderTable.IS_RECALLED)) {
                holders.setFlag(holder, IS_FROZEN, false);
                transfers.sendMessage(holder, AllocationKind.UNFREEZE, 0);
                hasUnfrozen = true;
            }
        }
        return hasUnfrozen;
    }

    private void advanceCutRound(int row) {
        long round = allocations.get(row, CUT_ROUND);
        boolean isRateLimit = allocations.getType(row) == LimitType.MAX_ORDERS_PER_SECOND;
        if (round != 0 && !isRateLimit && transfers.getRoundState(row, round) == Transfers.RoundState.COMPLETE) {
            setOverLimit(row, exceedsOwnLimit(row));
        }
        long nowNs = shared.entry().journalTimeNs;
        if (round == 0 || isPollDue(row, nowNs)) {
            allocations.set(row, CUT_ROUND, transfers.startRound(row));
            allocations.set(row, CUT_ROUND_TIME_NS, nowNs);
        }
    }

    private boolean isPollDue(int row, long nowNs) {
        long pollTimeNs = allocations.get(row, CUT_ROUND_TIME_NS);
        if (nowNs - pollTimeNs < POLL_INTERVAL_NS) {
            return false;
        }
        int deficitCount = shared.tables().unsettled.size();
        if (deficitCount <= MAX_POLLS_PER_INTERVAL) {
            return true;
        }
        // Each row has its own phase, so that the deficits of one cut are not polled in a burst.
        int slotCount = BitUtil.findNextPositivePowerOfTwo(deficitCount);
        long slotNs = POLL_INTERVAL_NS / MAX_POLLS_PER_INTERVAL;
        return (nowNs / slotNs + row) / slotCount != (pollTimeNs / slotNs + row) / slotCount;
    }

    /** The reduce-only mode and the firm's limit cause deficits too. */
    private boolean exceedsOwnLimit(int row) {
        if (balances.getCaps().isCapped(row) && balances.getCaps().exceedsAccountLimit(row)) {
            return true;
        }
        return !balances.isZeroedByReduceOnly(row)
                && (!balances.getCaps().isCapped(row)
                        || balances.getHeldAmount(row) > Balances.toAllocatable(balances.getLimit(row)));
    }

    private void setOverLimit(int row, boolean isOverLimit) {
        if (isOverLimit != allocations.isSet(row, AllocationTable.IS_OVER_LIMIT)) {
            int accountId = allocations.getAccountId(row);
            allocations.setFlag(row, AllocationTable.IS_OVER_LIMIT, isOverLimit);
            shared.state().accounts.add(accountId, AccountTable.EXCEEDED_LIMIT_COUNT, isOverLimit ? 1 : -1);
            shared.exposure().reviewAccount(accountId);
        }
    }
}
