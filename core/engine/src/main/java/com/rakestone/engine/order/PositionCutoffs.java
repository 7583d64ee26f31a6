package com.rakestone.engine.order;

import static com.rakestone.engine.state.GroupTable.LAST_EXECUTION_OF_DAY_NS;
import static com.rakestone.engine.state.GroupTable.LAST_EXECUTION_OF_ENDED_DAYS_NS;
import static com.rakestone.engine.state.LateExecutionTable.VENUE_TIME_NS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.state.CutoffTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.LateExecutionTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Column;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.EventType;
import java.time.Instant;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * A position is its loaded quantity plus the executions after that load's cutoff, whichever the group has received first.
 * Each execution is either a row of the {@link LateExecutionTable}, or bounds the cutoff that a load may state. See
 * journal/position-cutoffs.md.
 */
public final class PositionCutoffs {
    private final EngineServices services;
    private final State state;
    private final CutoffTable cutoffs;
    private final LateExecutionTable lateExecutions;

    public PositionCutoffs(EngineServices services) {
        this.services = services;
        state = services.state();
        cutoffs = state.cutoffs;
        lateExecutions = state.lateExecutions;
    }

    /** Must precede the execution's effect on its order. Returns whether a loaded position includes it already. */
    public boolean recordExecution(VenueReport report, long positionChange) {
        long venueTimeNs = report.getVenueTimeNs();
        boolean isCurrentDay = state.dates.isPartOfCurrentDay(report.tradingDay);
        boolean isFillOfOpenDay = isCurrentDay
                && report.getType() == EventType.FILLED
                && !report.isCorrection
                && (state.group.isSet(GroupTable.IS_DAY_OPEN) || state.sessions.isAnyClosing());
        int cutoff = findCutoff(report);
        if (venueTimeNs != 0 && (cutoff != NO_ROW || !isFillOfOpenDay)) {
            appendLateExecution(report, positionChange);
        } else {
            // The booking follows the execution, so its time serves if the venue's is absent or in the future.
            long nowNs = services.context().wallClockNs;
            raiseTime(
                    isCurrentDay ? LAST_EXECUTION_OF_DAY_NS : LAST_EXECUTION_OF_ENDED_DAYS_NS,
                    venueTimeNs == 0 ? nowNs : Math.min(venueTimeNs, nowNs));
        }
        boolean isIncluded =
                cutoff != NO_ROW && venueTimeNs != 0 && venueTimeNs <= cutoffs.get(cutoff, CutoffTable.TIME_NS);
        if (isIncluded) {
            raiseAlarm(
                    report,
                    "precedes the cutoff by its time " + Instant.EPOCH.plusNanos(venueTimeNs)
                            + ", so it does not change",
                    positionChange);
        } else if (cutoff != NO_ROW && venueTimeNs == 0) {
            raiseAlarm(
                    report,
                    "has no time from its venue, so it counts as later than the cutoff, and changes",
                    positionChange);
        }
        return isIncluded;
    }

    /** Returns the execution's time. One without a time counts as later than its cutoff, whatever this primary's clock says. */
    public long getCountedTimeNs(VenueReport report) {
        return report.getVenueTimeNs() != 0
                ? report.getVenueTimeNs()
                : Math.max(services.context().wallClockNs, cutoffs.get(findCutoff(report), CutoffTable.TIME_NS) + 1);
    }

    /** Returns whether the execution's time decides if its position includes it. */
    public boolean needsVenueTime(VenueReport report) {
        return findCutoff(report) != NO_ROW;
    }

    /** Returns the earliest cutoff for which {@link #streamReplacedRows} has every later execution that a load replaces. */
    public long getEarliestCutoffNs() {
        return Math.max(
                state.group.get(LAST_EXECUTION_OF_ENDED_DAYS_NS),
                isDayOpen() ? 0 : state.group.get(LAST_EXECUTION_OF_DAY_NS));
    }

    /** Returns the late executions whose quantities a load would replace now. Those of an open day stay booked. */
    public IntStream streamReplacedRows() {
        boolean isDayOpen = isDayOpen();
        return lateExecutions
                .streamRows()
                .filter(row -> !isDayOpen
                        || !state.dates.isPartOfCurrentDay(lateExecutions.getInt(row, LateExecutionTable.TRADING_DAY)));
    }

    /** Follows the start of a day that does not continue the previous one. */
    public void endDay() {
        raiseTime(LAST_EXECUTION_OF_ENDED_DAYS_NS, state.group.get(LAST_EXECUTION_OF_DAY_NS));
        state.group.set(LAST_EXECUTION_OF_DAY_NS, 0);
    }

    /** Permits no cutoff before now, because executions have changed the positions that no record here has. */
    public void forgetExecutions() {
        raiseTime(LAST_EXECUTION_OF_ENDED_DAYS_NS, services.context().wallClockNs);
    }

    /** Permits no cutoff before a late execution in one of {@code symbolIds}, whose quantity has their former scale. */
    public void forgetExecutions(BitSet symbolIds) {
        lateExecutions
                .streamRows()
                .filter(row -> symbolIds.get(lateExecutions.getInt(row, LateExecutionTable.SYMBOL_ID)))
                .forEach(row -> raiseTime(LAST_EXECUTION_OF_ENDED_DAYS_NS, lateExecutions.get(row, VENUE_TIME_NS)));
    }

    /** Returns {@code NO_ROW} if the execution follows its position's cutoff at any time. */
    private int findCutoff(VenueReport report) {
        if (cutoffs.size() == 0) {
            return NO_ROW;
        }
        int cutoff = cutoffs.findCutoff(report.accountId, report.symbolId);
        int lastIncludedDay = cutoffs.getInt(cutoff, CutoffTable.LAST_INCLUDED_DAY);
        if (!state.dates.isPartOfCurrentDay(report.tradingDay)) {
            return report.tradingDay <= lastIncludedDay ? cutoff : NO_ROW;
        }
        // A day can continue after its closing load. Its working orders are then later than that, whatever a clock
        // says.
        return state.group.getTradingDay() <= lastIncludedDay && !isOfLaterOrder(report) ? cutoff : NO_ROW;
    }

    private boolean isOfLaterOrder(VenueReport report) {
        return report.tradingDay == state.group.getTradingDay()
                && state.orders.isSet(state.orders.findRow(report.strategyId, report.orderId), OrderTable.IS_OPEN);
    }

    private void appendLateExecution(VenueReport report, long positionChange) {
        lateExecutions
                .findReplacedRow()
                .ifPresent(row -> raiseTime(
                        state.dates.isPartOfCurrentDay(lateExecutions.getInt(row, LateExecutionTable.TRADING_DAY))
                                ? LAST_EXECUTION_OF_DAY_NS
                                : LAST_EXECUTION_OF_ENDED_DAYS_NS,
                        Math.min(lateExecutions.get(row, VENUE_TIME_NS), services.context().wallClockNs)));
        int row = lateExecutions.appendRow();
        lateExecutions.set(row, LateExecutionTable.ACCOUNT_ID, report.accountId);
        lateExecutions.set(row, LateExecutionTable.SYMBOL_ID, report.symbolId);
        lateExecutions.set(row, LateExecutionTable.TRADING_DAY, report.tradingDay);
        lateExecutions.set(row, VENUE_TIME_NS, report.getVenueTimeNs());
        lateExecutions.set(row, LateExecutionTable.POSITION_CHANGE, positionChange);
        lateExecutions.set(row, LateExecutionTable.JOURNAL_INDEX, services.context().index);
    }

    /** Emits an alarm for each execution, so that the log lists every one that a cutoff has decided. */
    private void raiseAlarm(VenueReport report, String effect, long positionChange) {
        services.alarms()
                .raiseAlarm(
                        Alarm.Kind.PREVIOUS_DAY_EXECUTION,
                        report.getType() + " with executionId " + report.executionId + " " + effect
                                + " the position of account " + state.accounts.getName(report.accountId) + " in "
                                + state.symbols.getName(report.symbolId) + " by "
                                + state.symbols.getScale(report.symbolId).formatQuantity(positionChange));
    }

    private boolean isDayOpen() {
        return state.getDayState() == EngineSummary.DayState.OPEN;
    }

    private void raiseTime(Column column, long timeNs) {
        if (timeNs > state.group.get(column)) {
            state.group.set(column, timeNs);
        }
    }
}
