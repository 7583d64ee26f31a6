package com.rakestone.config;

import com.rakestone.config.csv.CsvColumns;
import com.rakestone.config.csv.CsvReader;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolLimits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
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

    public static LimitTable read(Path file) {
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
                    accounts.add(AccountLimits.of(account, type -> readLimit(reader, type)));
                } else {
                    overrides.add(readSymbolRow(reader, account, symbol));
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
        try (CsvWriter writer = CsvWriter.create(file, WRITTEN_COLUMNS)) {
            writeRows(writer, limits);
        }
        DurableFiles.syncFile(file);
    }

    /** Writes {@code limits} to a writer that was created with {@link #WRITTEN_COLUMNS}. */
    public static void writeRows(CsvWriter writer, LimitTable limits) {
        limits.accounts().forEach(row -> writeRow(writer.addText(row.account()).addText(ALL_SYMBOLS), row::getLimit));
        limits.overrides().forEach(row -> writeRow(writer.addText(row.account()).addText(row.symbol()), row::getLimit));
    }

    private static Stream<String> streamLimitColumns(boolean isRequired) {
        return LimitType.ALL.stream()
                .filter(type -> type.isRequired() == isRequired)
                .map(LimitType::getColumnName);
    }

    private static void writeRow(CsvWriter writer, ToLongFunction<LimitType> limits) {
        for (LimitType type : LimitType.DISPLAY_ORDER) {
            long value = limits.applyAsLong(type);
            if (value == LimitType.UNSET) {
                writer.addEmpty();
            } else {
                writer.addText(type.formatValue(value));
            }
        }
        writer.endRow();
    }

    private static SymbolLimits readSymbolRow(CsvReader reader, String account, String symbol) {
        for (LimitType type : LimitType.ALL) {
            String column = type.getColumnName();
            if (!type.isPerSymbol() && !reader.isEmpty(column)) {
                throw reader.createError(column, "must be empty: a row with a symbol sets only the position limits");
            }
        }
        return new SymbolLimits(
                account,
                symbol,
                readLimit(reader, LimitType.MAX_LONG_POSITION),
                readLimit(reader, LimitType.MAX_SHORT_POSITION));
    }

    private static long readLimit(CsvReader reader, LimitType type) {
        String column = type.getColumnName();
        if (!type.isRequired() && reader.isEmpty(column)) {
            return LimitType.UNSET;
        }
        String text = reader.getText(column).toLowerCase(Locale.ROOT);
        if (type.isMode()) {
            return switch (text) {
                case "true", "yes", "1" -> 1;
                case "false", "no", "0" -> 0;
                default -> throw reader.createError(column, "must be true or false");
            };
        }
        if (type.acceptsNone() && text.equals("none")) {
            return LimitType.NONE;
        }
        return type.isNotional() ? reader.getPrice(column, 0) : reader.getLong(column, 0, Long.MAX_VALUE);
    }
}
