package com.rakestone.config;

import com.rakestone.config.csv.CsvReader;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.reference.TickRange;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The columns of symbols.csv that hold {@link SymbolTerms}. */
final class SymbolTermColumns {
    static final String PRICE_DECIMALS = "price_decimals";
    static final String QUANTITY_DECIMALS = "quantity_decimals";
    static final String ALLOW_NEGATIVE_PRICES = "allow_negative_prices";
    private static final String BAND_AMOUNT = "price_band_amount";
    private static final String TICK_TABLE = "tick_table";

    static final List<String> NAMES =
            List.of(PRICE_DECIMALS, QUANTITY_DECIMALS, ALLOW_NEGATIVE_PRICES, BAND_AMOUNT, TICK_TABLE);

    /** An empty cell does not remove a tick table. */
    private static final String NO_TICK_TABLE = "none";

    private static final Pattern RANGE_SEPARATOR = Pattern.compile("(?<!:) +(?!:)");
    private static final Pattern TICK_RANGE =
            Pattern.compile("(\\d{1,19}(?:\\.\\d{1,30})?) ?: ?(\\d{1,19}(?:\\.\\d{1,30})?)");

    private SymbolTermColumns() {}

    static SymbolTerms readTerms(CsvReader reader) {
        Scale scale = new Scale(
                readDecimals(reader, PRICE_DECIMALS, Prices.DECIMAL_PLACES, Scale.MAX_PRICE_DECIMALS),
                readDecimals(reader, QUANTITY_DECIMALS, 0, Scale.MAX_QUANTITY_DECIMALS));
        SymbolTerms terms = new SymbolTerms(
                Scale.ofCode(scale.getCode()),
                !reader.isEmpty(ALLOW_NEGATIVE_PRICES) && reader.getBoolean(ALLOW_NEGATIVE_PRICES),
                reader.isEmpty(BAND_AMOUNT) ? 0 : readPrice(reader, BAND_AMOUNT, scale),
                readTickTable(reader, scale));
        terms.findProblem().ifPresent(problem -> {
            throw reader.createError(
                    problem.startsWith(TICK_TABLE) ? TICK_TABLE : BAND_AMOUNT, "is invalid: " + problem);
        });
        return terms;
    }

    /** The error for a price with too many decimal places names the column that permits them. */
    static long readPrice(CsvReader reader, String column, Scale scale) {
        try {
            return reader.getPrice(column, scale);
        } catch (InvalidInputException error) {
            throw explainError(error, () -> reader.getExactPrice(column), PRICE_DECIMALS, scale.priceDecimals());
        }
    }

    /** As {@link #readPrice}. */
    static long readQuantity(CsvReader reader, String column, Scale scale) {
        try {
            return reader.getQuantity(column, scale);
        } catch (InvalidInputException error) {
            throw explainError(
                    error, () -> reader.getExactQuantity(column), QUANTITY_DECIMALS, scale.quantityDecimals());
        }
    }

    static void writeTerms(CsvWriter writer, SymbolTerms terms) {
        writer.addLong(terms.scale().priceDecimals())
                .addLong(terms.scale().quantityDecimals())
                .addText(Boolean.toString(terms.allowsNegativePrices()))
                .addPrice(terms.priceBandAmount(), terms.scale())
                .addText(terms.tickTable().isEmpty() ? NO_TICK_TABLE : terms.formatTickTable());
    }

    /** Returns the cells of {@code terms} that an empty one would change, by column. */
    static Map<String, String> listCustomValues(SymbolTerms terms) {
        Map<String, String> values = new HashMap<>();
        if (terms.scale().priceDecimals() != Prices.DECIMAL_PLACES) {
            values.put(PRICE_DECIMALS, Integer.toString(terms.scale().priceDecimals()));
        }
        if (terms.scale().quantityDecimals() != 0) {
            values.put(QUANTITY_DECIMALS, Integer.toString(terms.scale().quantityDecimals()));
        }
        if (terms.allowsNegativePrices()) {
            values.put(ALLOW_NEGATIVE_PRICES, "true");
        }
        if (terms.priceBandAmount() != 0) {
            values.put(BAND_AMOUNT, terms.scale().formatPrice(terms.priceBandAmount()));
        }
        if (!terms.tickTable().isEmpty()) {
            values.put(TICK_TABLE, "'" + terms.formatTickTable() + "' ('" + NO_TICK_TABLE + "' removes it)");
        }
        return values;
    }

    private static InvalidInputException explainError(
            InvalidInputException error, Supplier<BigDecimal> value, String decimalsColumn, int decimals) {
        try {
            return value.get().scale() > decimals
                    ? new InvalidInputException(error.getMessage() + ", because " + decimalsColumn + " is " + decimals)
                    : error;
        } catch (InvalidInputException notNumeric) {
            return error;
        }
    }

    private static int readDecimals(CsvReader reader, String column, int defaultCount, int maxCount) {
        return reader.isEmpty(column) ? defaultCount : (int) reader.getLong(column, 0, maxCount);
    }

    private static List<TickRange> readTickTable(CsvReader reader, Scale scale) {
        String text = reader.getText(TICK_TABLE);
        if (text.isEmpty() || text.equalsIgnoreCase(NO_TICK_TABLE)) {
            return List.of();
        }
        return RANGE_SEPARATOR
                .splitAsStream(text)
                .map(range -> parseRange(reader, range, scale))
                .toList();
    }

    private static TickRange parseRange(CsvReader reader, String text, Scale scale) {
        Matcher range = TICK_RANGE.matcher(text);
        if (!range.matches()) {
            throw reader.createError(
                    TICK_TABLE,
                    "must have ranges PRICE:TICK with decimal points, separated by spaces, as in '1:0.01 50:0.05'");
        }
        try {
            return new TickRange(scale.parsePrice(range.group(1)), scale.parsePrice(range.group(2)));
        } catch (IllegalArgumentException cause) {
            throw reader.createError(TICK_TABLE, "is invalid: " + cause.getMessage());
        }
    }
}
