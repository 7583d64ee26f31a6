package com.rakestone.engine.admin;

import static com.rakestone.engine.admin.Validation.requireRange;

import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.risk.Exposure;
import com.rakestone.engine.state.StagingStatusTable;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.protocol.Rule;
import com.rakestone.protocol.sbe.StagedSymbolDecoder;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Adds symbols and moves their price bands. */
final class SymbolCommands implements RowHandler {
    private static final long BASIS_POINTS_PER_UNIT = 10_000;

    private final EngineServices services;
    private final SellRevaluation revaluation;
    private final StagingTable staging;
    private final SymbolTable symbols;
    private final StagedSymbolDecoder decoder = new StagedSymbolDecoder();

    SymbolCommands(EngineServices services, SellRevaluation revaluation) {
        this.revaluation = revaluation;
        this.services = services;
        staging = services.state().staging;
        symbols = services.state().symbols;
    }

    @Override
    public void validateRow(int row) {
        int symbolId = findSymbolId(row);
        if (isPriceUpdate()) {
            validatePriceUpdate(Validation.requireKnownName("symbol", symbols, decoder.symbol()));
            return;
        }
        if (symbolId < 0) {
            if (Validation.requireName("symbol", decoder.symbol()).equals(LimitValues.ALL_SYMBOLS)) {
                throw new CommandRefusal("symbol '" + LimitValues.ALL_SYMBOLS + "' is reserved");
            }
            staging.status.add(StagingStatusTable.NEW_SYMBOL_COUNT, 1);
        }
        try {
            long price = requireRange("referencePrice", decoder.referencePrice(), 1, Long.MAX_VALUE);
            requireRange("priceBandBasisPoints", decoder.priceBandBasisPoints(), 0, Long.MAX_VALUE / price);
            requireRange("tickSize", decoder.tickSize(), 1, Long.MAX_VALUE);
            requireRange("lotSize", decoder.lotSize(), 1, Long.MAX_VALUE);
        } catch (CommandRefusal refusal) {
            throw new CommandRefusal("symbol '" + decoder.symbol() + "': " + refusal.getDetail());
        }
    }

    @Override
    public void prepareRow(int row) {
        int symbolId = findSymbolId(row);
        staging.set(row, StagingTable.TARGET, symbolId >= 0 ? symbolId : symbols.addPlaceholder(decoder.symbol()));
    }

    /** Returns the number of prepared rows. */
    long applySymbols() {
        long rowCount = storeRows();
        services.output().onReferenceDataChanged(services.state().copyReferenceData());
        return rowCount;
    }

    /** As {@link #applySymbols}, for rows that add no name to the reference data. */
    long setReferencePrices() {
        for (int row = 1; row <= staging.size(); row++) {
            staging.decodeRow(row, decoder);
            if (!isPriceUpdate()) {
                throw new CommandRefusal("row " + row + " must have only a symbol and a referencePrice");
            }
        }
        return storeRows();
    }

    private long storeRows() {
        int rowCount = staging.size();
        long[] raisedPrices = new long[symbols.size()];
        boolean hasRaisedPrice = false;
        for (int row = 1; row <= rowCount; row++) {
            hasRaisedPrice |= collectRaisedPrice(row, raisedPrices);
        }
        if (hasRaisedPrice) {
            revaluation.startRevaluation(raisedPrices);
        }
        if (revaluation.isPending()) {
            throw CommandRefusal.ofTemporary("working sells are still being revalued for the new price bands");
        }
        BitSet movedSymbolIds = new BitSet();
        for (int row = 1; row <= rowCount; row++) {
            int symbolId = staging.getInt(row, StagingTable.TARGET);
            long oldMaxPrice = symbols.get(symbolId, SymbolTable.MAX_PRICE);
            storeRow(row);
            movedSymbolIds.set(symbolId, symbols.get(symbolId, SymbolTable.MAX_PRICE) != oldMaxPrice);
        }
        Exposure exposure = services.exposure();
        IntStream.of(exposure.getOpenNotionals().revalueSymbols(movedSymbolIds)).forEach(exposure::reviewAccount);
        return rowCount;
    }

    /** Returns whether the decoded row keeps the symbol's tick size, lot size and band width. */
    private boolean isPriceUpdate() {
        return decoder.tickSize() == 0
                && decoder.lotSize() == 0
                && services.state().group.isActive(Rule.REFERENCE_PRICE_UPDATES);
    }

    private void validatePriceUpdate(int symbolId) {
        if (!symbols.isSet(symbolId, SymbolTable.REFERENCE_PRICE)) {
            throw new CommandRefusal("symbol '" + decoder.symbol()
                    + "' has no stored band width; run 'symbols apply' once with version 3 active");
        }
        requireRange(
                "referencePrice", decoder.referencePrice(), 1, Long.MAX_VALUE / Math.max(1, getBasisPoints(symbolId)));
    }

    private int findSymbolId(int row) {
        return symbols.findId(staging.decodeRow(row, decoder).buffer(), StagedSymbolDecoder.symbolEncodingOffset());
    }

    /** Returns whether the row raises the valuation price of a symbol that can have orders. */
    private boolean collectRaisedPrice(int row, long[] raisedPrices) {
        int symbolId = staging.getInt(row, StagingTable.TARGET);
        staging.decodeRow(row, decoder);
        boolean isRaised = symbols.isSet(symbolId, SymbolTable.MAX_PRICE)
                && getMaxPrice(symbolId) > symbols.get(symbolId, SymbolTable.SELL_VALUATION_PRICE);
        raisedPrices[symbolId] = isRaised ? getMaxPrice(symbolId) : 0;
        return isRaised;
    }

    private void storeRow(int row) {
        int symbolId = staging.getInt(row, StagingTable.TARGET);
        staging.decodeRow(row, decoder);
        if (!isPriceUpdate()) {
            symbols.set(symbolId, SymbolTable.TICK_SIZE, decoder.tickSize());
            symbols.set(symbolId, SymbolTable.LOT_SIZE, decoder.lotSize());
        }
        if (services.state().group.isActive(Rule.REFERENCE_PRICE_UPDATES)) {
            symbols.set(symbolId, SymbolTable.REFERENCE_PRICE, decoder.referencePrice());
            symbols.set(symbolId, SymbolTable.BAND_BASIS_POINTS, getBasisPoints(symbolId));
        }
        symbols.set(symbolId, SymbolTable.MIN_PRICE, Math.max(1, decoder.referencePrice() - getBandDistance(symbolId)));
        symbols.set(symbolId, SymbolTable.MAX_PRICE, getMaxPrice(symbolId));
        symbols.set(symbolId, SymbolTable.SELL_VALUATION_PRICE, getMaxPrice(symbolId));
    }

    private long getMaxPrice(int symbolId) {
        return Amounts.addSaturated(decoder.referencePrice(), getBandDistance(symbolId));
    }

    private long getBandDistance(int symbolId) {
        return decoder.referencePrice() * getBasisPoints(symbolId) / BASIS_POINTS_PER_UNIT;
    }

    private long getBasisPoints(int symbolId) {
        return isPriceUpdate() ? symbols.get(symbolId, SymbolTable.BAND_BASIS_POINTS) : decoder.priceBandBasisPoints();
    }
}
