package com.rakestone.protocol.reference;

import java.util.Locale;

/** An optional column of a symbols file. The journal holds sets of them as masks. */
public enum SymbolOption {
    PRICE_BAND_PERCENT(1),
    MULTIPLIER(2),
    CURRENCY(4),
    PRICE_DECIMALS(8),
    QUANTITY_DECIMALS(16),
    ALLOW_NEGATIVE_PRICES(32),
    PRICE_BAND_AMOUNT(64),
    TICK_TABLE(128);

    private final int mask;

    SymbolOption(int mask) {
        this.mask = mask;
    }

    public int getMask() {
        return mask;
    }

    public String getColumnName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
