package com.rakestone.legacy.v4.protocol;

import java.time.LocalDate;
import java.time.format.DateTimeFormatter;

/** Converts trading days, which are dates as integers in the form YYYYMMDD. */
public final class TradingDays {
    /** Selects every day where a filter takes a trading day. */
    public static final int ALL = 0;

    /** In a logon, selects the last day with a request or an execution before the current one. */
    public static final int PREVIOUS = -1;

    private TradingDays() {}

    public static int fromDate(LocalDate date) {
        return Integer.parseInt(date.format(DateTimeFormatter.BASIC_ISO_DATE));
    }

    /** Throws {@link java.time.DateTimeException} if {@code tradingDay} is not a date. */
    public static LocalDate toDate(int tradingDay) {
        return LocalDate.parse(Integer.toString(tradingDay), DateTimeFormatter.BASIC_ISO_DATE);
    }
}
