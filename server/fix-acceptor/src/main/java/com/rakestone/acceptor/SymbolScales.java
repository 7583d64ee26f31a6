package com.rakestone.acceptor;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.Scale;
import java.util.function.Supplier;

/** Finds a symbol's scale in this replica's reference data, without allocating. If that lags, the primary denies the order. */
final class SymbolScales {
    private final Supplier<ReferenceSnapshot> referenceData;
    private final byte[] name = new byte[Names.LENGTH];

    SymbolScales(Supplier<ReferenceSnapshot> referenceData) {
        this.referenceData = referenceData;
    }

    /** {@code symbol} is empty or a valid name. */
    Scale getScale(String symbol) {
        ReferenceSnapshot snapshot = referenceData.get();
        Names.putName(name, 0, symbol);
        return snapshot.catalog().getScale(snapshot.symbols().findId(name, 0));
    }
}
