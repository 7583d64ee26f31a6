package com.rakestone.engine.admin;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.PositionCutoffs;
import com.rakestone.engine.order.SessionNotifier;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.DateTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.ReviewTable;
import com.rakestone.engine.state.SessionLayer;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.engine.strategy.LogonHandler;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.engine.venue.ColdStartCheck;
import com.rakestone.engine.venue.LedgerInvariants;
import com.rakestone.engine.venue.RestoredSessions;
import com.rakestone.protocol.sbe.LogoutReason;
import java.util.stream.IntStream;

/** Closes, opens and reopens trading days. */
final class DayCommands {
    private final EngineServices services;
    private final State state;
    private final LogonHandler logons;
    private final Staging staging;
    private final DateValidator dates;
    private final RestoredSessions restoredSessions;

    DayCommands(EngineServices services, LogonHandler logons, Staging staging) {
        this.staging = staging;
        this.services = services;
        this.logons = logons;
        state = services.state();
        dates = new DateValidator(state, services.context());
        restoredSessions = new RestoredSessions(services);
    }

    /** Returns the number of sessions that were told. */
    long closeDay() {
        if (!state.group.isSet(GroupTable.IS_DAY_OPEN)) {
            return 0;
        }
        state.group.setFlag(GroupTable.IS_DAY_OPEN, false);
        // A session is still closing if the day was reopened before its venue answered.
        state.sessions
                .streamTopologyIds()
                .filter(sessionId -> !state.sessions.isSet(sessionId, SessionTable.IS_CLOSING))
                .forEach(sessionId -> {
                    state.sessions.setFlag(sessionId, SessionTable.IS_CLOSING, true);
                    state.backlog.numberAllRequests(sessionId);
                    state.requests.enqueueRequest(sessionId, RequestTable.END_OF_DAY, SlotTable.NO_ROW, 0);
                });
        return state.sessions.streamTopologyIds().count();
    }

    /** Returns 0 if {@code tradingDay} is already open. */
    long openDay(int tradingDay, boolean isConfirmed) {
        // A day that was opened today under a past date has had only today's trading.
        boolean correctsPastDate =
                tradingDay == state.group.getInt(GroupTable.LATE_OPENING_DATE) && dates.isToday(tradingDay);
        return openDay(tradingDay, isConfirmed, precedesCurrentDay(tradingDay) || correctsPastDate);
    }

    /** As {@link #openDay(int, boolean)}. In general, only the operator can tell a correction from the next day. */
    long correctDay(int tradingDay, boolean isConfirmed) {
        if (state.group.isSet(GroupTable.HAS_MOVE_SINCE_CLOSE) && state.counters.hasRequestOrExecution()) {
            throw new CommandRefusal("'config apply' has ended trading day " + state.group.getTradingDay()
                    + ", so its filled notional cannot continue; open the next day");
        }
        return openDay(tradingDay, isConfirmed, true);
    }

    private boolean precedesCurrentDay(int tradingDay) {
        return tradingDay < state.group.getTradingDay();
    }

    private long openDay(int tradingDay, boolean isConfirmed, boolean isCorrection) {
        if (state.group.isSet(GroupTable.IS_DAY_OPEN) && tradingDay == state.group.getTradingDay()) {
            return 0;
        }
        dates.validateDate(tradingDay, isConfirmed);
        requireDayClosed();
        if (state.review.isSet(ReviewTable.IS_PENDING)) {
            throw CommandRefusal.ofTemporary("the latest limits or opening positions are still being reviewed");
        }
        new ColdStartCheck(
                        services.state().group, services.state().sessions, services.state().shared, services.context())
                .findOpeningProblem(tradingDay)
                .ifPresent(problem -> {
                    throw new CommandRefusal(problem);
                });
        boolean isFirstDay = state.group.getTradingDay() == 0;
        restoredSessions.endTradingDay();
        startDay(tradingDay, isCorrection);
        // A restore repeats an opening later than it happened, which does not make its date a wrong one.
        if (!isFirstDay && !isRestoring()) {
            state.group.set(GroupTable.LATE_OPENING_DATE, dates.findTodayIfAfter(tradingDay));
        }
        state.group.setFlag(GroupTable.IS_HISTORY_LOST, false);
        return 1;
    }

    private void startDay(int tradingDay, boolean isCorrection) {
        LedgerInvariants.checkEndedDay(state);
        if (state.group.isSet(GroupTable.IS_NEXT_DAY_RESTORED)) {
            state.group.setFlag(GroupTable.IS_NEXT_DAY_RESTORED, false);
            state.group.raiseLastRestoredDay(tradingDay);
        }
        if (isCorrection) {
            state.dates.recordCorrection(tradingDay);
        }
        recordEndOfDay(isCorrection);
        // An ID that such a replay has already fenced may be of this day.
        boolean keepsLostIds = isRestoring()
                && state.sessions
                        .streamIds()
                        .anyMatch(id -> state.layers.getSessionLayer(id).hasUndatedReports());
        for (int strategyId = 1; strategyId < state.strategies.getRowLimit(); strategyId++) {
            logons.logOutStrategy(
                    strategyId, LogoutReason.WRONG_TRADING_DAY, "trading day " + tradingDay + " has opened");
            long highestLostId = state.strategies.get(strategyId, StrategyTable.HIGHEST_LOST_ID);
            state.strategies.resetDailyState(strategyId);
            if (keepsLostIds) {
                state.strategies.fenceLostId(strategyId, highestLostId);
            }
            state.strategies.setFlag(strategyId, StrategyTable.HAS_KEPT_ACCOUNTS, true);
        }
        continueDate(tradingDay);
        state.shedRanges.deleteAllRows();
        state.formerPermissions.deleteAllRows();
        state.layers.forEachLayer(SessionLayer::clearTradingDay);
        // What was traded under a mistyped date belongs to the corrected day.
        if (!isCorrection) {
            carryExposureOver();
        }
        state.counters.resetCounters();
        // Client order IDs restart. Ticks have usually deleted the orphans already.
        while (state.replaceChainIndex.hasOrphans()) {
            state.replaceChainIndex.deleteOrphans();
        }
        if (isCorrection) {
            state.cutoffs.renameDay(state.group.getTradingDay(), tradingDay);
        }
        state.group.set(GroupTable.TRADING_DAY, tradingDay);
        state.group.set(GroupTable.LATE_OPENING_DATE, 0);
        state.group.setFlag(GroupTable.IS_DAY_OPENED_ON_ITS_DATE, dates.isToday(tradingDay));
        state.group.setFlag(GroupTable.IS_DAY_OPEN, true);
        services.exposure().reviewAllAccounts();
        services.events().getHistory().startDay(tradingDay);
        new SessionNotifier(state, services.events()).notifyNewDay();
        services.output().onReferenceDataChanged(state.copyReferenceData());
    }

    /** Returns 0 if {@code tradingDay} is already open. */
    long reopenDay(int tradingDay) {
        int currentDay = state.group.getTradingDay();
        if (tradingDay != currentDay || currentDay == 0) {
            throw new CommandRefusal(
                    "tradingDay " + tradingDay + " cannot be reopened; the current day is " + currentDay);
        }
        if (state.group.isSet(GroupTable.IS_DAY_OPEN)) {
            return 0;
        }
        if (state.group.isSet(GroupTable.HAS_MOVE_SINCE_CLOSE)) {
            throw new CommandRefusal(
                    "an account, strategy, permission or venue has joined or left the group since trading day "
                            + currentDay
                            + " closed, without that day's client order IDs and filled notional; open the next day");
        }
        requireNoDetach();
        // Allocation that a later day has freed must not be used a second time in this one.
        int peerDay = state.group.getInt(GroupTable.LATEST_PEER_DAY);
        if (peerDay > currentDay) {
            throw new CommandRefusal("another group has already opened trading day " + peerDay);
        }
        state.group.setFlag(GroupTable.IS_DAY_OPEN, true);
        return 1;
    }

    /** A day without trading does not displace the events of the day before it, and a correction frees its date. */
    private void recordEndOfDay(boolean isCorrection) {
        int endedDay = state.group.getTradingDay();
        boolean hasTraded = state.counters.hasRequestOrExecution();
        if (hasTraded) {
            state.group.set(GroupTable.PREVIOUS_TRADING_DAY, endedDay);
            IntStream.range(1, state.strategies.getRowLimit()).forEach(state.strategies::retainDailyState);
            services.events().getHistory().retainDay();
            // A lookup reads an order's own day and the current one, so it would miss this day's late executions.
            state.importableDays.listIds().stream()
                    .filter(tradingDay -> tradingDay != endedDay)
                    .forEach(state.importableDays::removeId);
        }
        if (endedDay != 0 && (hasTraded || isRestoring() || !(isCorrection || dates.canStayAvailable(endedDay)))) {
            state.usedDays.addId(endedDay);
        } else if (endedDay != 0) {
            long openingCount = state.dates.getValue(endedDay, DateTable.FORMER_OPENING_COUNT) + 1;
            state.dates.raiseValue(endedDay, DateTable.FORMER_OPENING_COUNT, openingCount);
            for (int strategyId = 1; strategyId < state.strategies.getRowLimit(); strategyId++) {
                long lastSequence = state.strategies.get(strategyId, StrategyTable.LAST_SEQUENCE);
                state.dates.raiseValue(endedDay, DateTable.FORMER_LAST_SEQUENCE, lastSequence);
            }
        }
        if (hasTraded || state.group.mayLackRequestsOfDay()) {
            state.nonTradingDays.listIds().forEach(state.nonTradingDays::removeId);
        } else {
            state.nonTradingDays.addId(endedDay);
        }

        state.group.setFlag(GroupTable.HAS_MOVE_SINCE_CLOSE, false);
        state.group.set(GroupTable.LATEST_PEER_DAY, 0);
    }

    /** Applies what an earlier opening of {@code tradingDay}, in this history or a lost one, has left. */
    private void continueDate(int tradingDay) {
        if (state.dates.getValue(tradingDay, DateTable.FORMER_LAST_SEQUENCE) != 0) {
            // An instance of the earlier opening must not pass for one that has logged on in this one.
            for (int strategyId = 1; strategyId < state.strategies.getRowLimit(); strategyId++) {
                state.strategies.set(strategyId, StrategyTable.INSTANCE_ID, 0);
            }
        }
        if (isRestoring()) {
            state.group.raiseLastRestoredDay(tradingDay);
            state.dates.raiseValue(
                    tradingDay, DateTable.LOST_GENERATION, state.group.get(GroupTable.JOURNAL_GENERATION));
            state.importableDays.addId(tradingDay);
        }
    }

    private boolean isRestoring() {
        return state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED);
    }

    private void carryExposureOver() {
        state.recoveredFills.resetDailyAmounts();
        for (int accountId = 0; accountId < state.accounts.size(); accountId++) {
            state.accounts.set(accountId, AccountTable.FILLED_NOTIONAL, 0);
        }
        for (int symbolId = 0; symbolId < state.symbols.size(); symbolId++) {
            state.symbols.set(symbolId, SymbolTable.BUST_FACTOR, state.symbols.get(symbolId, SymbolTable.FACTOR));
        }
        new PositionCutoffs(services).endDay();
        state.positions.carryPositionsOver(state.limits.getActiveOverrides());
        // Prepared rows and the sweep's cursor may refer to the positions that were just deleted.
        state.review.set(ReviewTable.LAST_SWEPT_POSITION, 0);
        staging.discardRows();
    }

    private void requireNoDetach() {
        int sessionId = state.sessions.findDetachingId();
        if (sessionId != 0) {
            throw CommandRefusal.ofTemporary(state.sessions.describeSession(sessionId) + " is still being detached");
        }
    }

    /** A restore repeats an opening whose close it has lost. */
    private void requireDayClosed() {
        requireNoDetach();
        int currentDay = state.group.getTradingDay();
        if (state.group.isSet(GroupTable.IS_DAY_OPEN) && !isRestoring()) {
            throw new CommandRefusal("trading day " + currentDay + " is still open; close it first");
        }
        state.sessions
                .streamIds()
                .filter(sessionId -> state.sessions.isSet(sessionId, SessionTable.UNANSWERED_COUNT)
                        && !restoredSessions.isReplaying(sessionId))
                .findFirst()
                .ifPresent(sessionId -> {
                    String detail = state.sessions.describeSession(sessionId)
                            + " has not confirmed the end of trading day " + currentDay;
                    // A detached OUCH session that logs in again has requests of its own, for one round trip.
                    throw state.sessions.isSet(sessionId, SessionTable.IS_DETACHED)
                            ? CommandRefusal.ofTemporary(detail)
                            : new CommandRefusal(detail);
                });
    }
}
