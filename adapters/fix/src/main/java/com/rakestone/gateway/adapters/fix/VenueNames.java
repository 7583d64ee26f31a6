package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.gateway.adapters.fix.wire.MessageWriter;
import com.rakestone.protocol.AsciiWords;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.TextView;
import java.util.Arrays;
import java.util.Map;

/** Converts between the journal's IDs of accounts and symbols and their names at one venue, without allocating. */
final class VenueNames {
    /** A mapped symbol has the same ID in both tables. */
    private final NameTable mappedSymbols = new NameTable();

    private final NameTable venueSymbols = new NameTable();
    private final byte[] name = new byte[Names.LENGTH + TextView.PADDING_LENGTH];
    private final TextView nameView = new TextView();

    VenueNames(Map<String, String> venueSymbolsByName) {
        venueSymbolsByName.forEach((symbol, venueSymbol) -> {
            mappedSymbols.intern(symbol);
            venueSymbols.intern(venueSymbol);
        });
    }

    void putAccount(MessageWriter writer, ReferenceSnapshot referenceData, int accountId) {
        int offset = writer.startField(FIX42Tags.Account);
        referenceData.accounts().putName(accountId, writer.getBytes(), offset);
        writer.endField(offset + getLength(writer.getBytes(), offset));
    }

    void putSymbol(MessageWriter writer, ReferenceSnapshot referenceData, int symbolId) {
        int offset = writer.startField(FIX42Tags.Symbol);
        referenceData.symbols().putName(symbolId, writer.getBytes(), offset);
        translateName(mappedSymbols, venueSymbols, writer.getBytes(), offset);
        writer.endField(offset + getLength(writer.getBytes(), offset));
    }

    /** Returns false for an unmapped symbol whose name means another instrument at the venue. */
    boolean hasSymbol(ReferenceSnapshot referenceData, int symbolId) {
        if (mappedSymbols.size() == 0) {
            return true;
        }
        referenceData.symbols().putName(symbolId, name, 0);
        return translateName(mappedSymbols, venueSymbols, name, 0);
    }

    int findAccountId(ReferenceSnapshot referenceData, TextView account) {
        return tryCopyName(account) ? findId(referenceData.accounts()) : InboundMessage.UNKNOWN_ID;
    }

    int findSymbolId(ReferenceSnapshot referenceData, TextView venueSymbol) {
        return tryCopySymbol(venueSymbol) ? findId(referenceData.symbols()) : InboundMessage.UNKNOWN_ID;
    }

    /** Returns the gateway's name of {@code venueSymbol}, or "" if there is none. It is valid until the next call of any method. */
    CharSequence translateSymbol(TextView venueSymbol) {
        return tryCopySymbol(venueSymbol) ? nameView.wrap(name, 0, getLength(name, 0)) : "";
    }

    private boolean tryCopySymbol(TextView venueSymbol) {
        return tryCopyName(venueSymbol) && translateName(venueSymbols, mappedSymbols, name, 0);
    }

    /** Returns false if the name is unmapped, but is the target of another name's mapping. */
    private static boolean translateName(NameTable source, NameTable target, byte[] bytes, int offset) {
        if (source.size() == 0) {
            return true;
        }
        int mappingId = source.findId(bytes, offset);
        if (mappingId >= 0) {
            target.putName(mappingId, bytes, offset);
        }
        return mappingId >= 0 || target.findId(bytes, offset) < 0;
    }

    private int findId(NameTable table) {
        return Math.max(InboundMessage.UNKNOWN_ID, table.findId(name, 0));
    }

    private boolean tryCopyName(TextView value) {
        if (value.length() == 0 || value.length() > Names.LENGTH) {
            return false;
        }
        Arrays.fill(name, (byte) 0);
        value.copyTo(name, 0);
        return true;
    }

    /** Returns the length of an encoded name without its padding. */
    private static int getLength(byte[] bytes, int offset) {
        int length = 0;
        for (int index = 0; index < Names.LENGTH; index += Long.BYTES) {
            length += AsciiWords.getLength(LittleEndian.getLong(bytes, offset + index));
        }
        return length;
    }
}
