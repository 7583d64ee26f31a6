package com.rakestone.engine.admin;

import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.RestoreStatus;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.TradingDays;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;

/** Refuses a date for the next trading day that is invalid, was used before or is probably mistyped. */
final class DateValidator {
    /** Longer than a market holiday, and shorter than the error of a mistyped month. */
    private static final int MAX_DAYS_AHEAD = 14;

    private static final String CONFIRMATION_HINT = "; add --confirm-date if it is correct";

    private final GroupTable group;
    private final State state;
    private final EntryContext context;

    DateValidator(State state, EntryContext context) {
        this.state = state;
        group = state.group;
        this.context = context;
    }

    void validateDate(int tradingDay, boolean isConfirmed) {
        LocalDate date = parseDate(tradingDay);
        int currentDay = group.getTradingDay();
        require(tradingDay != currentDay, tradingDay, "is the closed day; 'day reopen' continues it");
        require(
                !state.usedDays.containsId(tradingDay),
                tradingDay,
                "has ended, and its client order IDs would be reused");
        if (!isConfirmed && currentDay != 0) {
            requirePlausibleDate(date, TradingDays.toDate(currentDay));
        }
        // A skipped day cannot be opened afterwards, because an earlier date is a correction.
        state.sessions.streamIds().forEach(sessionId -> {
            int awaitedDay = RestoreStatus.findAwaitedDay(state, sessionId);
            require(
                    isConfirmed || awaitedDay == 0 || awaitedDay >= tradingDay,
                    tradingDay,
                    "would skip " + awaitedDay + ", of which the restore has reports" + CONFIRMATION_HINT);
        });
    }

    /** Returns whether {@code endedDay}, which had no request or execution in this journal, may be opened again. */
    boolean canStayAvailable(int endedDay) {
        return !group.mayLackRequestsOfDay() && endedDay >= TradingDays.fromDate(getToday());
    }

    boolean isToday(int tradingDay) {
        return tradingDay == TradingDays.fromDate(getToday());
    }

    /** Returns 0 unless today's date in UTC follows {@code tradingDay}. */
    int findTodayIfAfter(int tradingDay) {
        int today = TradingDays.fromDate(getToday());
        return today > tradingDay ? today : 0;
    }

    private LocalDate getToday() {
        return LocalDate.ofInstant(Instant.EPOCH.plusNanos(context.wallClockNs), ZoneOffset.UTC);
    }

    private void requirePlausibleDate(LocalDate date, LocalDate currentDate) {
        int tradingDay = TradingDays.fromDate(date);
        LocalDate today = getToday();
        String references = " both today (" + today + ") and the current trading day (" + currentDate + ")";
        LocalDate latestDate = (today.isAfter(currentDate) ? today : currentDate).plusDays(MAX_DAYS_AHEAD);
        require(
                !date.isAfter(latestDate),
                tradingDay,
                "is more than " + MAX_DAYS_AHEAD + " days after" + references + CONFIRMATION_HINT);
        if (date.isBefore(currentDate)) {
            // The local date can be one day behind the date in UTC.
            require(!date.isBefore(today.minusDays(1)), tradingDay, "is before" + references + CONFIRMATION_HINT);
            require(
                    tradingDay > group.getInt(GroupTable.LAST_UNRECORDED_DAY),
                    tradingDay,
                    "may have been traded before the upgrade to version 2" + CONFIRMATION_HINT);
        }
    }

    private static LocalDate parseDate(int tradingDay) {
        try {
            return TradingDays.toDate(tradingDay);
        } catch (DateTimeException cause) {
            throw new CommandRefusal("tradingDay " + tradingDay + " is not a date in the form YYYYMMDD");
        }
    }

    private static void require(boolean condition, int tradingDay, String problem) {
        if (!condition) {
            throw new CommandRefusal("tradingDay " + tradingDay + " " + problem);
        }
    }
}
