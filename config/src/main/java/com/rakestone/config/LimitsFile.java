package com.rakestone.config;

import com.rakestone.config.csv.CsvColumns;
import com.rakestone.config.csv.CsvReader;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.SymbolLimits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads and writes limits.csv. */
public final class LimitsFile {
    /** The symbol of an account's own row. */
    public static final String ALL_SYMBOLS = "*";

    public static final CsvColumns COLUMNS = CsvColumns.of(
            "account",
            "symbol",
            "max_gross_notional",
            "max_long_position",
            "max_short_position",
            "max_orders_per_second",
            "max_order_quantity",
            "max_order_notional");
    private static final List<String> ACCOUNT_ONLY_COLUMNS =
            List.of("max_gross_notional", "max_orders_per_second", "max_order_quantity", "max_order_notional");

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
                    accounts.add(readAccountRow(reader, account));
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
        try (CsvWriter writer = CsvWriter.create(file, COLUMNS)) {
            writeRows(writer, limits);
        }
    }

    /** Writes {@code limits} to a writer that was created with {@link #COLUMNS}. */
    public static void writeRows(CsvWriter writer, LimitTable limits) {
        for (AccountLimits row : limits.accounts()) {
            writer.addText(row.account()).addText(ALL_SYMBOLS).addPrice(row.maxGrossNotional());
            writer.addLong(row.maxLongPosition()).addLong(row.maxShortPosition());
            writer.addLong(row.maxOrdersPerSecond()).addLong(row.maxOrderQuantity());
            writer.addPrice(row.maxOrderNotional()).endRow();
        }
        for (SymbolLimits row : limits.overrides()) {
            writer.addText(row.account()).addText(row.symbol()).addEmpty();
            writer.addLong(row.maxLongPosition()).addLong(row.maxShortPosition());
            writer.addEmpty().addEmpty().addEmpty().endRow();
        }
    }

    private static AccountLimits readAccountRow(CsvReader reader, String account) {
        return new AccountLimits(
                account,
                reader.getPrice("max_gross_notional", 0),
                readCount(reader, "max_long_position"),
                readCount(reader, "max_short_position"),
                readCount(reader, "max_orders_per_second"),
                readCount(reader, "max_order_quantity"),
                reader.getPrice("max_order_notional", 0));
    }

    private static SymbolLimits readSymbolRow(CsvReader reader, String account, String symbol) {
        for (String column : ACCOUNT_ONLY_COLUMNS) {
            if (!reader.isEmpty(column)) {
                throw reader.createError(column, "must be empty: a row with a symbol sets only the position limits");
            }
        }
        return new SymbolLimits(
                account, symbol, readCount(reader, "max_long_position"), readCount(reader, "max_short_position"));
    }

    private static long readCount(CsvReader reader, String column) {
        return reader.getLong(column, 0, Long.MAX_VALUE);
    }
}
