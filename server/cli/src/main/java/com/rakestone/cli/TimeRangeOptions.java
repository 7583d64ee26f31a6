package com.rakestone.cli;

import com.rakestone.config.InvalidInputException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a range of the primary's wall-clock time. */
public final class TimeRangeOptions {
    @Option(names = "--from", paramLabel = "TIME", description = "Omit what is earlier, such as 2027-01-08T14:30:00Z.")
    @Nullable
    Instant from;

    @Option(names = "--to", paramLabel = "TIME", description = "Omit this time and what is later.")
    @Nullable
    Instant to;

    /** Returns the first Unix time of the range. */
    public long getFromNs() {
        if (from != null && to != null && !from.isBefore(to)) {
            throw new InvalidInputException("--from " + from + " must be before --to " + to);
        }
        return from == null ? Long.MIN_VALUE : toUnixNs(from);
    }

    /** Returns the first Unix time after the range. */
    public long getToNs() {
        return to == null ? Long.MAX_VALUE : toUnixNs(to);
    }

    /** The conversion saturates. */
    private static long toUnixNs(Instant time) {
        return TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, time));
    }
}
