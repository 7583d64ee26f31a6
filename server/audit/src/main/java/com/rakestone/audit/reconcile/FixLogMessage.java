package com.rakestone.audit.reconcile;

import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.Prices;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;

/** One message in a log, with the first value of each tag. */
record FixLogMessage(Path file, long lineNumber, Map<String, String> fields) {
    private static final Pattern DECIMAL = Pattern.compile("-?(\\d{1,40}(\\.\\d{0,40})?|\\.\\d{1,40})");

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
