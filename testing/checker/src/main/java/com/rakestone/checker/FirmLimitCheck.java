package com.rakestone.checker;

import com.rakestone.checker.history.ScopeLimitChange;
import com.rakestone.checker.result.Check;
import com.rakestone.protocol.reference.ScopeLimitType;
import java.util.ArrayList;
import java.util.List;

/** Replays one group's journal over all accounts, and checks each ack against the limits of the firm. */
final class FirmLimitCheck {
    private final RunContext run;
    private final ScopeLimitCursor limits;
    private final SlidingCount acks = new SlidingCount();
    private final List<ExposureTotals> totalsByStream = new ArrayList<>();
    private final List<Integer> strategyIdsByStream = new ArrayList<>();

    /** The strategy ID of each is its index in this list. */
    private final List<StrategyStream> streams = new ArrayList<>();

    private long openNotional;

    FirmLimitCheck(RunContext run, int groupId) {
        this.run = run;
        limits = new ScopeLimitCursor(run.metadata, groupId, ScopeLimitChange.FIRM);
    }

    /** {@code journal} has the account's streams in the group. */
    void addAccount(String account, List<StrategyStream> journal) {
        ExposureTotals totals = ExposureTotals.createOpening(run, account);
        openNotional += totals.quantitiesBySymbolId
                .keySet()
                .intStream()
                .mapToLong(symbolId -> computeTerm(totals, symbolId))
                .sum();
        for (StrategyStream stream : journal) {
            totalsByStream.add(totals);
            strategyIdsByStream.add(stream.strategyId());
            streams.add(new StrategyStream(streams.size(), stream.rows()));
        }
    }

    void checkJournal() {
        ExposureChange.mergeChanges(streams, ExposureChange.ORDERING_KEY_COLUMN, this::applyChange);
    }

    private void applyChange(ExposureChange change, int streamIndex) {
        ExposureTotals totals = totalsByStream.get(streamIndex);
        openNotional -= computeTerm(totals, change.symbolId);
        totals.addChange(change);
        openNotional += computeTerm(totals, change.symbolId);
        if (!change.isAdmission()) {
            return;
        }
        limits.advanceTo(change.orderingKey);
        checkAmount(
                change,
                streamIndex,
                ScopeLimitType.MAX_ORDERS_PER_SECOND,
                acks.addEvent(change.admission.journalTimeNs()));
        ExposureTotals.Quantities held = totals.getQuantities(change.symbolId);
        if ((change.workingBuys > 0 && held.workingBuys > -held.position)
                || (change.workingSells > 0 && held.workingSells > held.position)) {
            checkAmount(change, streamIndex, ScopeLimitType.MAX_OPEN_NOTIONAL, openNotional);
        }
    }

    private long computeTerm(ExposureTotals totals, int symbolId) {
        SymbolRules rules = run.findSymbol(run.names.getName(symbolId));
        ExposureTotals.Quantities held = totals.getQuantities(symbolId);
        return rules == null
                ? 0
                : rules.getBandTopValue()
                        * Math.max(held.workingBuys + held.position, held.workingSells - held.position);
    }

    private void checkAmount(ExposureChange change, int streamIndex, ScopeLimitType type, long amount) {
        long limit = limits.getLimit(type);
        if (amount > limit) {
            run.violations.addViolation(
                    Check.FIRM_LIMIT,
                    strategyIdsByStream.get(streamIndex),
                    change.admission.clientOrderId(),
                    "the firm has " + type.formatValue(amount) + " at journal_index=" + change.orderingKey + ", but "
                            + type.getColumnName() + " is " + type.formatValue(limit));
        }
    }
}
