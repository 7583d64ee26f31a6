package com.rakestone.cli.admin;

import com.rakestone.admin.GroupResult;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.SymbolTerms;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The symbols that groups have listed. An unknown one makes it ask again, because 'symbols apply' may have added it. */
final class KnownSymbols {
    private static final long MIN_QUERY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final Map<String, SymbolTerms> termsBySymbol = new HashMap<>();
    private long nextQueryTimeNs = System.nanoTime();

    /** {@code query} returns the result of a {@link Command.QuerySymbols}, if any. Throws {@link AdminException} if that is a failure. */
    boolean contains(String symbol, Supplier<Optional<GroupResult>> query) {
        if (!termsBySymbol.containsKey(symbol) && System.nanoTime() - nextQueryTimeNs >= 0) {
            query.get().ifPresent(this::addSymbols);
            nextQueryTimeNs = System.nanoTime() + MIN_QUERY_INTERVAL_NS;
        }
        return termsBySymbol.containsKey(symbol);
    }

    SymbolTerms getTerms(String symbol) {
        return termsBySymbol.getOrDefault(symbol, SymbolTerms.DEFAULT);
    }

    void addSymbols(GroupResult result) {
        result.getData(ResultData.SymbolRows.class)
                .rows()
                .forEach(row -> termsBySymbol.put(row.symbol(), row.getTerms()));
    }
}
