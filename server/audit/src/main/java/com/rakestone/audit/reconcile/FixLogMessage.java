package com.rakestone.audit.reconcile;

import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.Prices;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One message in a log, with the first value of each tag. Logs change the separator, so checksums are not verified. */
record FixLogMessage(Path file, long lineNumber, Map<String, String> fields) {
    private static final Pattern START = Pattern.compile("8=FIX\\.4\\.\\d(\u0001|\\||\\^A)");

    /** Returns the messages in {@code line}. Other text, such as a timestamp, is ignored. */
    static List<FixLogMessage> parseLine(Path file, long lineNumber, String line) {
        List<FixLogMessage> messages = new ArrayList<>();
        Matcher start = START.matcher(line);
        int offset = 0;
        while (start.find(offset)) {
            String separator = start.group(1);
            int endOffset = line.indexOf(separator + "10=", start.start());
            if (endOffset < 0
                    || START.matcher(line)
                            .region(start.end(), Math.max(start.end(), endOffset))
                            .find()) {
                throw new InvalidInputException(file, lineNumber, "the message is incomplete: tag 10 is missing");
            }
            Map<String, String> fields = new HashMap<>();
            for (String field : line.substring(start.start(), endOffset).split(Pattern.quote(separator), -1)) {
                int index = field.indexOf('=');
                // A piece without a tag is the rest of a text that contains the separator.
                if (index > 0) {
                    fields.putIfAbsent(field.substring(0, index), field.substring(index + 1));
                }
            }
            messages.add(new FixLogMessage(file, lineNumber, fields));
            offset = endOffset;
        }
        return messages;
    }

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
        return getPositiveNumber(tag, 0, "is not a positive integer");
    }

    long getPrice(int tag) {
        return getPositiveNumber(tag, Prices.DECIMAL_PLACES, "is not a positive decimal with at most 4 decimal places");
    }

    String describeLocation() {
        return file.getFileName() + " line " + lineNumber;
    }

    InvalidInputException createError(int tag, String problem) {
        return new InvalidInputException(file, lineNumber, "tag " + tag + " '" + getText(tag) + "' " + problem);
    }

    private long getPositiveNumber(int tag, int decimalPlaces, String problem) {
        long value;
        try {
            value = new BigDecimal(getRequiredText(tag))
                    .scaleByPowerOfTen(decimalPlaces)
                    .longValueExact();
        } catch (NumberFormatException | ArithmeticException invalid) {
            throw createError(tag, problem);
        }
        if (value <= 0) {
            throw createError(tag, problem);
        }
        return value;
    }
}
