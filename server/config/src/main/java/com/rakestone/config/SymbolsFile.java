package com.rakestone.config;

import com.rakestone.config.csv.CsvColumns;
import com.rakestone.config.csv.CsvReader;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.Valuation;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Reads and writes symbols.csv. */
public final class SymbolsFile {
    private static final String BAND_COLUMN = "price_band_percent";
    private static final CsvColumns COLUMNS = CsvColumns.of("symbol", "reference_price", "tick_size", "lot_size")
            .withOptional(BAND_COLUMN, "multiplier", "currency", "exchange_rate");
    private static final int BASIS_POINTS_PER_PERCENT = 100;

    private SymbolsFile() {}

    public static List<SymbolDefinition> read(Path file) {
        Map<String, SymbolDefinition> symbols = new LinkedHashMap<>();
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
                if (symbols.put(symbol.symbol(), symbol) != null) {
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
        valuation.findProblem().ifPresent(problem -> {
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
