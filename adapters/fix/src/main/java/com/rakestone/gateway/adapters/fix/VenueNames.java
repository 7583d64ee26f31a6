package com.rakestone.gateway.adapters.fix;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.Names;
import java.util.Arrays;
import java.util.Map;
import org.agrona.AsciiSequenceView;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Converts between the journal's IDs of accounts and symbols and their names at one venue, without allocating. */
final class VenueNames {
    /** A mapped symbol has the same ID in both tables. */
    private final NameTable mappedSymbols = new NameTable();

    private final NameTable venueSymbols = new NameTable();
    private final byte[] name = new byte[Names.LENGTH];
    private final UnsafeBuffer nameBuffer = new UnsafeBuffer(name);
    private final AsciiSequenceView nameView = new AsciiSequenceView();

    VenueNames(Map<String, String> venueSymbolsByName) {
        venueSymbolsByName.forEach((symbol, venueSymbol) -> {
            mappedSymbols.intern(symbol);
            venueSymbols.intern(venueSymbol);
        });
    }

    /** The result is valid until the next call of any method. */
    CharSequence getAccount(ReferenceSnapshot referenceData, int accountId) {
        referenceData.accounts().putName(accountId, name, 0);
        return viewName();
    }

    /** The result is valid until the next call of any method. */
    CharSequence getSymbol(ReferenceSnapshot referenceData, int symbolId) {
        referenceData.symbols().putName(symbolId, name, 0);
        translateName(mappedSymbols, venueSymbols);
        return viewName();
    }

    /** Returns false for an unmapped symbol whose name means another instrument at the venue. */
    boolean hasSymbol(ReferenceSnapshot referenceData, int symbolId) {
        referenceData.symbols().putName(symbolId, name, 0);
        return translateName(mappedSymbols, venueSymbols);
    }

    int findAccountId(ReferenceSnapshot referenceData, @Nullable FieldValue account) {
        return tryCopyName(account) ? findId(referenceData.accounts()) : InboundMessage.UNKNOWN_ID;
    }

    int findSymbolId(ReferenceSnapshot referenceData, @Nullable FieldValue venueSymbol) {
        return tryCopySymbol(venueSymbol) ? findId(referenceData.symbols()) : InboundMessage.UNKNOWN_ID;
    }

    /** Returns the gateway's name of {@code venueSymbol}, or "" if there is none. It is valid until the next call of any method. */
    CharSequence translateSymbol(@Nullable FieldValue venueSymbol) {
        return tryCopySymbol(venueSymbol) ? viewName() : "";
    }

    private boolean tryCopySymbol(@Nullable FieldValue venueSymbol) {
        return tryCopyName(venueSymbol) && translateName(venueSymbols, mappedSymbols);
    }

    /** Returns false if the name is unmapped, but is the target of another name's mapping. */
    private boolean translateName(NameTable source, NameTable target) {
        if (source.size() == 0) {
            return true;
        }
        int mappingId = source.findId(name, 0);
        if (mappingId >= 0) {
            target.putName(mappingId, name, 0);
        }
        return mappingId >= 0 || target.findId(name, 0) < 0;
    }

    private int findId(NameTable table) {
        return Math.max(InboundMessage.UNKNOWN_ID, table.findId(name, 0));
    }

    private boolean tryCopyName(@Nullable FieldValue value) {
        if (value == null || value.length() > Names.LENGTH) {
            return false;
        }
        Arrays.fill(name, (byte) 0);
        value.copyTo(name);
        return true;
    }

    private CharSequence viewName() {
        int length = 0;
        while (length < name.length && name[length] != 0) {
            length++;
        }
        return nameView.wrap(nameBuffer, 0, length);
    }
}
