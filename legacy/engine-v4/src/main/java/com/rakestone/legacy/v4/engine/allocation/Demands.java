package com.rakestone.legacy.v4.engine.allocation;

import static com.rakestone.legacy.v4.engine.risk.Amounts.addSaturated;
import static com.rakestone.legacy.v4.engine.state.HolderTable.DEMAND_INDEX;
import static com.rakestone.legacy.v4.engine.state.HolderTable.DEMAND_ROUND;
import static com.rakestone.legacy.v4.engine.state.HolderTable.DEMAND_TARGET;
import static com.rakestone.legacy.v4.engine.table.SlotTable.NO_ROW;

import com.rakestone.legacy.v4.engine.state.AnswerTable;
import com.rakestone.legacy.v4.engine.state.HolderTable;
import com.rakestone.legacy.v4.protocol.sbe.AllocationKind;

/**
 * Answers, in the home group, the demands of groups whose orders wait. A demand that fits is granted at once. Any other
 * gets all that is unused after a round that started later than the demand, so its answer shows the firm-wide usage.
 */
final class Demands {
    private final AllocationContext shared;
    private final HolderTable holders;
    private final AnswerTable answers;
    private final Balances balances;
    private final PositionCaps caps;
    private final Transfers transfers;

    Demands(AllocationContext shared, Transfers transfers) {
        this.shared = shared;
        this.transfers = transfers;
        holders = shared.tables().holders;
        answers = shared.tables().answers;
        balances = shared.balances();
        caps = balances.getCaps();
    }

    void addDemand(int holder, long target) {
        holders.set(holder, DEMAND_INDEX, shared.entry().index);
        holders.set(holder, DEMAND_TARGET, target);
    }

    boolean hasDemand(int row) {
        int holder = holders.getHome(row);
        while (holder != NO_ROW && !holders.isSet(holder, DEMAND_INDEX)) {
            holder = holders.getNext(holder);
        }
        return holder != NO_ROW;
    }

    /** Returns whether the unused amount is kept for the home group's own waiting orders, until they are retried. */
    boolean isReserved(int row) {
        return answers.findAnswer(row) != NO_ROW;
    }

    /** Returns what a member gets beyond {@code shortfall}. It is 0 while others wait, which keeps rounds exact. */
    long getSurplus(int row, long shortfall) {
        long surplus = hasDemand(row) || isReserved(row) ? 0 : Math.max(0, balances.getUnused(row) - shortfall) / 2;
        return surplus > 0 && caps.isCapped(row)
                ? Math.min(surplus, caps.computeMaxSurplus(row, shortfall, shared.entry().journalTimeNs))
                : surplus;
    }

    /** Returns the {@link RecallScope} of the round that the demands wait for. */
    int prepareRecall(int row) {
        if (!caps.isCapped(row) || !hasDemand(row)) {
            return RecallScope.ROW;
        }
        long quantity = balances.getHeldAmount(row);
        for (int holder = holders.getHome(row); holder != NO_ROW; holder = holders.getNext(holder)) {
            quantity = addSaturated(quantity, holders.isSet(holder, DEMAND_INDEX) ? getShortfall(row, holder) : 0);
        }
        return caps.prepareRecall(row, quantity, shared.entry().journalTimeNs);
    }

    void answerDemands(int row) {
        for (int holder = holders.getHome(row);
                holder != NO_ROW && !isReserved(row);
                holder = holders.getNext(holder)) {
            if (holders.isSet(holder, DEMAND_INDEX)) {
                grantOrStartRound(row, holder);
            }
        }
        boolean isAnswered = true;
        while (isAnswered && !isReserved(row)) {
            isAnswered = grantRemainder(row, findOldestDemand(row));
        }
    }

    void refuseDemands(int row) {
        for (int holder = holders.getHome(row); holder != NO_ROW; holder = holders.getNext(holder)) {
            if (holders.isSet(holder, DEMAND_INDEX)) {
                removeDemand(holder);
                sendAnswer(row, holder, AllocationKind.GRANT_REACHABLE, 0);
            }
        }
    }

    private void grantOrStartRound(int row, int holder) {
        long shortfall = getShortfall(row, holder);
        if (shortfall > balances.getUnused(row)) {
            if (!holders.isSet(holder, DEMAND_ROUND)) {
                holders.set(holder, DEMAND_ROUND, transfers.startRound(row));
            }
        } else if (!transfers.isReleaseExpected(holder)) {
            removeDemand(holder);
            sendAnswer(row, holder, AllocationKind.GRANT, shortfall + getSurplus(row, shortfall));
        }
    }

    /** Returns false if there is no demand, or it must wait for a release. */
    private boolean grantRemainder(int row, int holder) {
        if (holder == NO_ROW || transfers.isReleaseExpected(holder)) {
            return false;
        }
        Transfers.RoundState roundState = transfers.getRoundState(row, holders.get(holder, DEMAND_ROUND));
        if (roundState == Transfers.RoundState.RUNNING) {
            return false;
        }
        long remainder = Math.max(0, balances.getUnused(row));
        removeDemand(holder);
        boolean isComplete = roundState == Transfers.RoundState.COMPLETE && !caps.isProvisional(row);
        if (isComplete && caps.isCapped(row)) {
            // This remainder is the headroom of every symbol. The orders that fit it ask again.
            remainder = 0;
            caps.explainCap(
                    row,
                    balances.getCappedLimit(row) < balances.getLimit(row),
                    holders.getInt(holder, HolderTable.GROUP_ID),
                    shared.mailbox());
        }
        if (isComplete && !holders.isHome(holder) && caps.needsReduceOnlyNotice(row)) {
            caps.sendReduceOnlyNotice(row, holders.getInt(holder, HolderTable.GROUP_ID), shared.mailbox());
        }
        sendAnswer(
                row, holder, isComplete ? AllocationKind.GRANT_REMAINDER : AllocationKind.GRANT_REACHABLE, remainder);
        if (remainder > 0 && !holders.isHome(holder) && hasDemand(row)) {
            restartRound(row);
        }
        return true;
    }

    /** The receiver of a remainder may be unable to use it, so the other demands must not count it as usage. */
    private void restartRound(int row) {
        long round = transfers.startRound(row);
        for (int holder = holders.getHome(row); holder != NO_ROW; holder = holders.getNext(holder)) {
            if (holders.isSet(holder, DEMAND_ROUND)) {
                holders.set(holder, DEMAND_ROUND, round);
            }
        }
    }

    /** Returns the round that the oldest demand waits for; 0 if there is none. */
    long getRequiredRound(int row) {
        return holders.get(findOldestDemand(row), DEMAND_ROUND);
    }

    private void removeDemand(int holder) {
        holders.set(holder, DEMAND_INDEX, 0);
        holders.set(holder, DEMAND_ROUND, 0);
    }

    /** Considers only the demands that wait for a round. */
    private int findOldestDemand(int row) {
        int oldest = NO_ROW;
        for (int holder = holders.getHome(row); holder != NO_ROW; holder = holders.getNext(holder)) {
            if (holders.isSet(holder, DEMAND_ROUND)
                    && (oldest == NO_ROW || holders.get(holder, DEMAND_INDEX) < holders.get(oldest, DEMAND_INDEX))) {
                oldest = holder;
            }
        }
        return oldest;
    }

    private long getShortfall(int row, int holder) {
        return Math.max(0, addSaturated(holders.get(holder, DEMAND_TARGET), -getHeldAmount(row, holder)));
    }

    /** Returns the part of the limit that the holder keeps from the other groups. */
    private long getHeldAmount(int row, int holder) {
        return holders.isHome(holder) ? balances.getUsage(row) : transfers.getGranted(holder);
    }

    private void sendAnswer(int row, int holder, AllocationKind kind, long amount) {
        long limit = balances.getCappedLimit(row);
        long usageElsewhere = addSaturated(balances.getHeldAmount(row), -getHeldAmount(row, holder));
        if (holders.isHome(holder)) {
            answers.putAnswer(row, kind, limit, usageElsewhere);
        } else {
            transfers.bookGrant(holder, amount);
            shared.mailbox()
                    .prepareMessage(row, kind, amount)
                    .limitAmount(limit)
                    .usageElsewhere(usageElsewhere);
            shared.mailbox().sendPreparedMessage(holders.getInt(holder, HolderTable.GROUP_ID));
        }
    }
}
