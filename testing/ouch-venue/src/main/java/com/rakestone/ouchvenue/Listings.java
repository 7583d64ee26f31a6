package com.rakestone.ouchvenue;

import com.rakestone.protocol.Names;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.venue.ledger.Ledger;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The listed symbols, by their ID in the ledger. */
final class Listings {
    /** Bounds the ledger's table of names, which also holds each unlisted symbol that a request has named. */
    private static final int MAX_NAME_COUNT = 1 << 21;

    private static final String INVALID_SYMBOL_NAME = "(invalid symbol)";

    private final Int2ObjectHashMap<SymbolDefinition> definitions = new Int2ObjectHashMap<>();
    private final UnsafeBuffer name = new UnsafeBuffer(new byte[Names.LENGTH]);
    private final Ledger ledger;

    Listings(Ledger ledger) {
        this.ledger = ledger;
    }

    /** The ledger has the units of the wire, so a symbol with another scale is not listed. */
    void replaceAll(List<SymbolDefinition> symbols) {
        definitions.clear();
        symbols.stream()
                .filter(symbol -> symbol.getScale().isDefault())
                .forEach(symbol -> definitions.put(ledger.internSymbol(symbol.symbol()), symbol));
    }

    @Nullable
    SymbolDefinition findDefinition(int symbolId) {
        return definitions.get(symbolId);
    }

    /** Returns the ledger's ID for the 8 bytes of a Symbol field. */
    int internSymbol(long symbol) {
        boolean isPadding = true;
        boolean isPrintable = true;
        for (int index = Long.BYTES - 1; index >= 0; index--) {
            byte character = (byte) (symbol >>> ((Long.BYTES - 1 - index) * Byte.SIZE));
            isPadding &= character == ' ';
            isPrintable &= character >= ' ' && character <= '~';
            name.putByte(index, isPadding ? 0 : character);
        }
        boolean isTableFull = ledger.getNames().symbols().size() >= MAX_NAME_COUNT;
        if (isPadding
                || !isPrintable
                || (isTableFull && ledger.getNames().symbols().findId(name, 0) < 0)) {
            return ledger.internSymbol(INVALID_SYMBOL_NAME);
        }
        return ledger.internSymbol(name, 0);
    }
}
