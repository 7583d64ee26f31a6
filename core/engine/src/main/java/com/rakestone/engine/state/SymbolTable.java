package com.rakestone.engine.state;

import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.reference.Valuation;
import java.math.BigInteger;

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

    /** Each factor is stored minus {@link Valuation#UNIT}. This one is that of the valuation in force. */
    public static final Column FACTOR = LAYOUT.addLong("factor");

    /** Values working buys: {@link #FACTOR}, or the higher one to which a command is about to move it. */
    public static final Column BUY_FACTOR = LAYOUT.addLong("buy_factor");

    /** The value of the top of the band, or the higher one to which a command is about to move it. */
    public static final Column SELL_VALUATION_PRICE = LAYOUT.addLong("sell_valuation_price");

    /** The higher top to which a command is about to move the band; otherwise 0. */
    public static final Column RAISED_MAX_PRICE = LAYOUT.addLong("raised_max_price");

    /** 0, like the band's width, if the symbol was last applied before version 3. */
    public static final Column REFERENCE_PRICE = LAYOUT.addLong("reference_price");

    private static final BytesColumn NAME = LAYOUT.addBytes("name", Names.LENGTH);

    /** The lowest factor at which a fill of the day can have been booked. A bust releases no more than that. */
    public static final Column BUST_FACTOR = LAYOUT.addLong("bust_factor");

    /** The {@link Valuation}; all zero for the identity. */
    private static final Column MULTIPLIER = LAYOUT.addLong("multiplier");

    private static final Column EXCHANGE_RATE = LAYOUT.addLong("exchange_rate");
    private static final BytesColumn CURRENCY = LAYOUT.addBytes("currency", Valuation.MAX_CURRENCY_LENGTH);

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

    /** A defined symbol's band has a positive top. */
    boolean isPlaceholder(int symbolId) {
        return !isSet(symbolId, MAX_PRICE);
    }

    /** Returns the value of one unit at {@code price}, in the currency of the limits. */
    public long convertPrice(int symbolId, Column factorColumn, long price) {
        long storedFactor = factorColumn.get(getWords(), getOffset(symbolId));
        return storedFactor == 0 ? price : Valuation.convertPrice(price, storedFactor + Valuation.UNIT);
    }

    /** Returns the band top whose value is {@link #SELL_VALUATION_PRICE}. */
    public long getWorkingBandTop(int symbolId) {
        long offset = getOffset(symbolId);
        return Math.max(MAX_PRICE.get(getWords(), offset), RAISED_MAX_PRICE.get(getWords(), offset));
    }

    /** Returns whether a new sell's valuation price differs from the band top. */
    public boolean isBandTopScaled(int symbolId) {
        return SELL_VALUATION_PRICE.get(getWords(), getOffset(symbolId)) != getWorkingBandTop(symbolId);
    }

    /** Returns the highest price whose value, at the factor in force, is at most {@code value}. */
    public long findHighestPrice(int symbolId, long value) {
        return isSet(symbolId, FACTOR)
                ? BigInteger.valueOf(value)
                        .multiply(BigInteger.valueOf(Valuation.UNIT))
                        .divide(BigInteger.valueOf(getFactor(symbolId, FACTOR)))
                        .min(BigInteger.valueOf(Long.MAX_VALUE))
                        .longValueExact()
                : value;
    }

    public long getBandTopValue(int symbolId) {
        return convertPrice(symbolId, FACTOR, get(symbolId, MAX_PRICE));
    }

    public long getFactor(int symbolId, Column factorColumn) {
        return get(symbolId, factorColumn) + Valuation.UNIT;
    }

    public void setFactor(int symbolId, Column factorColumn, long factor) {
        set(symbolId, factorColumn, factor - Valuation.UNIT);
    }

    /** Values working orders as the band and the valuation in force do. */
    public void resetWorkingValuation(int symbolId) {
        set(symbolId, SELL_VALUATION_PRICE, getBandTopValue(symbolId));
        set(symbolId, BUY_FACTOR, get(symbolId, FACTOR));
        set(symbolId, RAISED_MAX_PRICE, 0);
    }

    public Valuation getValuation(int symbolId) {
        return isSet(symbolId, MULTIPLIER)
                ? new Valuation(get(symbolId, MULTIPLIER), getText(symbolId, CURRENCY), get(symbolId, EXCHANGE_RATE))
                : Valuation.IDENTITY;
    }

    public void setValuation(int symbolId, Valuation valuation) {
        boolean isIdentity = valuation.equals(Valuation.IDENTITY);
        set(symbolId, MULTIPLIER, isIdentity ? 0 : valuation.multiplier());
        set(symbolId, EXCHANGE_RATE, isIdentity ? 0 : valuation.exchangeRate());
        setText(symbolId, CURRENCY, valuation.currency());
        setFactor(symbolId, FACTOR, valuation.computeFactor());
    }
}
