package com.rakestone.fix;

import com.rakestone.protocol.AsciiWords;
import com.rakestone.protocol.TextView;
import com.rakestone.protocol.TradingDays;
import java.time.DateTimeException;
import java.util.concurrent.TimeUnit;

/** Parses a UTCTimestamp with up to nanoseconds. */
public final class TimestampParser {
    private static final int TIME_INDEX = "YYYYMMDD-".length();
    private static final int SECONDS_LENGTH = "YYYYMMDD-HH:MM:SS".length();
    private static final int FRACTION_INDEX = SECONDS_LENGTH + 1;

    /** The digits of "HH:MM:SS". */
    private static final long TIME_DIGIT_MASK = 0xFFFF_00FF_FF00_FFFFL;

    /** Unix time in nanoseconds overflows in the next year. */
    private static final int MAX_DATE = 2261_12_31;

    private long cachedDateText = AsciiWords.packText("19700101", 0);
    private long cachedEpochDay;

    /** Returns the Unix time, or 0 if {@code text} is empty or invalid: a report is booked without its time. */
    public long parseTimeNs(TextView text) {
        if (text.length() < SECONDS_LENGTH || (text.length() > FRACTION_INDEX && text.charAt(SECONDS_LENGTH) != '.')) {
            return 0;
        }
        long time = padWithZeros(text.getWord(TIME_INDEX), TIME_DIGIT_MASK);
        long nanosecond = text.length() > FRACTION_INDEX ? parseFractionNs(text) : 0;
        if (AsciiWords.countDigits(time) < Long.BYTES || nanosecond < 0 || !trySelectDate(text.getWord(0))) {
            return 0;
        }
        // Each byte becomes the number of two digits that starts there.
        long digits = time - AsciiWords.ZERO_DIGITS;
        long pairs = 10 * digits + (digits >>> Byte.SIZE);
        long hour = pairs & 0xFF;
        long minute = (pairs >>> (3 * Byte.SIZE)) & 0xFF;
        long second = (pairs >>> (6 * Byte.SIZE)) & 0xFF;
        return TimeUnit.SECONDS.toNanos(((cachedEpochDay * 24 + hour) * 60 + minute) * 60 + second) + nanosecond;
    }

    /** Returns -1 unless the first nine characters of the fraction are digits. */
    private static long parseFractionNs(TextView text) {
        int length = text.length() - FRACTION_INDEX;
        long digits = padWithZeros(text.getWord(FRACTION_INDEX), AsciiWords.createMask(Math.min(Long.BYTES, length)));
        int lastDigit = length > Long.BYTES ? text.charAt(FRACTION_INDEX + Long.BYTES) - '0' : 0;
        return AsciiWords.countDigits(digits) < Long.BYTES || lastDigit < 0 || lastDigit > 9
                ? -1
                : 10L * AsciiWords.parseDigits(digits, Long.BYTES) + lastDigit;
    }

    private static long padWithZeros(long word, long keptMask) {
        return (word & keptMask) | (AsciiWords.ZERO_DIGITS & ~keptMask);
    }

    private boolean trySelectDate(long dateText) {
        if (dateText == cachedDateText) {
            return true;
        }
        int date = AsciiWords.parseDigits(dateText, Long.BYTES);
        if (AsciiWords.countDigits(dateText) < Long.BYTES || date > MAX_DATE) {
            return false;
        }
        try {
            cachedEpochDay = TradingDays.toDate(date).toEpochDay();
        } catch (DateTimeException invalidDate) {
            return false;
        }
        cachedDateText = dateText;
        return true;
    }
}
