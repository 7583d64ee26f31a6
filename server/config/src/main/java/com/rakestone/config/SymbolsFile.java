package com.rakestone.config;

import com.rakestone.config.csv.CsvColumns;
import com.rakestone.config.csv.CsvReader;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.SymbolDefinition;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads and writes symbols.csv. */
public final class SymbolsFile {
    private static final String BAND_COLUMN = "price_band_percent";
    private static final CsvColumns COLUMNS =
            CsvColumns.of("symbol", "reference_price", "tick_size", "lot_size").withOptional(BAND_COLUMN);
    private static final int BASIS_POINTS_PER_PERCENT = 100;

    private SymbolsFile() {}

    public static List<SymbolDefinition> read(Path file) {
        Map<String, SymbolDefinition> symbols = new LinkedHashMap<>();
        try (CsvReader reader = CsvReader.open(file, COLUMNS)) {
            while (reader.readRow()) {
                SymbolDefinition symbol = new SymbolDefinition(
                        reader.getRowName("symbol"),
                        reader.getPrice("reference_price", 1),
                        reader.getPrice("tick_size", 1),
                        reader.getLong("lot_size", 1, Integer.MAX_VALUE),
                        readPriceBand(reader));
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
                        .addPrice(symbol.priceBandBasisPoints() * Prices.SCALE / BASIS_POINTS_PER_PERCENT)
                        .endRow();
            }
        }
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
