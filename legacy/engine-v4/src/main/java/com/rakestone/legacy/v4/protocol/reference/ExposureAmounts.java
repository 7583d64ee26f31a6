package com.rakestone.legacy.v4.protocol.reference;

import java.util.List;

/**
 * The exposure of an account. Notional amounts are in units of 0.0001.
 *
 * @param symbols may omit symbols whose amounts are all zero
 */
public record ExposureAmounts(String account, long workingNotional, long filledNotional, List<SymbolExposure> symbols) {
    /** Quantities of one symbol. */
    public record SymbolExposure(String symbol, long position, long workingBuys, long workingSells) {}
}
