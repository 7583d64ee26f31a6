package com.rakestone.engine.api;

import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.TradingRules;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A copy of the symbols' trading rules, by symbol ID. Nobody modifies it. */
public final class SymbolCatalog {
    /** Defines no symbol, and has the default scale for every ID. */
    public static final SymbolCatalog EMPTY = new SymbolCatalog(new byte[0], new TradingRules[0]);

    private final byte[] scaleCodes;
    private final @Nullable TradingRules[] rules;

    /** {@code scaleCodes} may end after the last scale other than the default. An undefined symbol's {@code rules} are null. */
    public SymbolCatalog(byte[] scaleCodes, @Nullable TradingRules[] rules) {
        this.scaleCodes = scaleCodes;
        this.rules = rules;
    }

    /** Returns the default scale for an unknown ID. */
    public Scale getScale(int symbolId) {
        return symbolId >= 0 && symbolId < scaleCodes.length ? Scale.ofCode(scaleCodes[symbolId]) : Scale.DEFAULT;
    }

    /** Returns whether any symbol may have another scale than the default. */
    public boolean hasScales() {
        return scaleCodes.length > 0;
    }

    public Optional<TradingRules> findRules(int symbolId) {
        return Optional.ofNullable(symbolId >= 0 && symbolId < rules.length ? rules[symbolId] : null);
    }
}
