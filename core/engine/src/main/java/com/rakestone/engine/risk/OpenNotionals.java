package com.rakestone.engine.risk;

import static com.rakestone.engine.risk.Amounts.addSaturated;
import static com.rakestone.engine.state.AllocationTable.NO_SYMBOL;
import static com.rakestone.engine.state.Strides.POSITIONS;
import static com.rakestone.engine.state.Strides.SYMBOLS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.Alarms;
import com.rakestone.engine.state.AllocationTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.Limits;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.protocol.reference.LimitType;
import java.util.stream.IntStream;

/**
 * Maintains the open notional of the accounts that have a limit on it, or of all if the firm has one: the sum, over the
 * symbols, of the largest position that the working orders can lead to, at the top of the band. Only the home group
 * maintains that of a shared account, and counts the other groups' allocations as used. See journal/open-notional.md.
 */
public final class OpenNotionals {
    private final State state;
    private final AccountTable accounts;
    private final GroupTable group;
    private final PositionTable positions;
    private final SymbolTable symbols;
    private final Limits limits;
    private final AllocationTable allocations;
    private final Alarms alarms;

    public OpenNotionals(State state, Alarms alarms) {
        this.state = state;
        this.alarms = alarms;
        accounts = state.accounts;
        group = state.group;
        positions = state.positions;
        symbols = state.symbols;
        limits = state.limits;
        allocations = state.shared.allocations;
    }

    /** Follows a change of the account's limits or groups. */
    public void reviewLimit(int accountId) {
        boolean isMaintained = (limits.isEnabled(accountId, LimitType.MAX_OPEN_NOTIONAL)
                        || group.isSet(GroupTable.HAS_FIRM_OPEN_NOTIONAL_LIMIT))
                && (!isShared(accountId) || accounts.isSet(accountId, AccountTable.IS_HOME));
        if (isMaintained != isMaintained(accountId)) {
            accounts.setFlag(accountId, AccountTable.HAS_OPEN_NOTIONAL_LIMIT, isMaintained);
            recomputeAccount(accountId);
        }
        reviewExcess(accountId);
    }

    /** Follows a change of the firm's limit, or the loss of every allocation's amount. */
    public void recomputeAllAccounts() {
        for (int accountId = 0; accountId < accounts.size(); accountId++) {
            if (isMaintained(accountId) && isShared(accountId)) {
                recomputeAccount(accountId);
            }
            reviewLimit(accountId);
        }
    }

    /** Follows a change of the position's quantities. */
    public void updatePosition(int accountId, int position) {
        if (isMaintained(accountId)) {
            setTerm(accountId, position, computeTerm(accountId, position));
            reviewExcess(accountId);
        } else if (group.isSet(GroupTable.HAS_FIRM_OPEN_NOTIONAL_LIMIT)) {
            // The account may have been added after the firm's limit, and have no limits yet.
            reviewLimit(accountId);
        }
    }

    /** Follows a change of the amount of a position limit's allocation. */
    public void updateGrants(int accountId, int symbolId) {
        if (!isMaintained(accountId)) {
            return;
        }
        if (symbolId == NO_SYMBOL) {
            reviewBaseGrants(accountId);
            reviewExcess(accountId);
        } else {
            updatePosition(accountId, positions.findOrAddPosition(accountId, symbolId));
        }
    }

    /** Computes a term again after a move of its symbol's band. {@link #reviewAllAccounts} must follow. */
    public void revaluePosition(int position) {
        // No price changes a term of 0: it has no quantity, or its account is not maintained.
        if (positions.isSet(position, PositionTable.OPEN_NOTIONAL)) {
            int accountId = positions.getInt(position, PositionTable.ACCOUNT_ID);
            setTerm(accountId, position, computeTerm(accountId, position));
        }
    }

    public void reviewAllAccounts() {
        IntStream.range(0, accounts.size()).filter(this::isMaintained).forEach(this::reviewExcess);
    }

    public boolean isMaintained(int accountId) {
        return accounts.isSet(accountId, AccountTable.HAS_OPEN_NOTIONAL_LIMIT);
    }

    /** Returns the account's limit minus its open notional, or {@link LimitType#NONE} without a limit. */
    public long getAccountHeadroom(int accountId) {
        return isMaintained(accountId) && limits.isEnabled(accountId, LimitType.MAX_OPEN_NOTIONAL)
                ? limits.getAccountLimit(accountId, LimitType.MAX_OPEN_NOTIONAL) - accounts.getOpenNotional(accountId)
                : LimitType.NONE;
    }

    /** As {@link #getAccountHeadroom}, for this group's share of the firm's limit. */
    public long getFirmHeadroom() {
        return group.isSet(GroupTable.HAS_FIRM_OPEN_NOTIONAL_LIMIT)
                ? group.get(GroupTable.FIRM_OPEN_NOTIONAL_SHARE) - group.getOpenNotional()
                : LimitType.NONE;
    }

    /** Returns whether an open notional that the account's orders are checked against may be too low. */
    public boolean isIncomplete(int accountId) {
        return accounts.isSet(accountId, AccountTable.HAS_UNVALUED_GRANTS)
                || (group.isSet(GroupTable.HAS_FIRM_OPEN_NOTIONAL_LIMIT)
                        && group.isSet(GroupTable.UNVALUED_ACCOUNT_COUNT));
    }

    /** Returns what the open notional gains if one side of {@code position}, which may be {@code NO_ROW}, reaches {@code quantity}. */
    long computeIncrease(int position, int symbolId, long quantity) {
        long term = PositionTable.OPEN_NOTIONAL.get(positions.getWords(), POSITIONS.getOffset(position));
        return Math.max(0, computeNotional(symbolId, quantity) - term);
    }

    /** A symbol without a band counts too, so that its position's row outlives the day. */
    public long computeNotional(int symbolId, long quantity) {
        return symbols.computeNotional(
                symbolId,
                quantity,
                Math.max(1, SymbolTable.SELL_VALUATION_PRICE.get(symbols.getWords(), SYMBOLS.getOffset(symbolId))));
    }

    private void recomputeAccount(int accountId) {
        if (isMaintained(accountId) && isShared(accountId)) {
            IntStream.iterate(
                            allocations.findNextSymbolRow(accountId, NO_ROW),
                            row -> row != NO_ROW,
                            row -> allocations.findNextSymbolRow(accountId, row))
                    .filter(row -> allocations.isSet(row, AllocationTable.AMOUNT))
                    .forEach(row -> positions.findOrAddPosition(accountId, allocations.getSymbolId(row)));
        }
        positions.streamPositions(accountId).forEach(position -> recomputeTerm(accountId, position));
        reviewBaseGrants(accountId);
    }

    private void reviewBaseGrants(int accountId) {
        boolean hasGrants = isMaintained(accountId)
                && (getGranted(accountId, LimitType.MAX_LONG_POSITION, NO_SYMBOL) != 0
                        || getGranted(accountId, LimitType.MAX_SHORT_POSITION, NO_SYMBOL) != 0);
        if (hasGrants != accounts.isSet(accountId, AccountTable.HAS_UNVALUED_GRANTS)) {
            accounts.setFlag(accountId, AccountTable.HAS_UNVALUED_GRANTS, hasGrants);
            long count = group.get(GroupTable.UNVALUED_ACCOUNT_COUNT) + (hasGrants ? 1 : -1);
            group.set(GroupTable.UNVALUED_ACCOUNT_COUNT, count);
            if (count == (hasGrants ? 1 : 0)) {
                reviewSharedAccounts();
            }
        }
    }

    private void reviewExcess(int accountId) {
        boolean isFirmOverLimit = getFirmHeadroom() < 0;
        if (isFirmOverLimit != group.isSet(GroupTable.IS_FIRM_OVER_LIMIT)) {
            group.setFlag(GroupTable.IS_FIRM_OVER_LIMIT, isFirmOverLimit);
            if (isFirmOverLimit) {
                alarms.raiseFirmOverLimit();
            }
            reviewSharedAccounts();
        }
        if (isShared(accountId)) {
            reviewExhaustion(accountId);
        }
    }

    private void reviewSharedAccounts() {
        if (group.isSet(GroupTable.HAS_SHARED_ACCOUNTS)) {
            IntStream.range(0, accounts.size()).filter(this::isShared).forEach(this::reviewExhaustion);
        }
    }

    /** An exhausted account has position limits of 0, so it needs the review that follows a cut. */
    private void reviewExhaustion(int accountId) {
        boolean isExhausted = isMaintained(accountId)
                && (getAccountHeadroom(accountId) < 0 || getFirmHeadroom() < 0 || isIncomplete(accountId));
        if (isExhausted != accounts.isSet(accountId, AccountTable.IS_OPEN_NOTIONAL_EXHAUSTED)) {
            accounts.setFlag(accountId, AccountTable.IS_OPEN_NOTIONAL_EXHAUSTED, isExhausted);
            if (isExhausted) {
                state.scheduleReview(accountId, AccountTable.HAS_NEW_LIMITS);
            }
        }
    }

    private boolean isShared(int accountId) {
        return accounts.isSet(accountId, AccountTable.IS_SHARED);
    }

    private void recomputeTerm(int accountId, int position) {
        setTerm(accountId, position, isMaintained(accountId) ? computeTerm(accountId, position) : 0);
    }

    private long computeTerm(int accountId, int position) {
        long[] words = positions.getWords();
        long offset = POSITIONS.getOffset(position);
        int symbolId = PositionTable.SYMBOL_ID.getInt(words, offset);
        long netQuantity = PositionTable.NET_QUANTITY.get(words, offset);
        long longQuantity = addSaturated(PositionTable.WORKING_BUYS.get(words, offset), netQuantity);
        long shortQuantity = addSaturated(PositionTable.WORKING_SELLS.get(words, offset), -netQuantity);
        if (isShared(accountId)) {
            longQuantity = addSaturated(longQuantity, getGranted(accountId, LimitType.MAX_LONG_POSITION, symbolId));
            shortQuantity = addSaturated(shortQuantity, getGranted(accountId, LimitType.MAX_SHORT_POSITION, symbolId));
        }
        return computeNotional(symbolId, Math.max(0, Math.max(longQuantity, shortQuantity)));
    }

    private long getGranted(int accountId, LimitType type, int symbolId) {
        return -allocations.get(allocations.findAllocation(accountId, type, symbolId), AllocationTable.AMOUNT);
    }

    private void setTerm(int accountId, int position, long term) {
        long oldTerm = positions.replaceOpenNotional(position, term);
        accounts.replaceOpenNotionalTerm(accountId, oldTerm, term);
        group.replaceOpenNotionalTerm(oldTerm, term);
    }
}
