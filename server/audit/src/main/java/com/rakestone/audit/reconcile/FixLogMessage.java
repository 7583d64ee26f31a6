package com.rakestone.audit.reconcile;

import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.Prices;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** One message in a log, with the first value of each tag. */
record FixLogMessage(Path file, long lineNumber, Map<String, String> fields) {
    private static final Pattern DECIMAL = Pattern.compile("-?(\\d{1,40}(\\.\\d{0,40})?|\\.\\d{1,40})");

    private static final DateTimeFormatter TIMESTAMP = new DateTimeFormatterBuilder()
            .appendPattern("uuuuMMdd-HH:mm:ss")
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .toFormatter(Locale.ROOT);

    /** Returns an empty string for an absent tag. */
    String getText(int tag) {
        return fields.getOrDefault(Integer.toString(tag), "");
    }

    String getRequiredText(int tag) {
        if (getText(tag).isEmpty()) {
            throw new InvalidInputException(file, lineNumber, "tag " + tag + " is missing");
        }
        return getText(tag);
    }

    long getQuantity(int tag) {
        String problem = "is not a positive integer";
        long quantity = getNumber(tag, 0, RoundingMode.UNNECESSARY, problem);
        if (quantity <= 0) {
            throw createError(tag, problem);
        }
        return quantity;
    }

    /** Rounds as the gateway does when it books a fill. */
    long getPrice(int tag) {
        return getNumber(tag, Prices.DECIMAL_PLACES, RoundingMode.HALF_UP, "is not a decimal");
    }

    /** Returns 0 for a value that is no UTCTimestamp, as the gateway does. */
    long findTimeNs(int tag) {
        try {
            return getText(tag).isEmpty()
                    ? 0
                    : ChronoUnit.NANOS.between(
                            Instant.EPOCH,
                            LocalDateTime.parse(getText(tag), TIMESTAMP).toInstant(ZoneOffset.UTC));
        } catch (DateTimeException | ArithmeticException invalid) {
            return 0;
        }
    }

    boolean hasCount(int tag, long count) {
        return DECIMAL.matcher(getText(tag)).matches()
                && new BigDecimal(getText(tag)).compareTo(BigDecimal.valueOf(count)) == 0;
    }

    String describeLocation() {
        return file.getFileName() + " line " + lineNumber;
    }

    InvalidInputException createError(int tag, String problem) {
        return new InvalidInputException(file, lineNumber, "tag " + tag + " '" + getText(tag) + "' " + problem);
    }

    private long getNumber(int tag, int decimalPlaces, RoundingMode rounding, String problem) {
        if (!DECIMAL.matcher(getRequiredText(tag)).matches()) {
            throw createError(tag, problem);
        }
        try {
            return new BigDecimal(getText(tag))
                    .scaleByPowerOfTen(decimalPlaces)
                    .setScale(0, rounding)
                    .longValueExact();
        } catch (ArithmeticException invalid) {
            throw createError(tag, problem);
        }
    }
}
