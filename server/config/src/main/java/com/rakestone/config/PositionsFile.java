package com.rakestone.config;

import com.rakestone.config.csv.CsvColumns;
import com.rakestone.config.csv.CsvReader;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolScales;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads positions.csv. */
public final class PositionsFile {
    private static final CsvColumns COLUMNS = CsvColumns.of("account", "symbol", "position");

    private PositionsFile() {}

    /** Reads a file whose symbols all have the default scale. */
    public static List<OpeningPosition> read(Path file) {
        return read(file, SymbolScales.DEFAULT);
    }

    public static List<OpeningPosition> read(Path file, SymbolScales scales) {
        Map<String, OpeningPosition> positions = new LinkedHashMap<>();
        try (CsvReader reader = CsvReader.open(file, COLUMNS)) {
            while (reader.readRow()) {
                String account = reader.getRowName("account");
                String symbol = reader.getRowName("symbol");
                OpeningPosition row =
                        new OpeningPosition(account, symbol, reader.getQuantity("position", scales.getScale(symbol)));
                if (positions.put(row.account() + '\n' + row.symbol(), row) != null) {
                    throw reader.createError("symbol", "appears twice for account '" + row.account() + "'");
                }
            }
        }
        if (positions.isEmpty()) {
            throw new InvalidInputException(
                    file + " has no rows; to make every position flat, load a file with one row whose position is 0");
        }
        return List.copyOf(positions.values());
    }
}
