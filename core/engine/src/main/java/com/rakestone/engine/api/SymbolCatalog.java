package com.rakestone.engine.api;

import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.TradingRules;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A copy of the symbols' trading rules, by symbol ID. Nobody modifies it. */
public final class SymbolCatalog {
    /** Defines no symbol, and has the default scale for every ID. */
    public static final SymbolCatalog EMPTY = new SymbolCatalog(new byte[0], new TradingRules[0], Map.of());

    /** The scale that a symbol had before the trading day {@code endDay}. */
    public record FormerScale(Scale scale, int endDay) {}

    private final byte[] scaleCodes;
    private final @Nullable TradingRules[] rules;
    private final Map<Integer, FormerScale> formerScalesById;

    /** {@code scaleCodes} may end after the last scale other than the default. An undefined symbol's {@code rules} are null. */
    public SymbolCatalog(
            byte[] scaleCodes, @Nullable TradingRules[] rules, Map<Integer, FormerScale> formerScalesById) {
        this.formerScalesById = formerScalesById;
        this.scaleCodes = scaleCodes;
        this.rules = rules;
    }

    /** Returns the default scale for an unknown ID. */
    public Scale getScale(int symbolId) {
        return symbolId >= 0 && symbolId < scaleCodes.length ? Scale.ofCode(scaleCodes[symbolId]) : Scale.DEFAULT;
    }

    /** Returns the scale of the amounts that were stored on {@code tradingDay}, which is the current or the previous one. */
    public Scale getScale(int symbolId, int tradingDay) {
        FormerScale former = formerScalesById.isEmpty() ? null : formerScalesById.get(symbolId);
        return former != null && tradingDay < former.endDay() ? former.scale() : getScale(symbolId);
    }

    /** Returns whether any symbol may have another scale than the default. */
    public boolean hasScales() {
        return scaleCodes.length > 0;
    }

    public Optional<TradingRules> findRules(int symbolId) {
        return Optional.ofNullable(symbolId >= 0 && symbolId < rules.length ? rules[symbolId] : null);
    }
}
