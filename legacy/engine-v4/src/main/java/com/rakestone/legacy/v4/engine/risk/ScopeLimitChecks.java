package com.rakestone.legacy.v4.engine.risk;

import com.rakestone.legacy.v4.engine.state.Candidate;
import com.rakestone.legacy.v4.engine.state.GroupTable;
import com.rakestone.legacy.v4.engine.state.ScopeLimitTable;
import com.rakestone.legacy.v4.engine.state.State;
import com.rakestone.legacy.v4.engine.state.StrategyTable;
import com.rakestone.legacy.v4.protocol.reference.ScopeLimitType;
import com.rakestone.legacy.v4.protocol.sbe.Reason;

/** Checks a new order or replace against the limits of its strategy and of the firm. Each check returns false after a denial. */
public final class ScopeLimitChecks {
    private final State state;
    private final ScopeLimitTable limits;
    private final OptionalLimitChecks optionalChecks;
    private final Outcome outcome;

    public ScopeLimitChecks(State state, Exposure exposure, Outcome outcome) {
        this.state = state;
        this.outcome = outcome;
        limits = state.scopeLimits;
        optionalChecks = new OptionalLimitChecks(state, exposure, outcome);
    }

    /** {@code strategyRow} is the strategy's row of the {@link ScopeLimitTable}, or {@code NO_ROW}. */
    public boolean checkCandidate(Candidate candidate, int strategyRow) {
        return outcome.checkLimit(
                        Reason.STRATEGY_RATE_LIMIT,
                        limits.getShare(strategyRow, ScopeLimitType.MAX_ORDERS_PER_SECOND),
                        state.strategies.get(candidate.strategyId, StrategyTable.ORDERS_IN_WINDOW),
                        1)
                && (!state.group.isSet(GroupTable.HAS_FIRM_LIMITS) || checkFirmLimits(candidate, limits.findFirmRow()));
    }

    /** Follows the ack of a candidate. */
    public void recordAdmission(int strategyId, int strategyRow, long journalTimeNs) {
        if (limits.hasLimit(strategyRow, ScopeLimitType.MAX_ORDERS_PER_SECOND)) {
            state.rateWindow.markOrder(strategyId, journalTimeNs);
        }
    }

    private boolean checkFirmLimits(Candidate candidate, int firmRow) {
        return outcome.checkLimit(
                        Reason.FIRM_LIMIT,
                        limits.getShare(firmRow, ScopeLimitType.MAX_ORDERS_PER_SECOND),
                        state.rateWindow.getAdmissionCount(),
                        1)
                && (!state.group.isSet(GroupTable.HAS_FIRM_OPEN_NOTIONAL_LIMIT)
                        || optionalChecks.checkFirmOpenNotional(
                                candidate,
                                limits.getShare(firmRow, ScopeLimitType.MAX_OPEN_NOTIONAL),
                                state.group.getOpenNotional()));
    }
}
