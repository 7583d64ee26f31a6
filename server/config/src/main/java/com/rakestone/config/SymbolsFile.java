package com.rakestone.config;

import com.rakestone.config.csv.CsvColumns;
import com.rakestone.config.csv.CsvReader;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.reference.Valuation;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads and writes symbols.csv. */
public final class SymbolsFile {
    private static final String BAND_COLUMN = "price_band_percent";
    private static final CsvColumns BASIC_COLUMNS = CsvColumns.of("symbol", "reference_price", "tick_size", "lot_size")
            .withOptional(BAND_COLUMN, "multiplier", "currency", "exchange_rate");
    private static final CsvColumns COLUMNS = new CsvColumns(
            BASIC_COLUMNS.required(),
            Stream.concat(BASIC_COLUMNS.optional().stream(), SymbolTermColumns.NAMES.stream())
                    .toList(),
            false);

    private static final int BASIS_POINTS_PER_PERCENT = 100;
    private static final int MAX_BAND_PERCENT = 100_000;

    /** A symbol, and the optional columns for which it has the default because its row has no value. */
    public record Row(SymbolDefinition symbol, List<String> emptyColumns) {
        /** Returns a definition that states each part for which the row has a cell. Only such a definition can end that part. */
        public SymbolDefinition toExplicitDefinition() {
            SymbolDefinition definition = emptyColumns.containsAll(List.of("multiplier", "currency"))
                    ? symbol
                    : symbol.withExplicitValuation();
            return emptyColumns.containsAll(SymbolTermColumns.NAMES) ? definition : definition.withExplicitTerms();
        }

        /** Describes an empty cell whose default would replace another value in force. */
        public Optional<String> findImplicitReset(int basisPoints, Valuation valuation, SymbolTerms terms) {
            Map<String, String> customValues = SymbolTermColumns.listCustomValues(terms);
            if (basisPoints != SymbolDefinition.DEFAULT_PRICE_BAND_BASIS_POINTS) {
                customValues.put(BAND_COLUMN, Prices.format(basisPoints * Prices.SCALE / BASIS_POINTS_PER_PERCENT));
            }
            if (valuation.multiplier() != Prices.SCALE) {
                customValues.put("multiplier", Prices.format(valuation.multiplier()));
            }
            if (!valuation.currency().isEmpty()) {
                customValues.put("currency", valuation.currency() + " with exchange_rate " + valuation.formatRate());
            }
            return emptyColumns.stream()
                    .filter(customValues::containsKey)
                    .findFirst()
                    .map(column -> "the file has no " + column + " for symbol '" + symbol.symbol()
                            + "', for which it is " + customValues.get(column)
                            + "; write that value to keep it, or another one to replace it"
                            + (column.equals("currency") ? "; an exchange_rate of 1 alone removes it" : ""));
        }
    }

    private SymbolsFile() {}

    public static List<SymbolDefinition> read(Path file) {
        return readRows(file).stream().map(Row::symbol).toList();
    }

    public static List<Row> readRows(Path file) {
        Map<String, Row> symbols = new LinkedHashMap<>();
        Map<String, Long> ratesByCurrency = new HashMap<>();
        Map<Integer, List<String>> emptyColumnsByMask = new HashMap<>();
        try (CsvReader reader = CsvReader.open(file, COLUMNS)) {
            while (reader.readRow()) {
                SymbolDefinition symbol = readSymbol(reader, ratesByCurrency);
                Row row = new Row(
                        symbol, emptyColumnsByMask.computeIfAbsent(findEmptyColumns(reader), SymbolsFile::listColumns));
                if (symbols.put(symbol.symbol(), row) != null) {
                    throw reader.createError("symbol", "appears twice");
                }
            }
        }
        return List.copyOf(symbols.values());
    }

    /** A file without terms omits their columns, so that release 0.4.0 can read it. */
    public static void write(Path file, List<SymbolDefinition> symbols) {
        boolean hasTerms = symbols.stream().anyMatch(symbol -> symbol.terms().isPresent());
        try (CsvWriter writer = CsvWriter.create(file, hasTerms ? COLUMNS : BASIC_COLUMNS)) {
            for (SymbolDefinition symbol : symbols) {
                writer.addText(symbol.symbol())
                        .addPrice(symbol.referencePrice(), symbol.getScale())
                        .addPrice(symbol.tickSize(), symbol.getScale())
                        .addQuantity(symbol.lotSize(), symbol.getScale())
                        .addPrice(symbol.priceBandBasisPoints() * Prices.SCALE / BASIS_POINTS_PER_PERCENT);
                Valuation valuation = symbol.valuation().orElse(Valuation.IDENTITY);
                writer.addPrice(valuation.multiplier());
                if (valuation.currency().isEmpty()) {
                    writer.addEmpty().addEmpty();
                } else {
                    writer.addText(valuation.currency()).addText(valuation.formatRate());
                }
                if (hasTerms) {
                    SymbolTermColumns.writeTerms(writer, symbol.getTerms());
                }
                writer.endRow();
            }
        }
        DurableFiles.syncFile(file);
    }

    private static SymbolDefinition readSymbol(CsvReader reader, Map<String, Long> ratesByCurrency) {
        String name = reader.getRowName("symbol");
        SymbolTerms terms = SymbolTermColumns.readTerms(reader);
        Scale scale = terms.scale();
        long price = SymbolTermColumns.readPrice(reader, "reference_price", scale);
        if (price < 1 && !terms.allowsNegativePrices()) {
            throw reader.createError(
                    "reference_price",
                    "must be at least " + scale.formatPrice(1) + ", unless " + SymbolTermColumns.ALLOW_NEGATIVE_PRICES
                            + " is true");
        }
        long tickSize = SymbolTermColumns.readPrice(reader, "tick_size", scale);
        if (tickSize < 1) {
            throw reader.createError("tick_size", "must be at least " + scale.formatPrice(1));
        }
        long lotSize = SymbolTermColumns.readQuantity(reader, "lot_size", scale);
        if (lotSize < 1 || lotSize > scale.fromWholeQuantity(Integer.MAX_VALUE)) {
            throw reader.createError(
                    "lot_size",
                    lotSize < 1
                            ? "must be at least " + scale.formatQuantity(1)
                            : "must be at most " + Integer.MAX_VALUE);
        }
        return new SymbolDefinition(name, price, tickSize, lotSize, readPriceBand(reader))
                .withValuation(readValuation(reader, scale, ratesByCurrency))
                .withTerms(terms);
    }

    /** Returns a bit for each optional column. A rate without a currency can only be 1, and states that the symbol has none. */
    private static int findEmptyColumns(CsvReader reader) {
        int mask = 0;
        for (int index = 0; index < COLUMNS.optional().size(); index++) {
            String column = COLUMNS.optional().get(index);
            mask |= reader.isEmpty(column) && (!column.equals("currency") || reader.isEmpty("exchange_rate"))
                    ? 1 << index
                    : 0;
        }
        return mask;
    }

    private static List<String> listColumns(int mask) {
        return BitSet.valueOf(new long[] {mask}).stream()
                .mapToObj(COLUMNS.optional()::get)
                .toList();
    }

    private static Valuation readValuation(CsvReader reader, Scale scale, Map<String, Long> ratesByCurrency) {
        long multiplier = reader.isEmpty("multiplier") ? Prices.SCALE : reader.getPrice("multiplier", 1);
        String currency =
                reader.isEmpty("currency") ? "" : reader.getText("currency").toUpperCase(Locale.ROOT);
        if (!currency.isEmpty() && !Valuation.isValidCurrency(currency)) {
            throw reader.createError("currency", "must have 3 to " + Valuation.MAX_CURRENCY_LENGTH + " letters");
        }
        if (!currency.isEmpty() && reader.isEmpty("exchange_rate")) {
            throw reader.createError("currency", "needs an exchange_rate, which is 1 for the currency of the limits");
        }
        long rate = reader.isEmpty("exchange_rate")
                ? Valuation.UNIT
                : reader.getScaled("exchange_rate", Valuation.RATE_DECIMAL_PLACES);
        Valuation valuation = new Valuation(multiplier, currency, rate);
        valuation.findProblem(scale).ifPresent(problem -> {
            throw reader.createError(
                    reader.isEmpty("exchange_rate") ? "multiplier" : "exchange_rate", "is invalid: " + problem);
        });
        if (ratesByCurrency.computeIfAbsent(currency, key -> rate) != rate) {
            throw reader.createError("exchange_rate", "differs from that of an earlier row with currency " + currency);
        }
        return valuation;
    }

    private static int readPriceBand(CsvReader reader) {
        if (reader.isEmpty(BAND_COLUMN)) {
            return SymbolDefinition.DEFAULT_PRICE_BAND_BASIS_POINTS;
        }
        long basisPoints = reader.getBasisPoints(BAND_COLUMN);
        if (basisPoints < 0 || basisPoints > MAX_BAND_PERCENT * BASIS_POINTS_PER_PERCENT) {
            throw reader.createError(BAND_COLUMN, "must be from 0 to " + MAX_BAND_PERCENT);
        }
        return (int) basisPoints;
    }
}
