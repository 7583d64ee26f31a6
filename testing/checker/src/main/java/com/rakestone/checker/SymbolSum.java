package com.rakestone.checker;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.function.IntToLongFunction;

/** A sum with one term for each symbol, of which only the stale ones are computed again. */
final class SymbolSum {
    private final Int2LongOpenHashMap termsBySymbolId = new Int2LongOpenHashMap();
    private final BitSet staleSymbolIds = new BitSet();
    private long total;

    void markStale(int symbolId) {
        staleSymbolIds.set(symbolId);
    }

    void updateSymbols(IntToLongFunction termBySymbolId) {
        staleSymbolIds.stream().forEach(symbolId -> {
            long term = termBySymbolId.applyAsLong(symbolId);
            total += term - termsBySymbolId.put(symbolId, term);
        });
        staleSymbolIds.clear();
    }

    long getTotal() {
        return total;
    }
}
