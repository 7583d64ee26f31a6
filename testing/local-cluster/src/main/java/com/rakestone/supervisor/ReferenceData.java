package com.rakestone.supervisor;

import com.rakestone.config.StrategyConfiguration;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import java.util.List;
import java.util.stream.IntStream;

/** The symbols and limits with which a cluster starts. */
public record ReferenceData(List<SymbolDefinition> symbols, LimitTable limits) {
    private static final int DEFAULT_SYMBOL_COUNT = 3000;

    /** Returns the symbols SYM1 to SYM3000, each with a reference price of 100, a tick of 0.01 and a lot of 1. */
    public static List<SymbolDefinition> createDefaultSymbols() {
        return IntStream.rangeClosed(1, DEFAULT_SYMBOL_COUNT)
                .mapToObj(number -> new SymbolDefinition(
                        "SYM" + number,
                        100 * Prices.SCALE,
                        Prices.SCALE / 100,
                        1,
                        SymbolDefinition.DEFAULT_PRICE_BAND_BASIS_POINTS))
                .toList();
    }

    /** Returns limits for the accounts of {@code strategies} that are high enough for a load test. */
    public static LimitTable createDefaultLimits(List<StrategyConfiguration> strategies) {
        return new LimitTable(
                strategies.stream()
                        .flatMap(strategy -> strategy.accounts().stream())
                        .distinct()
                        .map(account -> new AccountLimits(
                                account,
                                100_000_000_000L * Prices.SCALE,
                                10_000_000,
                                10_000_000,
                                100_000,
                                100_000,
                                10_000_000 * Prices.SCALE))
                        .toList(),
                List.of());
    }

    /** Returns {@code limits} with each gross notional limit turned into one on the open notional. */
    public static LimitTable convertToOpenNotional(LimitTable limits) {
        return new LimitTable(
                limits.accounts().stream()
                        .map(row -> row.withLimit(LimitType.MAX_OPEN_NOTIONAL, row.maxGrossNotional())
                                .withLimit(LimitType.MAX_GROSS_NOTIONAL, LimitType.NONE))
                        .toList(),
                limits.overrides());
    }
}
