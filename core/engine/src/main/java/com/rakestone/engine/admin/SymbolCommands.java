package com.rakestone.engine.admin;

import static com.rakestone.engine.admin.Validation.requireRange;

import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.StagingStatusTable;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.protocol.sbe.StagedSymbolDecoder;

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
        if (findSymbolId(row) < 0) {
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
        for (int row = 1; row <= rowCount; row++) {
            storeRow(row);
        }
        services.output().onReferenceDataChanged(services.state().copyReferenceData());
        return rowCount;
    }

    private int findSymbolId(int row) {
        return symbols.findId(staging.decodeRow(row, decoder).buffer(), StagedSymbolDecoder.symbolEncodingOffset());
    }

    /** Returns whether the row raises the valuation price of a symbol that can have orders. */
    private boolean collectRaisedPrice(int row, long[] raisedPrices) {
        int symbolId = staging.getInt(row, StagingTable.TARGET);
        staging.decodeRow(row, decoder);
        boolean isRaised = symbols.isSet(symbolId, SymbolTable.MAX_PRICE)
                && getMaxPrice() > symbols.get(symbolId, SymbolTable.SELL_VALUATION_PRICE);
        raisedPrices[symbolId] = isRaised ? getMaxPrice() : 0;
        return isRaised;
    }

    private void storeRow(int row) {
        int symbolId = staging.getInt(row, StagingTable.TARGET);
        staging.decodeRow(row, decoder);
        symbols.set(symbolId, SymbolTable.TICK_SIZE, decoder.tickSize());
        symbols.set(symbolId, SymbolTable.LOT_SIZE, decoder.lotSize());
        symbols.set(symbolId, SymbolTable.MIN_PRICE, Math.max(1, decoder.referencePrice() - getBandDistance()));
        symbols.set(symbolId, SymbolTable.MAX_PRICE, getMaxPrice());
        symbols.set(symbolId, SymbolTable.SELL_VALUATION_PRICE, getMaxPrice());
    }

    private long getMaxPrice() {
        return Amounts.addSaturated(decoder.referencePrice(), getBandDistance());
    }

    private long getBandDistance() {
        return decoder.referencePrice() * decoder.priceBandBasisPoints() / BASIS_POINTS_PER_UNIT;
    }
}
