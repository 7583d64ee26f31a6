package com.rakestone.config.csv;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;

/** Parses the times in files and options. A time without an offset is an error, because its zone is unknown. */
public final class Timestamps {
    public static final String REQUIREMENT = "must be a time with its UTC offset, such as 2027-01-08T21:00:00Z";

    private Timestamps() {}

    /** Returns a positive Unix time, or throws {@link IllegalArgumentException}. */
    public static long parseTimeNs(String text) {
        try {
            long timeNs = ChronoUnit.NANOS.between(
                    Instant.EPOCH, OffsetDateTime.parse(text).toInstant());
            if (timeNs > 0) {
                return timeNs;
            }
        } catch (DateTimeException | ArithmeticException cause) {
            throw new IllegalArgumentException("'" + text + "' " + REQUIREMENT, cause);
        }
        throw new IllegalArgumentException("'" + text + "' " + REQUIREMENT);
    }
}
