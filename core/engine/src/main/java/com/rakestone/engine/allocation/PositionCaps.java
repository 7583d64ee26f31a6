package com.rakestone.engine.allocation;

import static com.rakestone.engine.risk.Amounts.addSaturated;
import static com.rakestone.engine.state.AllocationTable.NO_SYMBOL;

import com.rakestone.engine.risk.OpenNotionals;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.AllocationTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OpenNotionalAnswerTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.ReviewTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.AllocationKind;

/**
 * Enforces the limits on the open notional of a shared account, in its home group, as <i>caps</i> on its position
 * limits. A symbol's cap is the largest position that the headroom allows. Without headroom it is 0, which admits
 * exactly the reducing orders. The cap of a base row is always 0. See journal/open-notional.md.
 */
final class PositionCaps {
    /** The members' surpluses of one symbol add up to about this fraction of its term, or of its part of the headroom. */
    private static final int SURPLUS_DIVISOR = 4;

    private final State state;
    private final AllocationTable allocations;
    private final OpenNotionals openNotionals;

    PositionCaps(State state, OpenNotionals openNotionals) {
        this.state = state;
        this.openNotionals = openNotionals;
        allocations = state.shared.allocations;
    }

    boolean isCapped(int accountId, LimitType type) {
        return type.isPerSymbol() && openNotionals.isMaintained(accountId);
    }

    boolean isCapped(int row) {
        return isCapped(allocations.getAccountId(row), allocations.getType(row));
    }

    boolean isExhausted(int row) {
        return isCapped(row)
                && state.accounts.isSet(allocations.getAccountId(row), AccountTable.IS_OPEN_NOTIONAL_EXHAUSTED);
    }

    /** Requires {@link #isCapped}. {@code position} may be {@code NO_ROW}. */
    long computeCap(int accountId, int symbolId, int position) {
        return state.accounts.isSet(accountId, AccountTable.IS_OPEN_NOTIONAL_EXHAUSTED)
                ? 0
                : toQuantity(
                        symbolId,
                        position,
                        Math.min(openNotionals.getAccountHeadroom(accountId), openNotionals.getFirmHeadroom()));
    }

    /** Returns whether a recall of the base rows must end before the cap of {@code row} is known. */
    boolean isProvisional(int row) {
        return isCapped(row) && openNotionals.isIncomplete(allocations.getAccountId(row));
    }

    boolean exceedsAccountLimit(int row) {
        return openNotionals.getAccountHeadroom(allocations.getAccountId(row)) < 0;
    }

    /**
     * Returns the {@link RecallScope} of the allocations that can keep the cap of {@code row} below {@code quantity}. Their
     * surpluses pause, because one that followed a member's answer would count as usage.
     */
    int prepareRecall(int row, long quantity, long nowNs) {
        int accountId = allocations.getAccountId(row);
        long pauseEndNs = nowNs + state.group.getMaxAllocationWaitNs() / 2;
        int symbolId = allocations.getSymbolId(row);
        int position = findPosition(row);
        if (quantity > toQuantity(symbolId, position, openNotionals.getFirmHeadroom())) {
            state.review.set(ReviewTable.SURPLUS_PAUSE_END_NS, pauseEndNs);
            return RecallScope.FIRM;
        }
        if (quantity > toQuantity(symbolId, position, openNotionals.getAccountHeadroom(accountId))) {
            state.accounts.set(accountId, AccountTable.SURPLUS_PAUSE_END_NS, pauseEndNs);
            return RecallScope.ACCOUNT;
        }
        return RecallScope.ROW;
    }

    /** Every symbol draws on one headroom, so a surplus follows the symbol's activity, or else is a small equal part. */
    long computeMaxSurplus(int row, long shortfall, long nowNs) {
        int accountId = allocations.getAccountId(row);
        if (nowNs
                < Math.max(
                        state.accounts.get(accountId, AccountTable.SURPLUS_PAUSE_END_NS),
                        state.review.get(ReviewTable.SURPLUS_PAUSE_END_NS))) {
            return 0;
        }
        int groupCount = state.shared.accountGroups.countGroups(accountId);
        long headroom = Math.min(
                openNotionals.getAccountHeadroom(accountId), openNotionals.getFirmHeadroom() / state.accounts.size());
        int symbolId = allocations.getSymbolId(row);
        long price = Math.max(1, state.symbols.get(symbolId, SymbolTable.SELL_VALUATION_PRICE));
        long notional = Math.max(getTerm(row), headroom / state.symbols.size()) / SURPLUS_DIVISOR / groupCount;
        return Math.max(shortfall, state.symbols.findHighestQuantity(symbolId, notional, price));
    }

    /** Tells the group {@code groupId} the limit that has the least headroom, or none unless the cap is below the position limit. */
    void explainCap(int row, boolean isBinding, int groupId, Mailbox mailbox) {
        int accountId = allocations.getAccountId(row);
        boolean isFirmLimit = openNotionals.getFirmHeadroom() <= openNotionals.getAccountHeadroom(accountId);
        long lowestLimit = isFirmLimit
                ? state.group.get(GroupTable.FIRM_OPEN_NOTIONAL_SHARE)
                : state.limits.getAccountLimit(accountId, LimitType.MAX_OPEN_NOTIONAL);
        long limit = isBinding ? lowestLimit : LimitType.NONE;
        long usage = isFirmLimit ? state.group.getOpenNotional() : state.accounts.getOpenNotional(accountId);
        if (groupId == state.group.getInt(GroupTable.GROUP_ID)) {
            state.shared.openNotionalAnswers.putAnswer(row, isFirmLimit, limit, usage, getTerm(row));
            return;
        }
        AllocationKind kind = isFirmLimit ? AllocationKind.FIRM_OPEN_NOTIONAL : AllocationKind.OPEN_NOTIONAL;
        mailbox.prepareMessage(row, kind, getTerm(row)).limitAmount(limit).usageElsewhere(usage);
        mailbox.sendPreparedMessage(groupId);
    }

    /** Returns whether a member must be told of the mode, which it may not have journaled yet. */
    boolean needsReduceOnlyNotice(int row) {
        return state.limits.isZeroedByReduceOnly(allocations.getAccountId(row), allocations.getType(row));
    }

    void sendReduceOnlyNotice(int row, int groupId, Mailbox mailbox) {
        mailbox.prepareMessage(row, AllocationKind.OPEN_NOTIONAL, OpenNotionalAnswerTable.REDUCE_ONLY_TERM)
                .limitAmount(LimitType.NONE);
        mailbox.sendPreparedMessage(groupId);
    }

    private long toQuantity(int symbolId, int position, long headroom) {
        if (headroom == LimitType.NONE) {
            return LimitType.NONE;
        }
        long price = symbolId == NO_SYMBOL ? 0 : state.symbols.get(symbolId, SymbolTable.SELL_VALUATION_PRICE);
        return headroom < 0 || price == 0
                ? 0
                : state.symbols.findHighestQuantity(
                        symbolId,
                        addSaturated(headroom, state.positions.get(position, PositionTable.OPEN_NOTIONAL)),
                        price);
    }

    private long getTerm(int row) {
        return state.positions.get(findPosition(row), PositionTable.OPEN_NOTIONAL);
    }

    private int findPosition(int row) {
        return state.positions.findRow(allocations.getAccountId(row), allocations.getSymbolId(row));
    }
}
