package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.rakestone.protocol.LittleEndian;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.concurrent.TimeUnit;

/** Formats and parses FIX's UTCTimestamp. It allocates only when the date changes. */
final class Timestamps {
    static final long UNPARSED = -1;

    private static final long MS_PER_DAY = TimeUnit.DAYS.toMillis(1);
    private static final int SECONDS_LENGTH = "YYYYMMDD-HH:MM:SS".length();
    private static final int DATE_LENGTH = "YYYYMMDD".length();

    /** Its nanoseconds since 1970 fit in a long. */
    private static final int MAX_YEAR = 2200;

    private final byte[] formattedTime = "19700101-00:00:00.000".getBytes(US_ASCII);
    private long formattedTimeMs;
    private long parsedDateBytes = LittleEndian.getLong(formattedTime, 0);
    private long parsedEpochDay;

    // The three words of the last timestamp with milliseconds, and its value.
    private long lastDate;
    private long lastMiddle;
    private long lastEnd;
    private long lastTimeNs = UNPARSED;

    /** The result has milliseconds, and is valid until the next call. */
    byte[] formatTime(long unixTimeMs) {
        if (unixTimeMs != formattedTimeMs) {
            if (unixTimeMs / MS_PER_DAY != formattedTimeMs / MS_PER_DAY) {
                String date = LocalDate.ofEpochDay(unixTimeMs / MS_PER_DAY).format(DateTimeFormatter.BASIC_ISO_DATE);
                System.arraycopy(date.getBytes(US_ASCII), 0, formattedTime, 0, DATE_LENGTH);
            }
            int timeOfDayMs = (int) (unixTimeMs % MS_PER_DAY);
            putDigits(formattedTime, 9, 2, timeOfDayMs / 3_600_000);
            putDigits(formattedTime, 12, 2, timeOfDayMs / 60_000 % 60);
            putDigits(formattedTime, 15, 2, timeOfDayMs / 1000 % 60);
            putDigits(formattedTime, 18, 3, timeOfDayMs % 1000);
            formattedTimeMs = unixTimeMs;
        }
        return formattedTime;
    }

    /** Returns nanoseconds since 1970, or {@link #UNPARSED} for an invalid or unusual value, such as a leap second. */
    long parseTimeNs(byte[] bytes, int offset, int length) {
        if (length != formattedTime.length) {
            return parseFields(bytes, offset, length);
        }
        // Most timestamps are in the same millisecond as the previous one.
        long date = LittleEndian.getLong(bytes, offset);
        long middle = LittleEndian.getLong(bytes, offset + Long.BYTES);
        long end = LittleEndian.getLong(bytes, offset + length - Long.BYTES);
        if (((date ^ lastDate) | (middle ^ lastMiddle) | (end ^ lastEnd)) != 0) {
            lastTimeNs = parseFields(bytes, offset, length);
            lastDate = date;
            lastMiddle = middle;
            lastEnd = end;
        }
        return lastTimeNs;
    }

    private long parseFields(byte[] bytes, int offset, int length) {
        int nanoseconds = switch (length - SECONDS_LENGTH) {
            case 0 -> 0;
            case 4 -> parseFraction(bytes, offset, 3) * 1_000_000;
            case 7 -> parseFraction(bytes, offset, 6) * 1000;
            case 10 -> parseFraction(bytes, offset, 9);
            default -> -1;
        };
        if (nanoseconds < 0 || bytes[offset + 8] != '-' || bytes[offset + 11] != ':' || bytes[offset + 14] != ':') {
            return UNPARSED;
        }
        int hour = parseDigits(bytes, offset + 9, 2);
        int minute = parseDigits(bytes, offset + 12, 2);
        int second = parseDigits(bytes, offset + 15, 2);
        if ((hour | minute | second) < 0 || hour > 23 || minute > 59 || second > 59 || !tryParseDate(bytes, offset)) {
            return UNPARSED;
        }
        return (((parsedEpochDay * 24 + hour) * 60 + minute) * 60 + second) * 1_000_000_000 + nanoseconds;
    }

    /** Returns -1 if a byte is not a digit. {@code digitCount} is at most 9. */
    static int parseDigits(byte[] bytes, int offset, int digitCount) {
        int value = 0;
        int invalidBits = 0;
        for (int index = 0; index < digitCount; index++) {
            int digit = bytes[offset + index] - '0';
            invalidBits |= digit | (9 - digit);
            value = value * 10 + digit;
        }
        return invalidBits < 0 ? -1 : value;
    }

    /** Pads {@code value} with leading zeros. */
    static void putDigits(byte[] bytes, int offset, int digitCount, int value) {
        int remainder = value;
        for (int index = digitCount - 1; index >= 0; index--) {
            bytes[offset + index] = (byte) ('0' + remainder % 10);
            remainder /= 10;
        }
    }

    private static int parseFraction(byte[] bytes, int offset, int digitCount) {
        return bytes[offset + SECONDS_LENGTH] == '.' ? parseDigits(bytes, offset + SECONDS_LENGTH + 1, digitCount) : -1;
    }

    private boolean tryParseDate(byte[] bytes, int offset) {
        long dateBytes = LittleEndian.getLong(bytes, offset);
        if (dateBytes != parsedDateBytes) {
            try {
                LocalDate date = LocalDate.parse(
                        new String(bytes, offset, DATE_LENGTH, US_ASCII), DateTimeFormatter.BASIC_ISO_DATE);
                if (date.toEpochDay() < 0 || date.getYear() > MAX_YEAR) {
                    return false;
                }
                parsedEpochDay = date.toEpochDay();
                parsedDateBytes = dateBytes;
            } catch (DateTimeParseException invalid) {
                return false;
            }
        }
        return true;
    }
}
