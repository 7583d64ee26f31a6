package com.rakestone.engine.risk;

import static com.rakestone.engine.risk.Amounts.multiplySaturated;

import com.rakestone.engine.api.LimitType;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.Candidate;
import com.rakestone.engine.state.Limits;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.sbe.Reason;

/**
 * Checks a valid new order or replace against its account's limits. A new order is treated as a replace of {@code
 * NO_ROW}, which has filled and reserved nothing. Each check returns false after a denial.
 */
public final class LimitChecks {
    private final State state;
    private final OrderTable orders;
    private final Limits limits;
    private final Exposure exposure;
    private final Outcome outcome;
    private final SharedLimitChecks sharedChecks;

    public LimitChecks(State state, Exposure exposure, SharedLimitChecks sharedChecks, Outcome outcome) {
        this.sharedChecks = sharedChecks;
        this.state = state;
        this.exposure = exposure;
        this.outcome = outcome;
        orders = state.orders;
        limits = state.limits;
    }

    public boolean checkCandidate(Candidate candidate) {
        if (candidate.isReducing) {
            return checkReduction(candidate);
        }
        int accountId = candidate.accountId;
        long oldQuantity = orders.get(candidate.order, OrderTable.RESERVED_QUANTITY);
        long oldPrice = orders.get(candidate.order, OrderTable.VALUATION_PRICE);
        long newQuantity = Math.max(oldQuantity, candidate.quantity - orders.getFilledQuantity(candidate.order));
        long newPrice = Math.max(oldPrice, candidate.valuationPrice);
        long addedNotional = multiplySaturated(newQuantity, newPrice) - oldQuantity * oldPrice;
        if (state.accounts.isSet(accountId, AccountTable.IS_SHARED)) {
            return checkOrderSize(candidate)
                    && sharedChecks.checkCandidate(candidate, newQuantity - oldQuantity, addedNotional, outcome);
        }
        return checkOrderSize(candidate)
                && checkPosition(candidate, newQuantity - oldQuantity)
                && checkGrossNotional(accountId, addedNotional)
                && checkOrderRate(accountId);
    }

    /** A reduction adds only to the order rate, and needs no limit to be set. */
    private boolean checkReduction(Candidate candidate) {
        if (limits.getAccountLimit(candidate.accountId, LimitType.MAX_ORDERS_PER_SECOND) == LimitValues.UNSET) {
            return true;
        }
        return state.accounts.isSet(candidate.accountId, AccountTable.IS_SHARED)
                ? sharedChecks.checkCandidate(candidate, 0, 0, outcome)
                : checkOrderRate(candidate.accountId);
    }

    private boolean checkOrderSize(Candidate candidate) {
        long maxQuantity = limits.getAccountLimit(candidate.accountId, LimitType.MAX_ORDER_QUANTITY);
        long maxNotional = limits.getAccountLimit(candidate.accountId, LimitType.MAX_ORDER_NOTIONAL);
        long notional = multiplySaturated(candidate.quantity, candidate.price);
        return outcome.checkLimit(Reason.ORDER_LIMIT, maxQuantity, 0, candidate.quantity)
                && (outcome.checkLimit(Reason.ORDER_LIMIT, maxNotional, 0, notional) || outcome.markNotional());
    }

    private boolean checkPosition(Candidate candidate, long addedQuantity) {
        LimitType type = candidate.isSell ? LimitType.MAX_SHORT_POSITION : LimitType.MAX_LONG_POSITION;
        long limit = limits.getPositionLimit(candidate.accountId, candidate.position, type);
        return outcome.checkLimit(
                Reason.POSITION_LIMIT, limit, exposure.getPositionUsage(candidate.position, type), addedQuantity);
    }

    private boolean checkGrossNotional(int accountId, long addedNotional) {
        long limit = limits.getAccountLimit(accountId, LimitType.MAX_GROSS_NOTIONAL);
        return outcome.checkLimit(Reason.NOTIONAL_LIMIT, limit, exposure.getGrossNotional(accountId), addedNotional)
                || outcome.markNotional();
    }

    private boolean checkOrderRate(int accountId) {
        long limit = limits.getAccountLimit(accountId, LimitType.MAX_ORDERS_PER_SECOND);
        return outcome.checkLimit(
                Reason.RATE_LIMIT, limit, state.accounts.get(accountId, AccountTable.ORDERS_IN_WINDOW), 1);
    }
}
