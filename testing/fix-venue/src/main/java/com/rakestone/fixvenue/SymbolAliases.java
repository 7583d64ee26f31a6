package com.rakestone.fixvenue;

import com.rakestone.config.FixVenueSettings;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.Names;
import java.util.ArrayList;
import java.util.List;

/** Translates encoded {@linkplain Names names} of symbols in one direction, without allocating. Any thread may use it. */
final class SymbolAliases {
    private final NameTable names = new NameTable();
    private final List<byte[]> aliases = new ArrayList<>();

    private SymbolAliases() {}

    /** From the names in the symbols file to the venue's. */
    static SymbolAliases createOutbound(FixVenueSettings settings) {
        SymbolAliases outbound = new SymbolAliases();
        settings.getVenueSymbols().forEach(outbound::addAlias);
        return outbound;
    }

    static SymbolAliases createInbound(FixVenueSettings settings) {
        SymbolAliases inbound = new SymbolAliases();
        settings.getVenueSymbols().forEach((symbol, venueSymbol) -> inbound.addAlias(venueSymbol, symbol));
        return inbound;
    }

    /** Returns {@code name} itself if it has no alias. */
    byte[] translateName(byte[] name) {
        int id = aliases.isEmpty() ? -1 : names.findId(name, 0);
        return id < 0 ? name : aliases.get(id);
    }

    private void addAlias(String name, String alias) {
        names.intern(name);
        byte[] encodedAlias = new byte[Names.LENGTH];
        Names.putName(encodedAlias, 0, alias);
        aliases.add(encodedAlias);
    }
}
