package com.rakestone.bench.report;

import java.text.NumberFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Rounds and formats the numbers of a report. */
final class NumberFormatter {
    private NumberFormatter() {}

    /** Rounds to three decimal places. */
    static double round(double value) {
        return Math.round(value * 1e3) / 1e3;
    }

    static double toMillis(long durationNs) {
        return round(durationNs / 1e6);
    }

    /** Formats with thousands separators, and with decimals only below 100. Null becomes a dash. */
    static String format(@Nullable Number value) {
        if (value == null) {
            return "-";
        }
        NumberFormat format = NumberFormat.getInstance(Locale.ROOT);
        format.setMaximumFractionDigits(value.doubleValue() < 100 ? 1 : 0);
        return format.format(value);
    }
}
