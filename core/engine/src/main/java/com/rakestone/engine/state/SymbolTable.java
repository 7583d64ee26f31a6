package com.rakestone.engine.state;

import com.rakestone.engine.api.SymbolCatalog;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolOption;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.reference.TradingRules;
import com.rakestone.protocol.reference.Valuation;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Symbols, by the ID of their name. */
public final class SymbolTable extends NamedTable {
    private static final RowLayout LAYOUT = new RowLayout();
    /** The code of the {@link Scale}. */
    public static final Column SCALE = LAYOUT.addBits("scale", Byte.SIZE);

    public static final Column ALLOWS_NEGATIVE_PRICES = LAYOUT.addFlag("allows_negative_prices");

    /** An ID in {@link #tickRanges}, or 0. */
    public static final Column TICK_TABLE = LAYOUT.addBits("tick_table", Short.SIZE);

    public static final Column BAND_BASIS_POINTS = LAYOUT.addBits("band_basis_points", Integer.SIZE);
    public static final Column TICK_SIZE = LAYOUT.addLong("tick_size");
    public static final Column LOT_SIZE = LAYOUT.addLong("lot_size");

    /** The price band, both ends included. The minimum is at least 1, unless the symbol {@link #allowsNegativePrices}. */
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

    public final SymbolExtensionTable extensions = new SymbolExtensionTable();
    public final TickRangeTable tickRanges = new TickRangeTable();

    /** The column {@link #SCALE} up to its last value other than 0, so that a cancel or a fill loads no row for it. */
    private byte[] scaleCodes = {};

    private @Nullable SymbolCatalog catalog;

    /** An element is null, or absent, for a placeholder. */
    private @Nullable TradingRules[] rulesBySymbolId = {};

    /** The rules of loaded rows are derived later, because {@link #tickRanges} is loaded after them. */
    private boolean hasUnindexedRules;

    /** Lets the symbols of one command share an object for equal rules. */
    private final Map<TradingRules, TradingRules> distinctRules = new HashMap<>();

    /** The symbols whose working orders are valued above the band or the factor in force. It is derived from the rows. */
    private final BitSet raisedSymbolIds = new BitSet();

    SymbolTable(int initialCapacity) {
        super(LAYOUT, NAME, initialCapacity);
    }

    /** Adds a symbol whose band, from 1 to 0, admits no price. Returns its ID. */
    public int addPlaceholder(String symbol) {
        int symbolId = internName(symbol);
        set(symbolId, TICK_SIZE, 1);
        set(symbolId, LOT_SIZE, 1);
        set(symbolId, MIN_PRICE, 1);
        return symbolId;
    }

    /** A defined symbol's band has a price other than 0. */
    public boolean isPlaceholder(int symbolId) {
        return getBandTop(symbolId) == 0;
    }

    public boolean allowsNegativePrices(int symbolId) {
        return ALLOWS_NEGATIVE_PRICES.isSet(getWords(), getOffset(symbolId));
    }

    /** Returns the top of the band, which is the highest magnitude of its prices. */
    public long getBandTop(int symbolId) {
        long offset = getOffset(symbolId);
        return Math.max(MAX_PRICE.get(getWords(), offset), -MIN_PRICE.get(getWords(), offset));
    }

    /** Returns the default scale's code for an unknown ID. */
    public int getScaleCode(int symbolId) {
        return symbolId >= 0 && symbolId < scaleCodes.length
                ? Byte.toUnsignedInt(scaleCodes[symbolId])
                : Scale.DEFAULT_CODE;
    }

    public Scale getScale(int symbolId) {
        return Scale.ofCode(getScaleCode(symbolId));
    }

    /** Returns whether any symbol has another scale than the default. */
    public boolean hasScales() {
        return scaleCodes.length > 0;
    }

    /**
     * Returns the notional of {@code quantity} at a result of {@link #convertPrice}, in units of 0.0001, rounded up. It
     * saturates. Neither factor may be negative.
     */
    public long computeNotional(int symbolId, long quantity, long value) {
        return getScaleCode(symbolId) == Scale.DEFAULT_CODE
                ? Amounts.multiplySaturated(quantity, value)
                : Amounts.multiplyAndDivideUp(
                        quantity, value, getScale(symbolId).getNotionalDivisor());
    }

    /** Returns the highest quantity whose {@link #computeNotional notional} at the positive {@code value} is at most {@code notional}. */
    public long findHighestQuantity(int symbolId, long notional, long value) {
        if (getScaleCode(symbolId) == Scale.DEFAULT_CODE || notional <= 0) {
            return notional / value;
        }
        return BigInteger.valueOf(notional)
                .multiply(BigInteger.valueOf(getScale(symbolId).getNotionalDivisor()))
                .divide(BigInteger.valueOf(value))
                .min(BigInteger.valueOf(Long.MAX_VALUE))
                .longValueExact();
    }

    /** Returns the tick size that applies at {@code price}. */
    public long findTickSize(int symbolId, long price) {
        long offset = getOffset(symbolId);
        long tickSize = TICK_SIZE.get(getWords(), offset);
        int tableId = TICK_TABLE.getInt(getWords(), offset);
        return tableId == 0 ? tickSize : tickRanges.findTickSize(tableId, price, tickSize);
    }

    public boolean hasDefaultTerms(int symbolId) {
        return !isSet(symbolId, SCALE)
                && !isSet(symbolId, TICK_TABLE)
                && extensions.getValue(symbolId, SymbolExtensionTable.BAND_AMOUNT) == 0;
    }

    /** Returns the mask of each {@link SymbolOption} whose value is not the default. */
    public int findCustomOptions(int symbolId) {
        Valuation valuation = getValuation(symbolId);
        Scale scale = getScale(symbolId);
        return getMaskIf(
                        SymbolOption.PRICE_BAND_PERCENT,
                        get(symbolId, BAND_BASIS_POINTS) != SymbolDefinition.DEFAULT_PRICE_BAND_BASIS_POINTS)
                | getMaskIf(SymbolOption.MULTIPLIER, valuation.multiplier() != Prices.SCALE)
                | getMaskIf(SymbolOption.CURRENCY, !valuation.currency().isEmpty())
                | getMaskIf(SymbolOption.PRICE_DECIMALS, scale.priceDecimals() != Prices.DECIMAL_PLACES)
                | getMaskIf(SymbolOption.QUANTITY_DECIMALS, scale.quantityDecimals() != 0)
                | getMaskIf(SymbolOption.ALLOW_NEGATIVE_PRICES, allowsNegativePrices(symbolId))
                | getMaskIf(
                        SymbolOption.PRICE_BAND_AMOUNT,
                        extensions.getValue(symbolId, SymbolExtensionTable.BAND_AMOUNT) != 0)
                | getMaskIf(SymbolOption.TICK_TABLE, isSet(symbolId, TICK_TABLE));
    }

    private static int getMaskIf(SymbolOption option, boolean isCustom) {
        return isCustom ? option.getMask() : 0;
    }

    public SymbolTerms getTerms(int symbolId) {
        return new SymbolTerms(
                getScale(symbolId),
                allowsNegativePrices(symbolId),
                extensions.getValue(symbolId, SymbolExtensionTable.BAND_AMOUNT),
                tickRanges.getRanges(getInt(symbolId, TICK_TABLE)));
    }

    /** {@link #setValuation} must follow a change of the scale, and {@link #finishDefinitions} the last symbol. */
    public void setDefinition(int symbolId, long tickSize, long lotSize, SymbolTerms terms) {
        set(symbolId, TICK_SIZE, tickSize);
        set(symbolId, LOT_SIZE, lotSize);
        set(symbolId, SCALE, terms.scale().getCode());
        setFlag(symbolId, ALLOWS_NEGATIVE_PRICES, terms.allowsNegativePrices());
        set(symbolId, TICK_TABLE, tickRanges.internTable(terms.tickTable()));
        extensions.setValue(symbolId, SymbolExtensionTable.BAND_AMOUNT, terms.priceBandAmount());
        indexScale(symbolId);
        indexRules(symbolId);
    }

    /** Follows the last {@link #setDefinition} of a command. */
    public void finishDefinitions() {
        int length = scaleCodes.length;
        while (length > 0 && scaleCodes[length - 1] == Scale.DEFAULT_CODE) {
            length--;
        }
        scaleCodes = Arrays.copyOf(scaleCodes, length);
        distinctRules.clear();
    }

    /** Must precede the change of a symbol's scale. The stored amounts of the earlier days keep the scale that they had. */
    public void recordFormerScale(int symbolId, int tradingDay) {
        if (extensions.getValue(symbolId, SymbolExtensionTable.RESCALE_DAY) != tradingDay) {
            extensions.setValue(symbolId, SymbolExtensionTable.RESCALE_DAY, tradingDay);
            extensions.setValue(symbolId, SymbolExtensionTable.FORMER_SCALE, getScaleCode(symbolId));
        }
    }

    /** Returns whether the symbol's scale has changed since {@code tradingDay}. */
    public boolean hasFormerScale(int symbolId, int tradingDay) {
        return tradingDay < extensions.getValue(symbolId, SymbolExtensionTable.RESCALE_DAY);
    }

    public Scale getFormerScale(int symbolId) {
        return Scale.ofCode((int) extensions.getValue(symbolId, SymbolExtensionTable.FORMER_SCALE));
    }

    private Map<Integer, SymbolCatalog.FormerScale> copyFormerScales() {
        return IntStream.range(0, Math.min(size(), extensions.getRowLimit()))
                .filter(symbolId -> hasFormerScale(symbolId, 0))
                .boxed()
                .collect(Collectors.toMap(
                        symbolId -> symbolId,
                        symbolId -> new SymbolCatalog.FormerScale(
                                getFormerScale(symbolId),
                                extensions.getInt(symbolId, SymbolExtensionTable.RESCALE_DAY))));
    }

    SymbolCatalog copyCatalog() {
        if (hasUnindexedRules) {
            hasUnindexedRules = false;
            IntStream.range(0, size())
                    .filter(symbolId -> !isPlaceholder(symbolId))
                    .forEach(this::indexRules);
            distinctRules.clear();
        }
        if (catalog == null) {
            catalog = new SymbolCatalog(scaleCodes.clone(), rulesBySymbolId.clone(), copyFormerScales());
        }
        return catalog;
    }

    private void indexScale(int symbolId) {
        int scaleCode = getInt(symbolId, SCALE);
        if (symbolId >= scaleCodes.length && scaleCode != Scale.DEFAULT_CODE) {
            scaleCodes = Arrays.copyOf(scaleCodes, size());
        }
        if (symbolId < scaleCodes.length) {
            scaleCodes[symbolId] = (byte) scaleCode;
        }
    }

    private void indexRules(int symbolId) {
        if (symbolId >= rulesBySymbolId.length) {
            rulesBySymbolId = Arrays.copyOf(rulesBySymbolId, size());
        }
        TradingRules rules = new TradingRules(
                getScale(symbolId),
                get(symbolId, TICK_SIZE),
                get(symbolId, LOT_SIZE),
                tickRanges.getRanges(getInt(symbolId, TICK_TABLE)));
        rulesBySymbolId[symbolId] = distinctRules.computeIfAbsent(rules, Function.identity());
        catalog = null;
    }

    @Override
    protected void rebuildIndexes() {
        super.rebuildIndexes();
        scaleCodes = new byte[0];
        rulesBySymbolId = new TradingRules[0];
        catalog = null;
        hasUnindexedRules = true;
        IntStream.range(0, size()).forEach(this::indexScale);
        finishDefinitions();
        raisedSymbolIds.clear();
        for (int symbolId = 0; symbolId < size(); symbolId++) {
            raisedSymbolIds.set(
                    symbolId,
                    isSet(symbolId, RAISED_MAX_PRICE)
                            || get(symbolId, BUY_FACTOR) != get(symbolId, FACTOR)
                            || get(symbolId, SELL_VALUATION_PRICE) != getBandTopValue(symbolId));
        }
    }

    /** Returns the value of one whole unit at {@code price}, in the currency of the limits, with the price's decimal places but at least 4. */
    public long convertPrice(int symbolId, Column factorColumn, long price) {
        long storedFactor = factorColumn.get(getWords(), getOffset(symbolId));
        return storedFactor == 0 ? price : Valuation.convertPrice(price, storedFactor + Valuation.UNIT);
    }

    /** Returns the band top whose value is {@link #SELL_VALUATION_PRICE}. */
    public long getWorkingBandTop(int symbolId) {
        return Math.max(getBandTop(symbolId), RAISED_MAX_PRICE.get(getWords(), getOffset(symbolId)));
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
        return convertPrice(symbolId, FACTOR, getBandTop(symbolId));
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
        raisedSymbolIds.clear(symbolId);
    }

    /** A value of 0 leaves its column. Any other must exceed the column's. */
    public void raiseWorkingValuation(int symbolId, long sellPrice, long buyFactor, long bandTop) {
        set(symbolId, SELL_VALUATION_PRICE, Math.max(sellPrice, get(symbolId, SELL_VALUATION_PRICE)));
        set(symbolId, RAISED_MAX_PRICE, Math.max(bandTop, get(symbolId, RAISED_MAX_PRICE)));
        setFactor(symbolId, BUY_FACTOR, Math.max(buyFactor, getFactor(symbolId, BUY_FACTOR)));
        raisedSymbolIds.set(symbolId);
    }

    /** The caller must not modify the result. */
    public BitSet getRaisedSymbolIds() {
        return raisedSymbolIds;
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
        setFactor(symbolId, FACTOR, valuation.computeFactor(Scale.ofCode(getInt(symbolId, SCALE))));
    }
}
