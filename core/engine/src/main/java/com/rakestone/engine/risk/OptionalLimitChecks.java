package com.rakestone.engine.risk;

import static com.rakestone.engine.risk.Amounts.addSaturated;
import static com.rakestone.engine.state.Strides.ACCOUNTS;

import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.Candidate;
import com.rakestone.engine.state.LimitColumn;
import com.rakestone.engine.state.OwnBooks;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.Reason;

/** Checks a new order or replace against the optional limits of its account. Each check returns false after a denial. */
final class OptionalLimitChecks {
    private static final LimitColumn MAX_OPEN_NOTIONAL = LimitColumn.of(LimitType.MAX_OPEN_NOTIONAL);
    private static final LimitColumn REDUCE_ONLY = LimitColumn.of(LimitType.REDUCE_ONLY);

    private final AccountTable accounts;
    private final OwnBooks ownBooks;
    private final Exposure exposure;
    private final OpenNotionals openNotionals;
    private final Outcome outcome;

    OptionalLimitChecks(State state, Exposure exposure, Outcome outcome) {
        this.exposure = exposure;
        this.outcome = outcome;
        accounts = state.accounts;
        ownBooks = state.ownBooks;
        openNotionals = exposure.getOpenNotionals();
    }

    /** {@code addedQuantity} is what the candidate adds to the working quantity of its side. */
    boolean checkCandidate(Candidate candidate, long addedQuantity) {
        long[] words = accounts.getWords();
        long account = ACCOUNTS.getOffset(candidate.accountId);
        long crossedPrice =
                AccountTable.PREVENTS_SELF_TRADES.isSet(words, account) ? ownBooks.findCrossedPrice(candidate) : 0;
        if (crossedPrice != 0) {
            long price = crossedPrice - ownBooks.getPriceOffset(candidate.symbolId);
            return outcome.deny(Reason.SELF_TRADE, price, 0, candidate.price) || outcome.markNotional();
        }
        // The allocations enforce a shared account's reduce-only mode and open notional, as position limits.
        if (addedQuantity <= 0 || AccountTable.IS_SHARED.isSet(words, account)) {
            return true;
        }
        long usage = exposure.getPositionUsage(candidate.position, OrderTerms.getSellMask(candidate.attributes));
        long newUsage = addSaturated(usage, addedQuantity);
        if (newUsage <= 0) {
            // Even if every working order of its side fills, the position only shrinks.
            return true;
        }
        if (REDUCE_ONLY.get(words, account) > 0) {
            return outcome.deny(Reason.REDUCE_ONLY, 0, usage, addedQuantity);
        }
        long limit = MAX_OPEN_NOTIONAL.get(words, account);
        return !LimitType.MAX_OPEN_NOTIONAL.isEnabledBy(limit)
                || checkOpenNotional(
                        candidate,
                        newUsage,
                        Reason.OPEN_NOTIONAL_LIMIT,
                        limit,
                        accounts.getOpenNotional(candidate.accountId));
    }

    boolean checkFirmOpenNotional(Candidate candidate, long limit, long used) {
        long addedQuantity = candidate.quantity - candidate.filledQuantity - candidate.reservedQuantity;
        long newUsage = addSaturated(
                exposure.getPositionUsage(candidate.position, OrderTerms.getSellMask(candidate.attributes)),
                addedQuantity);
        if (addedQuantity <= 0 || newUsage <= 0 || accounts.isSet(candidate.accountId, AccountTable.IS_SHARED)) {
            return true;
        }
        return checkOpenNotional(candidate, newUsage, Reason.FIRM_LIMIT, limit, used)
                && (!openNotionals.isIncomplete(candidate.accountId) || outcome.deny(Reason.ALLOCATION_UNAVAILABLE));
    }

    /** Over the limit, an order that adds nothing is denied too: it could keep the excess after the other side has ended. */
    private boolean checkOpenNotional(Candidate candidate, long newUsage, Reason reason, long limit, long used) {
        long increase = openNotionals.computeIncrease(candidate.position, candidate.symbolId, newUsage);
        return addSaturated(used, increase) <= limit
                || outcome.deny(reason, limit, used, increase)
                || outcome.markNotional();
    }
}
