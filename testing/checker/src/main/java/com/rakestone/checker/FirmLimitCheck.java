package com.rakestone.checker;

import com.rakestone.checker.history.LimitChange;
import com.rakestone.checker.history.ScopeLimitChange;
import com.rakestone.checker.result.Check;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Replays the orders of several accounts together, and checks each admission against the limits of the firm. */
final class FirmLimitCheck {
    private final RunContext run;
    private final List<ExposureReplay> replaysByStream = new ArrayList<>();
    private final List<Integer> strategyIdsByStream = new ArrayList<>();

    /** The strategy ID of each is its index in this list. */
    private final List<StrategyStream> streams = new ArrayList<>();

    private long openNotional;

    private FirmLimitCheck(RunContext run, Map<String, List<StrategyStream>> streamsByAccount, boolean exemptsReports) {
        this.run = run;
        streamsByAccount.forEach((account, accountStreams) -> {
            ExposureReplay replay = new ExposureReplay(run, account, exemptsReports);
            openNotional += replay.getOpenNotional();
            for (StrategyStream stream : accountStreams) {
                replaysByStream.add(replay);
                strategyIdsByStream.add(stream.strategyId());
                streams.add(new StrategyStream(streams.size(), stream.rows()));
            }
        });
    }

    /** Checks one group's journal against its shares. */
    static void checkJournal(RunContext run, int groupId, Map<String, List<StrategyStream>> journalsByAccount) {
        FirmLimitCheck check = new FirmLimitCheck(run, journalsByAccount, false);
        ScopeLimitCursor shares = new ScopeLimitCursor(run.metadata, groupId, ScopeLimitChange.FIRM);
        SlidingCount acks = new SlidingCount();
        ExposureChange.mergeChanges(check.streams, ExposureChange.ORDERING_KEY_COLUMN, (change, streamIndex) -> {
            boolean isOpening = check.applyChange(change, streamIndex);
            if (!change.isAdmission()) {
                return;
            }
            shares.advanceTo(change.orderingKey);
            ScopeLimitType rate = ScopeLimitType.MAX_ORDERS_PER_SECOND;
            check.checkAmount(
                    change, streamIndex, rate, acks.addEvent(change.admission.journalTimeNs()), shares.getLimit(rate));
            if (isOpening) {
                check.checkOpenNotional(change, streamIndex, shares.getLimit(ScopeLimitType.MAX_OPEN_NOTIONAL));
            }
        });
    }

    /** Checks the open notional at the venues against the limit of {@link LimitChange#FIRM}. */
    static void checkLedgers(RunContext run, Map<String, List<StrategyStream>> ledgersByAccount) {
        FirmLimitCheck check = new FirmLimitCheck(run, ledgersByAccount, true);
        LimitSchedule limits = run.getLimits(LimitChange.FIRM);
        ExposureChange.mergeChanges(check.streams, ExposureChange.ORDERING_KEY_COLUMN, (change, streamIndex) -> {
            if (check.applyChange(change, streamIndex)) {
                long limit = limits.getLimit(
                        change.admission, version -> version.getOptionalLimit(LimitType.MAX_OPEN_NOTIONAL));
                check.checkOpenNotional(change, streamIndex, limit == LimitSchedule.UNDEFINED ? LimitType.NONE : limit);
            }
        });
    }

    /** Returns whether {@code change} is an admission that can do more than reduce its position. */
    private boolean applyChange(ExposureChange change, int streamIndex) {
        ExposureReplay replay = replaysByStream.get(streamIndex);
        openNotional -= replay.getOpenNotional();
        replay.addChange(change);
        openNotional += replay.getOpenNotional();
        return change.isAdmission()
                && ((change.workingBuys > 0 && replay.getWorstPosition(change.symbolId, Side.BUY) > 0)
                        || (change.workingSells > 0 && replay.getWorstPosition(change.symbolId, Side.SELL) > 0));
    }

    private void checkOpenNotional(ExposureChange change, int streamIndex, long limit) {
        checkAmount(change, streamIndex, ScopeLimitType.MAX_OPEN_NOTIONAL, openNotional, limit);
    }

    private void checkAmount(ExposureChange change, int streamIndex, ScopeLimitType type, long amount, long limit) {
        if (amount > limit) {
            run.violations.addViolation(
                    Check.FIRM_LIMIT,
                    strategyIdsByStream.get(streamIndex),
                    change.admission.clientOrderId(),
                    "the firm has " + type.formatValue(amount) + " at journal index or time " + change.orderingKey
                            + ", but " + type.getColumnName() + " is " + type.formatValue(limit));
        }
    }
}
