package com.rakestone.fix;

import com.rakestone.protocol.AsciiWords;
import com.rakestone.protocol.LittleEndian;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.concurrent.TimeUnit;

/** A formatted UTCTimestamp, which the messages of one write share. */
public final class Timestamp {
    public static final int MILLISECOND_DIGIT_COUNT = 3;
    public static final int MICROSECOND_DIGIT_COUNT = 6;

    private static final long NANOSECONDS_PER_DAY = TimeUnit.DAYS.toNanos(1);
    private static final long NANOSECONDS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);
    private static final int FRACTION_INDEX = "YYYYMMDD-HH:MM:SS.".length();

    /** Turns the two zeros between the numbers of "HH0MM0SS" into colons. */
    private static final long COLON_BITS = AsciiWords.packText("00:00:00", 0);

    private final int length;
    private long timeNs = Long.MIN_VALUE;
    private long epochDay = Long.MIN_VALUE;

    // "YYYYMMDD", "-HH:MM:S" and "S.ffffff"
    private long dateWord;
    private long middleWord;
    private long lastWord;

    /** {@code fractionDigitCount} is from 1 to 6. Further digits are truncated. */
    public Timestamp(int fractionDigitCount) {
        length = FRACTION_INDEX + fractionDigitCount;
    }

    public void setTime(long unixTimeNs) {
        if (unixTimeNs != timeNs) {
            timeNs = unixTimeNs;
            formatTime();
        }
    }

    public long getTimeNs() {
        return timeNs;
    }

    @Override
    public String toString() {
        byte[] bytes = new byte[3 * Long.BYTES];
        return new String(bytes, 0, putText(bytes, 0), StandardCharsets.US_ASCII);
    }

    /** Writes three words, and returns the offset after the text. */
    public int putText(byte[] bytes, int offset) {
        LittleEndian.putLong(bytes, offset, dateWord);
        LittleEndian.putLong(bytes, offset + Long.BYTES, middleWord);
        LittleEndian.putLong(bytes, offset + 2 * Long.BYTES, lastWord);
        return offset + length;
    }

    private void formatTime() {
        long day = Math.floorDiv(timeNs, NANOSECONDS_PER_DAY);
        if (day != epochDay) {
            epochDay = day;
            LocalDate date = LocalDate.ofEpochDay(day);
            dateWord = AsciiWords.formatDigits(
                    date.getYear() * 10_000 + date.getMonthValue() * 100 + date.getDayOfMonth());
        }
        long timeOfDayNs = timeNs - day * NANOSECONDS_PER_DAY;
        int second = (int) (timeOfDayNs / NANOSECONDS_PER_SECOND);
        int microsecond = (int) (timeOfDayNs % NANOSECONDS_PER_SECOND) / 1000;
        long time =
                AsciiWords.formatDigits(second / 3600 * 1_000_000 + second / 60 % 60 * 1000 + second % 60) | COLON_BITS;
        middleWord = '-' | time << Byte.SIZE;
        lastWord = time >>> (7 * Byte.SIZE) | '.' << Byte.SIZE | (AsciiWords.formatDigits(microsecond) & ~0xFFFFL);
    }
}
