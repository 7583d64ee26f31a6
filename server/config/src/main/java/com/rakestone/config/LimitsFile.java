package com.rakestone.config;

import com.rakestone.config.csv.CsvColumns;
import com.rakestone.config.csv.CsvReader;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.reference.SymbolScales;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Reads and writes limits.csv. */
public final class LimitsFile {
    /** The symbol of an account's own row. */
    public static final String ALL_SYMBOLS = "*";

    public static final CsvColumns COLUMNS = new CsvColumns(
            Stream.concat(Stream.of("account", "symbol"), streamLimitColumns(true))
                    .toList(),
            streamLimitColumns(false).toList(),
            false);

    /** The columns of {@link #COLUMNS} in the order in which they are written. */
    public static final CsvColumns WRITTEN_COLUMNS = CsvColumns.of(Stream.concat(
                    Stream.of("account", "symbol"),
                    LimitType.DISPLAY_ORDER.stream().map(LimitType::getColumnName))
            .toArray(String[]::new));

    private LimitsFile() {}

    /** Reads a file whose symbols all have the default scale. */
    public static LimitTable read(Path file) {
        return read(file, SymbolScales.DEFAULT);
    }

    /** An override is in the scale of its symbol. */
    public static LimitTable read(Path file, SymbolScales scales) {
        List<AccountLimits> accounts = new ArrayList<>();
        List<SymbolLimits> overrides = new ArrayList<>();
        Map<String, Set<String>> symbolsByAccount = new HashMap<>();
        Map<String, Long> firstLineNumbers = new LinkedHashMap<>();
        try (CsvReader reader = CsvReader.open(file, COLUMNS)) {
            while (reader.readRow()) {
                String account = reader.getRowName("account");
                String symbol = reader.getName("symbol");
                if (!symbolsByAccount
                        .computeIfAbsent(account, key -> new HashSet<>())
                        .add(symbol)) {
                    throw reader.createError("symbol", "appears twice for account '" + account + "'");
                }
                firstLineNumbers.putIfAbsent(account, reader.getLineNumber());
                if (symbol.equals(ALL_SYMBOLS)) {
                    accounts.add(AccountLimits.of(account, type -> readLimit(reader, type, Scale.DEFAULT)));
                } else {
                    overrides.add(readSymbolRow(reader, account, symbol, scales.getScale(symbol)));
                }
            }
        }
        firstLineNumbers.forEach((account, lineNumber) -> {
            if (!symbolsByAccount.getOrDefault(account, Set.of()).contains(ALL_SYMBOLS)) {
                throw new InvalidInputException(
                        file, lineNumber, "account '" + account + "' has no row with symbol '*'");
            }
        });
        return new LimitTable(accounts, overrides);
    }

    public static void write(Path file, LimitTable limits) {
        write(file, limits, SymbolScales.DEFAULT);
    }

    public static void write(Path file, LimitTable limits, SymbolScales scales) {
        try (CsvWriter writer = CsvWriter.create(file, WRITTEN_COLUMNS)) {
            writeRows(writer, limits, scales);
        }
        DurableFiles.syncFile(file);
    }

    /** Writes {@code limits} to a writer that was created with {@link #WRITTEN_COLUMNS}. */
    private static void writeRows(CsvWriter writer, LimitTable limits, SymbolScales scales) {
        limits.accounts()
                .forEach(row ->
                        writeRow(writer.addText(row.account()).addText(ALL_SYMBOLS), row::getLimit, Scale.DEFAULT));
        limits.overrides()
                .forEach(row -> writeRow(
                        writer.addText(row.account()).addText(row.symbol()),
                        row::getLimit,
                        scales.getScale(row.symbol())));
    }

    private static Stream<String> streamLimitColumns(boolean isRequired) {
        return LimitType.ALL.stream()
                .filter(type -> type.isRequired() == isRequired)
                .map(LimitType::getColumnName);
    }

    private static void writeRow(CsvWriter writer, ToLongFunction<LimitType> limits, Scale scale) {
        for (LimitType type : LimitType.DISPLAY_ORDER) {
            long value = limits.applyAsLong(type);
            if (value == LimitType.UNSET) {
                writer.addEmpty();
            } else {
                writer.addText(type.formatValue(value, scale));
            }
        }
        writer.endRow();
    }

    private static SymbolLimits readSymbolRow(CsvReader reader, String account, String symbol, Scale scale) {
        for (LimitType type : LimitType.ALL) {
            String column = type.getColumnName();
            if (!type.isPerSymbol() && !reader.isEmpty(column)) {
                throw reader.createError(column, "must be empty: a row with a symbol sets only the position limits");
            }
        }
        return new SymbolLimits(
                account,
                symbol,
                readLimit(reader, LimitType.MAX_LONG_POSITION, scale),
                readLimit(reader, LimitType.MAX_SHORT_POSITION, scale));
    }

    private static long readLimit(CsvReader reader, LimitType type, Scale scale) {
        String column = type.getColumnName();
        if (!type.isRequired() && reader.isEmpty(column)) {
            return LimitType.UNSET;
        }
        if (type.isMode()) {
            return reader.getBoolean(column) ? 1 : 0;
        }
        if (type.acceptsNone() && reader.getText(column).equalsIgnoreCase("none")) {
            return LimitType.NONE;
        }
        long limit = type.isNotional() ? reader.getPrice(column) : reader.getQuantity(column, scale);
        if (limit < 0) {
            throw reader.createError(column, "must be at least 0");
        }
        return limit;
    }
}
