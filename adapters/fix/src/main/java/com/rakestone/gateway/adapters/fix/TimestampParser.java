package com.rakestone.gateway.adapters.fix;

import com.rakestone.protocol.TradingDays;
import java.time.DateTimeException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Parses a UTCTimestamp with up to nanoseconds. Philadelphia's parser refuses more than milliseconds. */
final class TimestampParser {
    private static final int SECONDS_LENGTH = "YYYYMMDD-HH:MM:SS".length();
    private static final int NANOSECOND_DIGIT_COUNT = 9;

    /** Unix time in nanoseconds overflows in the next year. */
    private static final int MAX_DATE = 2261_12_31;

    private int cachedDate = -1;
    private long cachedEpochDay;

    /** Returns the Unix time, or 0 if {@code text} is absent or invalid: a report is booked without its time. */
    long parseTimeNs(@Nullable CharSequence text) {
        if (text == null
                || text.length() < SECONDS_LENGTH
                || (text.length() > SECONDS_LENGTH + 1 && text.charAt(SECONDS_LENGTH) != '.')) {
            return 0;
        }
        int date = parseDigits(text, 0, 8);
        int hour = parseDigits(text, 9, 2);
        int minute = parseDigits(text, 12, 2);
        int second = parseDigits(text, 15, 2);
        int fractionLength = Math.min(NANOSECOND_DIGIT_COUNT, Math.max(0, text.length() - SECONDS_LENGTH - 1));
        long nanosecond = parseDigits(text, SECONDS_LENGTH + 1, fractionLength);
        if ((date | hour | minute | second | nanosecond) < 0 || date > MAX_DATE || !trySelectDate(date)) {
            return 0;
        }
        for (int place = fractionLength; place < NANOSECOND_DIGIT_COUNT; place++) {
            nanosecond *= 10;
        }
        return TimeUnit.SECONDS.toNanos(((cachedEpochDay * 24 + hour) * 60 + minute) * 60 + second) + nanosecond;
    }

    private boolean trySelectDate(int date) {
        if (date != cachedDate) {
            try {
                cachedEpochDay = TradingDays.toDate(date).toEpochDay();
            } catch (DateTimeException invalidDate) {
                return false;
            }
            cachedDate = date;
        }
        return true;
    }

    /** Returns -1 if a character is not a digit. */
    private static int parseDigits(CharSequence text, int startIndex, int digitCount) {
        int value = 0;
        for (int index = startIndex; index < startIndex + digitCount; index++) {
            int digit = text.charAt(index) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            value = 10 * value + digit;
        }
        return value;
    }
}
