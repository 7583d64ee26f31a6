package com.rakestone.engine.state;

import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.Names;

/** Symbols, by the ID of their name. */
public final class SymbolTable extends NamedTable {
    private static final RowLayout LAYOUT = new RowLayout();
    private static final Column NAME_HASH = LAYOUT.addBits("name_hash", Integer.SIZE);

    public static final Column BAND_BASIS_POINTS = LAYOUT.addBits("band_basis_points", Integer.SIZE);
    public static final Column TICK_SIZE = LAYOUT.addLong("tick_size");
    public static final Column LOT_SIZE = LAYOUT.addLong("lot_size");

    /** The price band, both ends included. The minimum is at least 1. */
    public static final Column MIN_PRICE = LAYOUT.addLong("min_price");

    public static final Column MAX_PRICE = LAYOUT.addLong("max_price");

    /** The top of the band, or the higher one to which a command is about to move it. */
    public static final Column SELL_VALUATION_PRICE = LAYOUT.addLong("sell_valuation_price");

    /** 0, like the band's width, if the symbol was last applied before version 3. */
    public static final Column REFERENCE_PRICE = LAYOUT.addLong("reference_price");

    private static final BytesColumn NAME = LAYOUT.addBytes("name", Names.LENGTH);

    SymbolTable(int initialCapacity) {
        super(LAYOUT, NAME, NAME_HASH, initialCapacity);
    }

    /** Adds a symbol whose band, from 1 to 0, admits no price. Returns its ID. */
    public int addPlaceholder(String symbol) {
        int symbolId = internName(symbol);
        set(symbolId, TICK_SIZE, 1);
        set(symbolId, LOT_SIZE, 1);
        set(symbolId, MIN_PRICE, 1);
        return symbolId;
    }
}
