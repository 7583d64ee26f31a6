package com.rakestone.audit.reconcile;

import com.rakestone.config.InvalidInputException;
import java.math.BigDecimal;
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

    BigDecimal getQuantity(int tag) {
        String problem = "is not a positive number";
        BigDecimal quantity = getNumber(tag, problem);
        if (quantity.signum() <= 0) {
            throw createError(tag, problem);
        }
        return quantity;
    }

    BigDecimal getPrice(int tag) {
        return getNumber(tag, "is not a decimal");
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

    boolean hasNumber(int tag, BigDecimal number) {
        return DECIMAL.matcher(getText(tag)).matches() && new BigDecimal(getText(tag)).compareTo(number) == 0;
    }

    String describeLocation() {
        return file.getFileName() + " line " + lineNumber;
    }

    InvalidInputException createError(int tag, String problem) {
        return new InvalidInputException(file, lineNumber, "tag " + tag + " '" + getText(tag) + "' " + problem);
    }

    /** Strips trailing zeros, so that equal numbers are equal objects. */
    private BigDecimal getNumber(int tag, String problem) {
        if (!DECIMAL.matcher(getRequiredText(tag)).matches()) {
            throw createError(tag, problem);
        }
        return new BigDecimal(getText(tag)).stripTrailingZeros();
    }
}
