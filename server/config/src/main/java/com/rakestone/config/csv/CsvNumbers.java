package com.rakestone.config.csv;

import com.rakestone.protocol.Prices;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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
    private final CsvHeader header;
    private final IntPredicate isNumberColumn;
    private @Nullable Set<DecimalMark> sampledMarks;

    CsvNumbers(Path file, CsvHeader header, IntPredicate isNumberColumn) {
        this.file = file;
        this.header = header;
        this.isNumberColumn = isNumberColumn;
    }

    /** Returns the conventions under which {@code cell} is a number, with or without a unit. */
    static List<DecimalMark> findMarks(String cell) {
        return DecimalMark.findMatching(NumberUnit.PERCENT.normalizeNumber(NumberUnit.CURRENCY.normalizeNumber(cell)));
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

    /** As {@link #parseScaled}, for a number with any decimal places. The result has no trailing zeros. */
    BigDecimal parseDecimal(String cell, NumberUnit unit) {
        long value = parsePlain(cell, Prices.DECIMAL_PLACES, isPointDecimal(cell));
        if (value >= 0) {
            return Prices.toDecimal(value).stripTrailingZeros();
        }
        String text = unit.normalizeNumber(cell);
        try {
            return selectMark(text).parseDecimal(text).stripTrailingZeros();
        } catch (NumberFormatException cause) {
            throw new IllegalArgumentException("is not a number", cause);
        }
    }

    /** A point before three digits may group thousands, except in a comma-separated file without decimal commas. */
    private boolean isPointDecimal(String cell) {
        return header.separator() != ';'
                && (!cell.startsWith(".", cell.length() - GROUP_LENGTH)
                        || (header.separator() == ',' && !getSampledMarks().contains(DecimalMark.COMMA)));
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

    /** Returns the conventions of the data cells that are numbers under only one of them. */
    private Set<DecimalMark> sampleMarks() {
        Set<DecimalMark> marks = EnumSet.noneOf(DecimalMark.class);
        RowParser.previewRows(
                file,
                header.separator(),
                MAX_SAMPLED_ROWS,
                row -> IntStream.range(0, row.getCells().size())
                        .filter(index -> row.getLineNumber() > header.lineNumber() && isNumberColumn.test(index))
                        .mapToObj(index -> findMarks(row.getCells().get(index)))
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
