package com.rakestone.config.csv;

import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the numbers of one file as spreadsheets write them. A value such as {@code 1,234} or {@code 1.234} depends on the
 * decimal mark, so it is refused unless the rest of the file shows which one is in use.
 */
final class CsvNumbers {
    private static final int MAX_FAST_PATH_DIGITS = 19;
    private static final int MAX_SAMPLED_ROWS = 10_000;
    private static final Pattern AMBIGUOUS = Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}");
    private static final int GROUP_LENGTH = ".000".length();

    private final Path file;
    private final char separator;
    private @Nullable Set<DecimalMark> sampledMarks;

    CsvNumbers(Path file, char separator) {
        this.file = file;
        this.separator = separator;
    }

    /**
     * Returns {@code cell} multiplied by 10 to the power of {@code decimalPlaces}.
     *
     * @throws IllegalArgumentException with a message that completes the phrase "the value ..."
     */
    long parseScaled(String cell, int decimalPlaces, NumberUnit unit) {
        long value = parsePlain(cell, decimalPlaces, isPointDecimal(cell));
        if (value >= 0) {
            return value;
        }
        String text = unit.normalizeNumber(cell);
        try {
            return selectMark(text)
                    .parseDecimal(text)
                    .scaleByPowerOfTen(decimalPlaces)
                    .longValueExact();
        } catch (NumberFormatException | ArithmeticException cause) {
            throw new IllegalArgumentException(
                    decimalPlaces == 0
                            ? "is not a 64-bit integer"
                            : "is not a number in range with at most " + decimalPlaces + " decimal places",
                    cause);
        }
    }

    /** Semicolons and decimal commas indicate a locale in which a point before three digits may group thousands. */
    private boolean isPointDecimal(String cell) {
        return separator != ';'
                && !(cell.startsWith(".", cell.length() - GROUP_LENGTH)
                        && getSampledMarks().contains(DecimalMark.COMMA));
    }

    private DecimalMark selectMark(String text) {
        if (!AMBIGUOUS.matcher(text).matches()) {
            return DecimalMark.findMatching(text).stream()
                    .findFirst()
                    .orElseThrow(() -> new NumberFormatException(text));
        }
        if (getSampledMarks().size() != 1) {
            throw new IllegalArgumentException(
                    "is ambiguous; write " + text.replaceAll("[.,]", "") + " or " + text.replace(',', '.') + "0");
        }
        return getSampledMarks().iterator().next();
    }

    private Set<DecimalMark> getSampledMarks() {
        if (sampledMarks == null) {
            sampledMarks = sampleMarks();
        }
        return sampledMarks;
    }

    /** Returns the conventions of the cells that are numbers under only one of them. */
    private Set<DecimalMark> sampleMarks() {
        Set<DecimalMark> marks = EnumSet.noneOf(DecimalMark.class);
        RowParser.previewRows(
                file,
                separator,
                MAX_SAMPLED_ROWS,
                row -> row.getCells().stream()
                        .map(NumberUnit.CURRENCY::normalizeNumber)
                        .map(NumberUnit.PERCENT::normalizeNumber)
                        .map(DecimalMark::findMatching)
                        .filter(matching -> matching.size() == 1)
                        .forEach(marks::addAll));
        return marks;
    }

    /** The allocation-free path for large traces. The result is negative unless {@code text} is digits with an optional point. */
    private static long parsePlain(String text, int decimalPlaces, boolean allowsPoint) {
        int pointIndex = allowsPoint ? text.indexOf('.', 1) : -1;
        int missingPlaces = decimalPlaces - (pointIndex < 0 ? 0 : text.length() - 1 - pointIndex);
        if (missingPlaces < 0 || text.length() + missingPlaces > MAX_FAST_PATH_DIGITS) {
            return -1;
        }
        // Nineteen digits fit an unsigned long, so an overflow shows as a negative result.
        long value = 0;
        for (int index = 0; index < text.length() + missingPlaces; index++) {
            int digit = index < text.length() ? text.charAt(index) - '0' : 0;
            if (digit >= 0 && digit <= 9) {
                value = value * 10 + digit;
            } else if (index != pointIndex) {
                return -1;
            }
        }
        return value;
    }
}
