package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.config.SecurityId;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.fix.MessageWriter;
import com.rakestone.fix.ReceivedFields;
import com.rakestone.protocol.AsciiWords;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.TextView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Converts between the journal's IDs of accounts and symbols and their names at one venue, without allocating. */
final class VenueNames {
    /** A mapped symbol has the same ID in both tables. */
    private final NameTable mappedSymbols = new NameTable();

    private final NameTable venueSymbols = new NameTable();
    private final byte[] name = new byte[Names.LENGTH + TextView.PADDING_LENGTH];
    private final TextView nameView = new TextView();

    /** A symbol with a SecurityID has the same index in these three. */
    private final NameTable identifiedSymbols = new NameTable();

    private final NameTable securityIdTexts = new NameTable();
    private final List<SecurityId> securityIds = new ArrayList<>();

    VenueNames(FixVenueSettings settings) {
        settings.getSecurityIdsBySymbol().forEach((symbol, securityId) -> {
            identifiedSymbols.intern(symbol);
            securityIdTexts.intern(securityId.id());
            securityIds.add(securityId);
        });
        settings.getVenueSymbols().forEach((symbol, venueSymbol) -> {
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
        int index = securityIds.isEmpty() ? -1 : identifiedSymbols.findId(writer.getBytes(), offset);
        translateName(mappedSymbols, venueSymbols, writer.getBytes(), offset);
        writer.endField(offset + getLength(writer.getBytes(), offset));
        if (index >= 0) {
            writer.putText(SecurityId.ID_TAG, securityIds.get(index).id());
            writer.putText(SecurityId.SOURCE_TAG, securityIds.get(index).source());
        }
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

    int findSymbolId(ReferenceSnapshot referenceData, ReceivedFields fields) {
        return tryCopySymbol(fields) ? findId(referenceData.symbols()) : InboundMessage.UNKNOWN_ID;
    }

    /** Returns the gateway's name of a report's instrument, or "" if there is none. It is valid until the next call of any method. */
    CharSequence translateSymbol(ReceivedFields fields) {
        return tryCopySymbol(fields) ? nameView.wrap(name, 0, getLength(name, 0)) : "";
    }

    /** A configured SecurityID takes precedence over Symbol, which a venue may omit or fill with a placeholder. */
    private boolean tryCopySymbol(ReceivedFields fields) {
        int index = !securityIds.isEmpty() && tryCopyName(fields.getText(SecurityId.ID_TAG))
                ? securityIdTexts.findId(name, 0)
                : -1;
        if (index >= 0
                && (!fields.hasTag(SecurityId.SOURCE_TAG)
                        || securityIds.get(index).source().contentEquals(fields.getText(SecurityId.SOURCE_TAG)))) {
            identifiedSymbols.putName(index, name, 0);
            return true;
        }
        return tryCopyName(fields.getText(FIX42Tags.Symbol)) && translateName(venueSymbols, mappedSymbols, name, 0);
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
