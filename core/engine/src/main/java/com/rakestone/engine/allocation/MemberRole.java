package com.rakestone.engine.allocation;

import static com.rakestone.engine.state.AllocationTable.REQUEST_INDEX;

import com.rakestone.engine.state.AccountGroupTable;
import com.rakestone.engine.state.AllocationTable;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.protocol.sbe.AllocationEntryDecoder;
import com.rakestone.protocol.sbe.AllocationKind;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** A group that gets an account's allocations from its home group. It has at most one open request for each. */
final class MemberRole implements GroupRole {
    private final AllocationContext shared;
    private final AllocationTable allocations;
    private final Balances balances;
    private final KeyedTable postponedRecalls;
    private final WideRecalls wideRecalls;
    private final Overdrafts overdrafts;
    private final IntConsumer recallAnswerer = this::answerRecall;

    MemberRole(AllocationContext shared) {
        this.shared = shared;
        wideRecalls = new WideRecalls(shared);
        overdrafts = new Overdrafts(shared.state());
        allocations = shared.tables().allocations;
        balances = shared.balances();
        postponedRecalls = shared.tables().postponedRecalls;
    }

    @Override
    public void requestAllocation(int row, long target) {
        sendRequest(row, AllocationKind.DEMAND, target);
    }

    @Override
    public void requestRefill(int row) {
        sendRequest(row, AllocationKind.REFILL, 0);
    }

    @Override
    public void reviewAllocation(int row) {
        if (allocations.isBaseRow(row)) {
            IntStream.of(balances.findSymbolRowsBelow(row, 0)).forEach(this::reviewAllocation);
        } else if (balances.getUnused(row) < 0) {
            overdrafts.setOverdrawn(row, true);
            overdrafts.setUnreported(row, allocations.isSet(row, REQUEST_INDEX));
            sendRequest(row, AllocationKind.OVERDRAFT, balances.getUsage(row));
        } else if (!allocations.isSet(row, REQUEST_INDEX)) {
            overdrafts.setOverdrawn(row, false);
            overdrafts.setUnreported(row, false);
        }
    }

    @Override
    public boolean applyMessage(int row, AllocationEntryDecoder message) {

        if (message.groupId() != getHomeGroupId(row)) {
            return false;
        }
        switch (message.kind()) {
            case GRANT, GRANT_REMAINDER, GRANT_REACHABLE -> {
                changeAmount(row, message.amount());
                overdrafts.setOverdrawn(row, balances.getUnused(row) < 0);
                shared.tables().answers.putAnswer(row, message.kind(), message.limitAmount(), message.usageElsewhere());
            }
            case SHARE -> changeAmount(row, message.amount());
            case OPEN_NOTIONAL, FIRM_OPEN_NOTIONAL ->
                shared.tables()
                        .openNotionalAnswers
                        .putAnswer(
                                row,
                                message.kind() == AllocationKind.FIRM_OPEN_NOTIONAL,
                                message.limitAmount(),
                                message.usageElsewhere(),
                                message.amount());
            case RECALL_ALL -> applyFullRecall(row, message.amount());
            case RECALL_HALF -> applyRecall(row, 2);
            case FREEZE -> allocations.setFlag(row, AllocationTable.IS_FROZEN, true);
            case UNFREEZE -> allocations.setFlag(row, AllocationTable.IS_FROZEN, false);
            default -> {
                return false;
            }
        }
        return true;
    }

    void answerPostponedRecalls() {
        wideRecalls.runDuePass();
        postponedRecalls.forEachRow(recallAnswerer);
    }

    private void applyFullRecall(int row, long recallScope) {
        if (recallScope == RecallScope.ACCOUNT || recallScope == RecallScope.FIRM) {
            wideRecalls.addRecall(row, (int) recallScope);
        } else {
            applyRecall(row, 1);
        }
    }

    /** A recall that follows a grant is postponed until the waiting orders have been retried, or they would starve. */
    private void applyRecall(int row, int divisor) {
        if (shared.tables().answers.size() > 0) {
            postponedRecalls.findOrInsertRow(divisor, row);
        } else {
            releaseUnused(row, divisor);
        }
    }

    private void answerRecall(int recall) {
        releaseUnused(
                postponedRecalls.getInt(recall, KeyedTable.KEY), postponedRecalls.getInt(recall, KeyedTable.OWNER));
        postponedRecalls.deleteRow(recall);
    }

    private void releaseUnused(int row, int divisor) {
        long amount = balances.getReleasable(
                        allocations.getAccountId(row), allocations.getType(row), allocations.getSymbolId(row))
                / divisor;
        if (allocations.isBaseRow(row) && amount > 0) {
            retainUsage(row, amount);
        }
        changeAmount(row, -amount);
        shared.mailbox().sendMessage(getHomeGroupId(row), row, AllocationKind.RELEASE, amount);
    }

    /** A release of a base row lowers every symbol's allocation, so each symbol first retains the part that it uses. */
    private void retainUsage(int baseRow, long releasedAmount) {
        for (int row : balances.findSymbolRowsBelow(baseRow, releasedAmount)) {
            long retainedAmount = releasedAmount - Math.max(0, balances.getUnused(row));
            balances.addAmount(row, retainedAmount);
            shared.mailbox().sendMessage(getHomeGroupId(row), row, AllocationKind.RETAIN, retainedAmount);
        }
    }

    private void changeAmount(int row, long change) {
        balances.addAmount(row, change);
        balances.resetWatermark(row);
    }

    private void sendRequest(int row, AllocationKind kind, long amount) {
        if (!allocations.isSet(row, REQUEST_INDEX)) {
            allocations.set(row, REQUEST_INDEX, shared.entry().index);
            shared.mailbox().sendMessage(getHomeGroupId(row), row, kind, amount);
        }
    }

    private int getHomeGroupId(int row) {
        return shared.tables().accountGroups.getGroupId(allocations.getAccountId(row), AccountGroupTable.HOME_INDEX);
    }
}
