package com.rakestone.engine.risk;

import static com.rakestone.engine.risk.Amounts.addSaturated;
import static com.rakestone.engine.state.AccountTable.FILLED_NOTIONAL;
import static com.rakestone.engine.state.AccountTable.WORKING_NOTIONAL;
import static com.rakestone.engine.state.Strides.ACCOUNTS;
import static com.rakestone.engine.state.Strides.POSITIONS;

import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.Alarms;
import com.rakestone.engine.state.Limits;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.protocol.reference.LimitType;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Keeps the working and filled totals of accounts and positions equal to the sums over orders and executions. */
public final class Exposure {
    private final AccountTable accounts;
    private final PositionTable positions;
    private final Limits limits;
    private final OpenNotionals openNotionals;
    private final Alarms alarms;
    private final IntConsumer beforeExecution;

    /** {@code beforeExecution} gets each position that a fill or bust is about to change. */
    public Exposure(
            AccountTable accounts,
            PositionTable positions,
            OpenNotionals openNotionals,
            Limits limits,
            Alarms alarms,
            IntConsumer beforeExecution) {
        this.beforeExecution = beforeExecution;
        this.accounts = accounts;
        this.positions = positions;
        this.limits = limits;
        this.alarms = alarms;
        this.openNotionals = openNotionals;
    }

    public OpenNotionals getOpenNotionals() {
        return openNotionals;
    }

    public long getGrossNotional(int accountId) {
        return getGrossNotional(accounts.getWords(), accounts.getOffset(accountId));
    }

    static long getGrossNotional(long[] words, long accountOffset) {
        return addSaturated(WORKING_NOTIONAL.get(words, accountOffset), FILLED_NOTIONAL.get(words, accountOffset));
    }

    /** Returns how much of the long or the short position limit is in use. {@code position} may be {@code NO_ROW}. */
    public long getPositionUsage(int position, LimitType type) {
        return getPositionUsage(position, type == LimitType.MAX_LONG_POSITION ? 0 : -1);
    }

    /** {@code sellMask} is 0 for the long limit and -1 for the short one. */
    long getPositionUsage(int position, long sellMask) {
        long[] words = positions.getWords();
        long offset = POSITIONS.getOffset(position);
        long workingQuantity = (PositionTable.WORKING_BUYS.get(words, offset) & ~sellMask)
                | (PositionTable.WORKING_SELLS.get(words, offset) & sellMask);
        return addSaturated(workingQuantity, PositionTable.NET_QUANTITY.get(words, offset) * (sellMask | 1));
    }

    /** Returns whether the account's working notional can take {@code notional}. */
    public boolean canAddReservation(int accountId, long notional) {
        return addSaturated(accounts.get(accountId, WORKING_NOTIONAL), notional) != Amounts.SATURATED;
    }

    /** Changes the working totals. The caller has checked that an increase does not overflow the working notional. */
    public void addReservation(int accountId, int position, long attributes, long quantity, long notional) {
        accounts.addWorkingNotional(accountId, notional);
        positions.addWorkingQuantity(position, attributes, quantity);
        long[] words = accounts.getWords();
        long account = ACCOUNTS.getOffset(accountId);
        // A review in steps marks an account's positions before the account.
        if (AccountTable.IS_OVER_LIMIT.isSet(words, account)
                || AccountTable.EXCEEDED_LIMIT_COUNT.isSet(words, account)) {
            reviewPosition(position);
            reviewAccount(accountId);
        } else if (AccountTable.HAS_OPEN_NOTIONAL_LIMIT.isSet(words, account)) {
            openNotionals.updatePosition(accountId, position);
        }
    }

    /** Books a fill, or with negated amounts a bust. */
    public void bookExecution(int position, long netQuantityChange, long filledNotionalChange) {
        beforeExecution.accept(position);
        int accountId = positions.getInt(position, PositionTable.ACCOUNT_ID);
        long filledNotional = addSaturated(accounts.get(accountId, FILLED_NOTIONAL), filledNotionalChange);
        accounts.set(accountId, FILLED_NOTIONAL, Math.max(0, filledNotional));
        positions.set(
                position,
                PositionTable.NET_QUANTITY,
                addSaturated(positions.get(position, PositionTable.NET_QUANTITY), netQuantityChange));
        reviewPosition(position);
        reviewAccount(accountId);
    }

    /** Updates the position's open notional, and whether it exceeds a limit. {@link #reviewAccount} must follow. */
    public void reviewPosition(int position) {
        int accountId = positions.getInt(position, PositionTable.ACCOUNT_ID);
        openNotionals.updatePosition(accountId, position);
        boolean isOverLimit = exceedsPositionLimit(accountId, position, LimitType.MAX_LONG_POSITION)
                || exceedsPositionLimit(accountId, position, LimitType.MAX_SHORT_POSITION);
        if (isOverLimit != positions.isSet(position, PositionTable.IS_OVER_LIMIT)) {
            positions.setFlag(position, PositionTable.IS_OVER_LIMIT, isOverLimit);
            accounts.add(accountId, AccountTable.EXCEEDED_LIMIT_COUNT, isOverLimit ? 1 : -1);
        }
    }

    /** Updates whether the account exceeds any limit, and raises an alarm when it starts to. */
    public void reviewAccount(int accountId) {
        boolean isOverLimit = accounts.isSet(accountId, AccountTable.EXCEEDED_LIMIT_COUNT)
                || exceedsNotionalLimit(accountId)
                || exceedsOpenNotionalLimit(accountId);
        if (isOverLimit != accounts.isSet(accountId, AccountTable.IS_OVER_LIMIT)) {
            accounts.setFlag(accountId, AccountTable.IS_OVER_LIMIT, isOverLimit);
            if (isOverLimit) {
                alarms.raiseOverLimit(accountId);
            }
        }
    }

    public void reviewAllAccounts() {
        IntStream.range(0, accounts.size()).forEach(this::reviewAccount);
    }

    /** An account's limits leave the group with it, but the closed day's filled notional stays. */
    private boolean exceedsNotionalLimit(int accountId) {
        return isExcess(getGrossNotional(accountId), limits.getAccountLimit(accountId, LimitType.MAX_GROSS_NOTIONAL))
                && !accounts.hasLeftGroup(accountId);
    }

    /** That of a shared account includes unused allocations, so only a completed recall shows an excess. */
    private boolean exceedsOpenNotionalLimit(int accountId) {
        return openNotionals.getAccountHeadroom(accountId) < 0 && !accounts.isSet(accountId, AccountTable.IS_SHARED);
    }

    /** A fill in another group can offset a position, so only the home group's allocations show a shared excess. */
    private boolean exceedsPositionLimit(int accountId, int position, LimitType type) {
        return !accounts.isSet(accountId, AccountTable.IS_SHARED)
                && isExcess(
                        getPositionUsage(position, type),
                        limits.getConfiguredLimit(
                                accountId, positions.getInt(position, PositionTable.SYMBOL_ID), position, type));
    }

    /** A missing limit counts as 0. */
    private static boolean isExcess(long usage, long limit) {
        return usage > Math.max(0, limit);
    }
}
