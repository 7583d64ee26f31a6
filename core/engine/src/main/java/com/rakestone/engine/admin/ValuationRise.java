package com.rakestone.engine.admin;

/** The new values of a symbol's columns for working orders. Each is 0 if it does not rise. */
record ValuationRise(long sellPrice, long buyFactor, long bandTop) {
    static final ValuationRise NONE = new ValuationRise(0, 0, 0);
}
