package com.rakestone.config.csv;

import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * A cursor over the rows of a CSV file of any size. It accepts files as spreadsheets save them: another separator,
 * column order or letter case, a byte-order mark, CRLF, empty rows and titles above the header. Every error is an
 * {@link InvalidInputException} that names the file, line, column and value.
 */
public final class CsvReader implements AutoCloseable {
    private static final Pattern TOTALS_LABEL = Pattern.compile("(?i)(grand |sub-?)?totals?:?");
    /** Also matches labels that can be real names, so it only explains the refusal of an invalid row. */
    private static final Pattern POSSIBLE_TOTALS_LABEL = Pattern.compile("(?i)\\b((sub)?totals?|sum|summe|gesamt)\\b");

    private static final Pattern SPLIT_NUMBER = Pattern.compile("[-+]?\\d{1,3},\\d{3}(\\.\\d+)?");

    private final Path file;
    private final CsvHeader header;
    private final Map<String, Integer> columnIndexes = new HashMap<>();
    private final BitSet nameColumnIndexes = new BitSet();
    private final CsvColumns columns;
    private final CsvNumbers numbers;
    private final RowParser rows;
    private @Nullable InvalidInputException errorIfLastRow;

    private CsvReader(Path file, CsvColumns columns) {
        this.file = file;
        this.columns = columns;
        header = CsvHeader.find(file, columns);
        for (String name : columns.getNames()) {
            columnIndexes.put(name, header.names().indexOf(name));
        }
        numbers = new CsvNumbers(file, header, this::mayHaveNumbers);
        rows = new RowParser(file, header.separator());
    }

    public static CsvReader open(Path file, CsvColumns columns) {
        return new CsvReader(file, columns);
    }

    /** Advances to the next data row, and returns false at the end of the file. */
    public boolean readRow() {
        try {
            while (rows.readRow()) {
                if (rows.getLineNumber() > header.lineNumber()) {
                    rejectUnnamedCells();
                    rejectShiftedCells();
                    errorIfLastRow = null;
                    return true;
                }
            }
            if (errorIfLastRow != null) {
                throw errorIfLastRow;
            }
            return false;
        } catch (JacksonException cause) {
            throw new InvalidInputException(file, getLineNumber(), "invalid CSV: " + cause.getOriginalMessage());
        }
    }

    public long getLineNumber() {
        return rows.getLineNumber();
    }

    /** Returns the trimmed cell, which is empty if the row or the file lacks {@code column}. */
    public String getText(String column) {
        int index = Objects.requireNonNull(columnIndexes.get(column), column);
        List<String> cells = rows.getCells();
        return index >= 0 && index < cells.size() ? FormulaEscaping.unescape(cells.get(index)) : "";
    }

    public boolean isEmpty(String column) {
        return getText(column).isEmpty();
    }

    /** Returns an account, symbol or venue name. */
    public String getName(String column) {
        String name = getText(column);
        if (!Names.isValid(name)) {
            throw createError(column, "must have 1 to " + Names.LENGTH + " printable ASCII characters");
        }
        nameColumnIndexes.set(header.names().indexOf(column));
        return name;
    }

    /** Returns the name that identifies the row. {@link #readRow} refuses a file whose last row is named "Total". */
    public String getRowName(String column) {
        String name = getName(column);
        if (TOTALS_LABEL.matcher(name).matches()) {
            errorIfLastRow = new InvalidInputException(
                    file,
                    getLineNumber(),
                    column + " '" + name
                            + "' in the last row looks like a totals row; delete the row, or move it up if the name is real");
        }
        return name;
    }

    public long getLong(String column) {
        return getScaled(column, 0);
    }

    /** Returns an integer from {@code min} to {@code max}, inclusive. */
    public long getLong(String column, long min, long max) {
        long value = getLong(column);
        if (value < min || value > max) {
            throw createError(column, value < min ? "must be at least " + min : "must be at most " + max);
        }
        return value;
    }

    /** Returns a price or a notional amount in units of 0.0001. */
    public long getPrice(String column) {
        return parseNumber(column, Prices.DECIMAL_PLACES, NumberUnit.CURRENCY);
    }

    /** Returns a price or a notional amount of at least {@code min}, both in units of 0.0001. */
    public long getPrice(String column, long min) {
        long price = getPrice(column);
        if (price < min) {
            throw createError(column, "must be at least " + Prices.format(min));
        }
        return price;
    }

    /** Returns a price in {@code scale}. */
    public long getPrice(String column, Scale scale) {
        return parseNumber(column, scale.priceDecimals(), NumberUnit.CURRENCY);
    }

    /** Returns a quantity in {@code scale}. */
    public long getQuantity(String column, Scale scale) {
        return getScaled(column, scale.quantityDecimals());
    }

    /** Returns a price with all its decimal places, for a caller that does not know its scale. */
    public BigDecimal getExactPrice(String column) {
        return parseExactNumber(column, NumberUnit.CURRENCY);
    }

    /** As {@link #getExactPrice}. */
    public BigDecimal getExactQuantity(String column) {
        return parseExactNumber(column, NumberUnit.NONE);
    }

    private BigDecimal parseExactNumber(String column, NumberUnit unit) {
        String text = getNumberText(column);
        try {
            return numbers.parseDecimal(text, unit);
        } catch (IllegalArgumentException cause) {
            throw createError(column, String.valueOf(cause.getMessage()));
        }
    }

    private String getNumberText(String column) {
        String text = getText(column);
        if (text.isEmpty()) {
            throw createError(column, "is empty; expected a number");
        }
        return text;
    }

    /** Returns a decimal multiplied by 10 to the power of {@code decimalPlaces}, without rounding. */
    public long getScaled(String column, int decimalPlaces) {
        return parseNumber(column, decimalPlaces, NumberUnit.NONE);
    }

    /** Returns a percentage, written with or without the percent sign, in units of 0.01 percent. */
    public long getBasisPoints(String column) {
        return parseNumber(column, 2, NumberUnit.PERCENT);
    }

    private long parseNumber(String column, int decimalPlaces, NumberUnit unit) {
        String text = getNumberText(column);
        try {
            return numbers.parseScaled(text, decimalPlaces, unit);
        } catch (IllegalArgumentException cause) {
            throw createError(column, String.valueOf(cause.getMessage()));
        }
    }

    public boolean getBoolean(String column) {
        return switch (getText(column).toLowerCase(Locale.ROOT)) {
            case "true", "yes", "1" -> true;
            case "false", "no", "0" -> false;
            default -> throw createError(column, "must be true or false");
        };
    }

    /** Returns the one of {@code constants} that the cell names, in any letter case. */
    public <E extends Enum<E>> E getEnum(String column, List<E> constants) {
        String text = getText(column);
        for (E constant : constants) {
            if (constant.name().equalsIgnoreCase(text)) {
                return constant;
            }
        }
        throw createError(column, "is not one of " + constants);
    }

    /** Returns an error for a cell of the current row. {@code problem} follows the value, as in "must be positive". */
    public InvalidInputException createError(String column, String problem) {
        String cause = rows.getCells().stream()
                .filter(POSSIBLE_TOTALS_LABEL.asPredicate())
                .findFirst()
                .map(label -> "'" + label + "' looks like a totals row; delete the row. As data, its ")
                .orElse("");
        return new InvalidInputException(
                file, getLineNumber(), cause + column + " '" + getText(column) + "' " + problem);
    }

    /** An unquoted separator inside a value shifts the following cells, which would otherwise be misread. */
    private void rejectUnnamedCells() {
        List<String> cells = rows.getCells();
        List<String> names = header.names();
        for (int index = 0; index < cells.size(); index++) {
            if ((index >= names.size() || names.get(index).isEmpty())
                    && !cells.get(index).isEmpty()) {
                throw new InvalidInputException(
                        file,
                        getLineNumber(),
                        "cell " + (index + 1) + " '" + cells.get(index) + "' has no column in the header");
            }
        }
    }

    /** An empty last cell hides such a shift: it becomes a surplus cell, or a column of notes takes a number's digits. */
    private void rejectShiftedCells() {
        List<String> cells = rows.getCells();
        List<String> names = header.names();
        if (cells.size() > names.size() && !columns.required().contains(names.get(names.size() - 1))) {
            throw new InvalidInputException(
                    file,
                    getLineNumber(),
                    "the row has " + cells.size() + " cells and the header " + names.size()
                            + "; quote any value that contains the separator, or delete the row's last separator");
        }
        for (int index = 1; index < Math.min(cells.size(), names.size()); index++) {
            if (header.separator() == ','
                    && !columnIndexes.containsKey(names.get(index))
                    && mayHaveNumbers(index - 1)
                    && header.isNotesColumn(index)
                    && SPLIT_NUMBER
                            .matcher(cells.get(index - 1) + ',' + cells.get(index))
                            .matches()) {
                throw new InvalidInputException(
                        file,
                        getLineNumber(),
                        names.get(index - 1) + " '" + cells.get(index - 1) + "' and " + names.get(index) + " '"
                                + cells.get(index) + "' look like one number; delete its comma, or reword the note");
            }
        }
    }

    private boolean mayHaveNumbers(int columnIndex) {
        return columnIndexes.containsValue(columnIndex) && !nameColumnIndexes.get(columnIndex);
    }

    @Override
    public void close() {
        rows.close();
    }
}
