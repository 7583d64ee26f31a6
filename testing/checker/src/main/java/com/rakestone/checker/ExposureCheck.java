package com.rakestone.checker;

import com.rakestone.checker.result.Check;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.Side;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Replays the {@link ExposureChange}s of one account and checks each amount that an admission raised. An amount that is
 * over its limit after a cut or a bust is legal until an admission adds to it.
 */
final class ExposureCheck {
    private final RunContext run;
    private final String account;
    private final LimitSchedule limits;
    private final Scope scope;
    private final ExposureTotals totals;
    private final ExposureTotals exempt;
    private final ExposureReplay replay;

    /** Changes with equal keys have no known order, so amounts are checked after the last of them. */
    private final Map<Amount, Cause> raisedAmounts = new LinkedHashMap<>();

    private long currentKey;

    ExposureCheck(RunContext run, String account, Scope scope) {
        this.run = run;
        this.account = account;
        this.scope = scope;
        limits = run.getLimits(account);
        replay = new ExposureReplay(run, account, scope.check != Check.JOURNAL_EXPOSURE);
        totals = replay.totals;
        exempt = replay.exempt;
    }

    /** Checks {@code streams} and returns the final exposure. */
    ExposureTotals checkStreams(List<StrategyStream> streams) {
        ExposureChange.mergeChanges(streams, ExposureChange.ORDERING_KEY_COLUMN, this::applyChange);
        checkRaisedAmounts();
        return totals;
    }

    private void applyChange(ExposureChange change, int strategyId) {
        if (change.orderingKey != currentKey && scope != Scope.LEDGER_ENDS) {
            checkRaisedAmounts();
        }
        currentKey = change.orderingKey;
        replay.addChange(change);
        if (!change.isAdmission()) {
            return;
        }
        Cause cause = new Cause(strategyId, change.admission);
        if (ExposureReplay.getGrossIncrease(change) > 0) {
            raisedAmounts.put(Amount.GROSS_NOTIONAL, cause);
        }
        Side side = ExposureReplay.getIncrease(change, Side.BUY) > 0 ? Side.BUY : Side.SELL;
        if (ExposureReplay.getIncrease(change, side) > 0 && scope != Scope.ONE_OF_SEVERAL_JOURNALS) {
            raisedAmounts.put(new Amount(side, change.symbolId), cause);
        }
    }

    private void checkRaisedAmounts() {
        if (!raisedAmounts.isEmpty()) {
            raisedAmounts.forEach((amount, cause) -> {
                if (amount.equals(Amount.GROSS_NOTIONAL)) {
                    checkGrossNotional(cause);
                } else {
                    checkPosition(amount, cause);
                    checkOpenNotional(amount, cause);
                }
            });
            raisedAmounts.clear();
        }
    }

    private void checkGrossNotional(Cause cause) {
        long gross = totals.workingNotional + totals.filledNotional;
        long limit =
                limits.getLimit(cause.admission, version -> version.limits().maxGrossNotional());
        if (limit != LimitSchedule.UNDEFINED && gross - exempt.filledNotional > limit) {
            addViolation(
                    cause,
                    "working notional " + Prices.format(totals.workingNotional) + " and filled notional "
                            + Prices.format(totals.filledNotional) + " exceed max_gross_notional "
                            + Prices.format(limit));
        }
    }

    private void checkPosition(Amount amount, Cause cause) {
        String symbol = run.names.getName(amount.symbolId);
        boolean isLong = amount.side == Side.BUY;
        ExposureTotals.Quantities quantities = totals.getQuantities(amount.symbolId);
        long working = isLong ? quantities.workingBuys : quantities.workingSells;
        long exposure = working + (isLong ? quantities.position : -quantities.position);
        long limit = limits.getLimit(
                cause.admission,
                version -> isLong
                        ? version.getMaxLongPosition(symbol, run.getScale(symbol))
                        : version.getMaxShortPosition(symbol, run.getScale(symbol)));
        if (limit == LimitSchedule.UNDEFINED || exposure <= limit) {
            return;
        }
        ExposureTotals.Quantities exemptQuantities = exempt.getQuantities(amount.symbolId);
        if (exposure - (isLong ? exemptQuantities.workingBuys : exemptQuantities.workingSells) > limit) {
            addViolation(
                    cause,
                    symbol + " position " + quantities.position + " and working " + amount.side + " quantity " + working
                            + " exceed " + (isLong ? "max_long_position " : "max_short_position ") + limit);
        }
    }

    /** An admission that can only reduce its position is legal at any open notional. */
    private void checkOpenNotional(Amount amount, Cause cause) {
        long limit = limits.getLimit(cause.admission, version -> version.getOptionalLimit(LimitType.MAX_OPEN_NOTIONAL));
        if (limit == LimitSchedule.UNDEFINED
                || limit == LimitType.NONE
                || replay.getWorstPosition(amount.symbolId, amount.side) <= 0) {
            return;
        }
        if (replay.getOpenNotional() > limit) {
            addViolation(
                    cause,
                    "open notional " + Prices.format(replay.getOpenNotional()) + " exceeds max_open_notional "
                            + Prices.format(limit));
        }
    }

    private void addViolation(Cause cause, String problem) {
        String location = switch (scope) {
            case ONLY_JOURNAL, ONE_OF_SEVERAL_JOURNALS -> "journal_index=" + currentKey;
            case LEDGERS -> "time_ns=" + currentKey;
            case LEDGER_ENDS -> "the end of the ledgers";
        };
        run.violations.addViolation(
                scope.check,
                cause.strategyId,
                cause.admission.clientOrderId(),
                "account " + account + " at " + location + ": " + problem);
    }

    /** Which of an account's records the streams hold. */
    enum Scope {
        ONLY_JOURNAL(Check.JOURNAL_EXPOSURE),

        /** Only gross notional is checked: a fill in another group can offset a position. */
        ONE_OF_SEVERAL_JOURNALS(Check.JOURNAL_EXPOSURE),

        LEDGERS(Check.LEDGER_EXPOSURE),

        /** Without a common clock, only the final states of the ledgers are known to be simultaneous. */
        LEDGER_ENDS(Check.FINAL_EXPOSURE);

        private final Check check;

        Scope(Check check) {
            this.check = check;
        }
    }

    /** The long (BUY) or short (SELL) exposure in a symbol, or the gross notional. */
    private record Amount(Side side, int symbolId) {
        static final Amount GROSS_NOTIONAL = new Amount(Side.NULL_VAL, 0);
    }

    private record Cause(int strategyId, Admission admission) {}
}
