package com.rakestone.engine.risk;

import static com.rakestone.engine.state.Strides.ACCOUNTS;
import static com.rakestone.engine.state.Strides.POSITIONS;

import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.Candidate;
import com.rakestone.engine.state.LimitColumn;
import com.rakestone.engine.state.Limits;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.Reason;

/**
 * Checks a valid new order or replace against its account's limits. A new order is treated as a replace of {@code
 * NO_ROW}, which has filled and reserved nothing. Each check returns false after a denial.
 */
public final class LimitChecks {
    private static final LimitColumn MAX_ORDER_QUANTITY = LimitColumn.of(LimitType.MAX_ORDER_QUANTITY);
    private static final LimitColumn MAX_ORDER_NOTIONAL = LimitColumn.of(LimitType.MAX_ORDER_NOTIONAL);
    private static final LimitColumn MAX_GROSS_NOTIONAL = LimitColumn.of(LimitType.MAX_GROSS_NOTIONAL);
    private static final LimitColumn MAX_ORDERS_PER_SECOND = LimitColumn.of(LimitType.MAX_ORDERS_PER_SECOND);

    private static final LimitColumn MAX_LONG_POSITION = LimitColumn.of(LimitType.MAX_LONG_POSITION);
    private static final LimitColumn MAX_SHORT_POSITION = LimitColumn.of(LimitType.MAX_SHORT_POSITION);

    private final State state;
    private final Limits limits;
    private final Exposure exposure;
    private final Outcome outcome;
    private final SharedLimitChecks sharedChecks;
    private final OptionalLimitChecks optionalChecks;

    public LimitChecks(State state, Exposure exposure, SharedLimitChecks sharedChecks, Outcome outcome) {
        this.sharedChecks = sharedChecks;
        this.state = state;
        this.exposure = exposure;
        this.outcome = outcome;
        limits = state.limits;
        optionalChecks = new OptionalLimitChecks(state, exposure, outcome);
    }

    public boolean checkCandidate(Candidate candidate) {
        if (candidate.isReducing) {
            return checkReduction(candidate);
        }
        int accountId = candidate.accountId;
        int symbolId = candidate.symbolId;
        SymbolTable symbols = state.symbols;
        long oldQuantity = candidate.reservedQuantity;
        long oldPrice = candidate.reservedPrice;
        long newQuantity = Math.max(oldQuantity, candidate.quantity - candidate.filledQuantity);
        long newPrice = Math.max(oldPrice, candidate.valuationPrice);
        long addedNotional = symbols.computeNotional(symbolId, newQuantity, newPrice)
                - symbols.computeNotional(symbolId, oldQuantity, oldPrice);
        long[] words = state.accounts.getWords();
        long account = ACCOUNTS.getOffset(accountId);
        if (!outcome.checkLimit(
                Reason.ORDER_LIMIT,
                toQuantity(MAX_ORDER_QUANTITY.get(words, account), candidate),
                0,
                candidate.quantity)) {
            return false;
        }
        if (!outcome.checkLimit(
                Reason.ORDER_LIMIT,
                MAX_ORDER_NOTIONAL.get(words, account),
                0,
                symbols.computeNotional(
                        symbolId,
                        candidate.quantity,
                        symbols.convertPrice(symbolId, SymbolTable.FACTOR, Math.abs(candidate.price))))) {
            return outcome.markNotional();
        }
        if (AccountTable.HAS_OPTIONAL_LIMIT.isSet(words, account)
                && !optionalChecks.checkCandidate(candidate, newQuantity - oldQuantity)) {
            return false;
        }
        if (AccountTable.IS_SHARED.isSet(words, account)) {
            return sharedChecks.checkCandidate(candidate, newQuantity - oldQuantity, addedNotional, outcome);
        }
        long positionLimit =
                PositionTable.mayHaveOverride(state.positions.getWords(), POSITIONS.getOffset(candidate.position))
                        ? getOverriddenLimit(candidate)
                        : toQuantity(
                                candidate.selectBySide(
                                        MAX_LONG_POSITION.get(words, account), MAX_SHORT_POSITION.get(words, account)),
                                candidate);
        if (!outcome.checkLimit(
                Reason.POSITION_LIMIT,
                positionLimit,
                exposure.getPositionUsage(candidate.position, OrderTerms.getSellMask(candidate.attributes)),
                newQuantity - oldQuantity)) {
            return false;
        }
        if (!outcome.checkLimit(
                Reason.NOTIONAL_LIMIT,
                MAX_GROSS_NOTIONAL.get(words, account),
                Exposure.getGrossNotional(words, account),
                addedNotional)) {
            return outcome.markNotional();
        }
        return checkOrderRate(words, account);
    }

    /** A reduction adds only to the order rate, and needs no limit to be set. */
    private boolean checkReduction(Candidate candidate) {
        if (limits.getAccountLimit(candidate.accountId, LimitType.MAX_ORDERS_PER_SECOND) == LimitValues.UNSET) {
            return true;
        }
        return state.accounts.isSet(candidate.accountId, AccountTable.IS_SHARED)
                ? sharedChecks.checkCandidate(candidate, 0, 0, outcome)
                : checkOrderRate(state.accounts.getWords(), ACCOUNTS.getOffset(candidate.accountId));
    }

    private boolean checkOrderRate(long[] words, long account) {
        return outcome.checkLimit(
                Reason.RATE_LIMIT,
                MAX_ORDERS_PER_SECOND.get(words, account),
                AccountTable.ORDERS_IN_WINDOW.get(words, account),
                1);
    }

    /** An account's limits on quantities count whole units. */
    private static long toQuantity(long limit, Candidate candidate) {
        return candidate.scaleCode == Scale.DEFAULT_CODE
                ? limit
                : Scale.ofCode(candidate.scaleCode).fromWholeQuantity(limit);
    }

    private long getOverriddenLimit(Candidate candidate) {
        return limits.getPositionLimit(
                candidate.accountId,
                candidate.symbolId,
                candidate.position,
                candidate.isSell() ? LimitType.MAX_SHORT_POSITION : LimitType.MAX_LONG_POSITION);
    }
}
