package com.rakestone.engine.admin;

import com.rakestone.engine.order.Components;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.ReviewTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.strategy.LogonHandler;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.sbe.LogoutReason;
import java.time.DateTimeException;

/** Closes and opens trading days. */
final class DayCommands {

    private final Components components;
    private final State state;
    private final LogonHandler logons;
    private final Staging staging;

    DayCommands(Components components, LogonHandler logons, Staging staging) {
        this.staging = staging;
        this.components = components;
        this.logons = logons;
        state = components.state();
    }

    /** Returns the number of sessions that were told. */
    long closeDay() {
        if (!state.group.isSet(GroupTable.IS_DAY_OPEN)) {
            return 0;
        }
        state.group.setFlag(GroupTable.IS_DAY_OPEN, false);
        state.sessions.streamIds().forEach(sessionId -> {
            state.sessions.setFlag(sessionId, SessionTable.IS_CLOSING, true);
            state.requests.enqueueRequest(sessionId, RequestTable.END_OF_DAY, SlotTable.NO_ROW, 0);
        });
        return state.sessions.streamIds().count();
    }

    /** Returns 0 if {@code tradingDay} is already open. */
    long openDay(int tradingDay) {
        if (state.group.isSet(GroupTable.IS_DAY_OPEN) && tradingDay == state.group.getTradingDay()) {
            return 0;
        }
        validateDate(tradingDay);
        validateDayChange(tradingDay);
        if (state.review.isSet(ReviewTable.IS_PENDING)) {
            throw CommandRefusal.ofTemporary("the latest limits or opening positions are still being reviewed");
        }
        for (int strategyId = 1; strategyId < state.strategies.getRowLimit(); strategyId++) {
            logons.logOutStrategy(
                    strategyId, LogoutReason.WRONG_TRADING_DAY, "trading day " + tradingDay + " has opened");
            state.strategies.resetDailyState(strategyId);
        }
        for (int accountId = 0; accountId < state.accounts.size(); accountId++) {
            state.accounts.set(accountId, AccountTable.FILLED_NOTIONAL, 0);
        }
        state.positions.carryPositionsOver(state.limits.getActiveOverrides());
        // Prepared rows may refer to the positions that were just deleted.
        staging.discardRows();
        state.counters.resetCounters();
        state.group.set(GroupTable.TRADING_DAY, tradingDay);
        state.group.setFlag(GroupTable.IS_DAY_OPEN, true);
        components.exposure().reviewAllAccounts();
        components.events().getHistory().startDay(tradingDay);
        components.output().onReferenceDataChanged(state.copyReferenceData());
        return 1;
    }

    private void validateDayChange(int tradingDay) {
        int currentDay = state.group.getTradingDay();
        if (tradingDay <= currentDay) {
            throw new CommandRefusal("tradingDay " + tradingDay + " must be after " + currentDay);
        }
        if (state.group.isSet(GroupTable.IS_DAY_OPEN)) {
            throw new CommandRefusal("trading day " + currentDay + " is still open; close it first");
        }
        state.sessions
                .streamIds()
                .filter(sessionId -> state.sessions.isSet(sessionId, SessionTable.UNANSWERED_COUNT))
                .findFirst()
                .ifPresent(sessionId -> {
                    throw new CommandRefusal(state.sessions.describeSession(sessionId)
                            + " has not confirmed the end of trading day " + currentDay);
                });
    }

    private static void validateDate(int tradingDay) {
        try {
            TradingDays.toDate(tradingDay);
        } catch (DateTimeException cause) {
            throw new CommandRefusal("tradingDay " + tradingDay + " is not a date in the form YYYYMMDD");
        }
    }
}
