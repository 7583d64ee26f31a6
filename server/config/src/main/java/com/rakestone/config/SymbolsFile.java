package com.rakestone.config;

import com.rakestone.config.csv.CsvColumns;
import com.rakestone.config.csv.CsvReader;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.Valuation;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Reads and writes symbols.csv. */
public final class SymbolsFile {
    private static final String BAND_COLUMN = "price_band_percent";
    private static final CsvColumns COLUMNS = CsvColumns.of("symbol", "reference_price", "tick_size", "lot_size")
            .withOptional(BAND_COLUMN, "multiplier", "currency", "exchange_rate");
    private static final int BASIS_POINTS_PER_PERCENT = 100;

    /** A symbol, and the optional columns for which it has the default because its row has no value. */
    public record Row(SymbolDefinition symbol, List<String> emptyColumns) {
        /** Describes an empty cell whose default would replace another value in force. */
        public Optional<String> findImplicitReset(int basisPoints, Valuation valuation) {
            Map<String, String> customValues = new TreeMap<>();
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
        try (CsvReader reader = CsvReader.open(file, COLUMNS)) {
            while (reader.readRow()) {
                SymbolDefinition symbol = new SymbolDefinition(
                                reader.getRowName("symbol"),
                                reader.getPrice("reference_price", 1),
                                reader.getPrice("tick_size", 1),
                                reader.getLong("lot_size", 1, Integer.MAX_VALUE),
                                readPriceBand(reader))
                        .withValuation(readValuation(reader, ratesByCurrency));
                // A rate without a currency can only be 1, and states that the symbol has none.
                Row row = new Row(
                        symbol,
                        COLUMNS.optional().stream()
                                .filter(column -> reader.isEmpty(column)
                                        && (!column.equals("currency") || reader.isEmpty("exchange_rate")))
                                .toList());
                if (symbols.put(symbol.symbol(), row) != null) {
                    throw reader.createError("symbol", "appears twice");
                }
            }
        }
        return List.copyOf(symbols.values());
    }

    public static void write(Path file, List<SymbolDefinition> symbols) {
        try (CsvWriter writer = CsvWriter.create(file, COLUMNS)) {
            for (SymbolDefinition symbol : symbols) {
                writer.addText(symbol.symbol())
                        .addPrice(symbol.referencePrice())
                        .addPrice(symbol.tickSize())
                        .addLong(symbol.lotSize())
                        .addPrice(symbol.priceBandBasisPoints() * Prices.SCALE / BASIS_POINTS_PER_PERCENT);
                Valuation valuation = symbol.valuation().orElse(Valuation.IDENTITY);
                writer.addPrice(valuation.multiplier());
                if (valuation.currency().isEmpty()) {
                    writer.addEmpty().addEmpty();
                } else {
                    writer.addText(valuation.currency()).addText(valuation.formatRate());
                }
                writer.endRow();
            }
        }
        DurableFiles.syncFile(file);
    }

    private static Valuation readValuation(CsvReader reader, Map<String, Long> ratesByCurrency) {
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
        valuation.findProblem(Scale.DEFAULT).ifPresent(problem -> {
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
        if (basisPoints < 0 || basisPoints > 100 * BASIS_POINTS_PER_PERCENT) {
            throw reader.createError(BAND_COLUMN, "must be from 0 to 100");
        }
        return (int) basisPoints;
    }
}
