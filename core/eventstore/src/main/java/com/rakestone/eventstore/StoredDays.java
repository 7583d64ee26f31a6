package com.rakestone.eventstore;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The current trading day and at most one earlier day. The event stage changes them; any thread may find one. */
final class StoredDays {
    private final PageLog log;
    private final int pageLength;
    private volatile DayHistory currentDay;
    private volatile @Nullable DayHistory retainedDay;
    private long firstPageOfCurrentDay;

    StoredDays(PageLog log, int pageLength) {
        this.log = log;
        this.pageLength = pageLength;
        currentDay = new DayHistory(0, log, pageLength);
    }

    DayHistory getCurrentDay() {
        return currentDay;
    }

    @Nullable
    DayHistory getRetainedDay() {
        return retainedDay;
    }

    @Nullable
    DayHistory findDay(int tradingDay) {
        // A day is retained before it stops being current, so this order of reads cannot miss it.
        DayHistory day = currentDay;
        if (day.tradingDay != tradingDay) {
            day = retainedDay;
        }
        return day != null && day.tradingDay == tradingDay ? day : null;
    }

    /** {@link #startDay} must follow before the next append or capture. */
    void retainDay() {
        // Readers must be unable to reach a day before its files are retired.
        retainedDay = currentDay;
        log.releasePagesBefore(firstPageOfCurrentDay);
    }

    void startDay(int tradingDay) {
        currentDay = new DayHistory(tradingDay, log, pageLength);
        firstPageOfCurrentDay = log.getPageCount();
        if (retainedDay == null) {
            log.releasePagesBefore(firstPageOfCurrentDay);
        }
    }

    int getStateLength() {
        DayHistory retained = retainedDay;
        return currentDay.getStateLength() + Long.BYTES + 1 + (retained == null ? 0 : retained.getStateLength());
    }

    void captureState(ByteBuffer state) {
        DayHistory retained = retainedDay;
        currentDay.captureState(state);
        state.putLong(firstPageOfCurrentDay).put((byte) (retained == null ? 0 : 1));
        if (retained != null) {
            retained.captureState(state);
        }
    }

    /** Reads a state of version 2, which has only the current day. The log's state must have been restored. */
    void restoreCurrentDay(ByteBuffer state) {
        currentDay = DayHistory.restoreState(log, pageLength, state);
        firstPageOfCurrentDay = log.getFirstRetainedPage();
    }

    void restoreState(ByteBuffer state) {
        restoreCurrentDay(state);
        firstPageOfCurrentDay = state.getLong();
        retainedDay = state.get() == 0 ? null : DayHistory.restoreState(log, pageLength, state);
    }
}
