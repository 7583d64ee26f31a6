package com.rakestone.engine.admin;

import static com.rakestone.engine.admin.Validation.requireRange;

import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.StagingStatusTable;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.engine.table.Column;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import com.rakestone.protocol.sbe.StagedExchangeRateDecoder;
import com.rakestone.protocol.sbe.StagedSymbolDecoder;
import com.rakestone.protocol.sbe.StagedValuedSymbolDecoder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Adds symbols, and changes their price bands and valuations. */
final class SymbolCommands implements RowHandler {
    private static final long BASIS_POINTS_PER_UNIT = 10_000;
    private static final Column TICK_SIZE = StagingTable.getFieldColumn(StagedSymbolDecoder.tickSizeEncodingOffset());
    private static final Column LOT_SIZE = StagingTable.getFieldColumn(StagedSymbolDecoder.lotSizeEncodingOffset());
    private static final Column REFERENCE_PRICE =
            StagingTable.getFieldColumn(StagedSymbolDecoder.referencePriceEncodingOffset());
    private static final Column BAND_BASIS_POINTS =
            StagingTable.getFieldColumn(StagedSymbolDecoder.priceBandBasisPointsEncodingOffset());

    private final EngineServices services;
    private final OrderRevaluation revaluation;
    private final PositionRevaluation positionRevaluation;
    private final StagingTable staging;
    private final SymbolTable symbols;
    /** Also reads a StagedSymbol, which the staging table pads with zeros. */
    private final StagedValuedSymbolDecoder decoder = new StagedValuedSymbolDecoder();

    SymbolCommands(EngineServices services, OrderRevaluation revaluation, PositionRevaluation positionRevaluation) {
        this.positionRevaluation = positionRevaluation;
        this.revaluation = revaluation;
        this.services = services;
        staging = services.state().staging;
        symbols = services.state().symbols;
    }

    @Override
    public void validateRow(int row) {
        int symbolId = findSymbolId(row);
        if (staging.getInt(row, StagingTable.ENTRY_TYPE) == StagedValuedSymbolDecoder.TEMPLATE_ID) {
            validateValuation(
                    decoder.symbol(), new Valuation(decoder.multiplier(), decoder.currency(), decoder.exchangeRate()));
        }
        if (isPriceUpdate(row)) {
            validatePriceUpdate(row, symbolId);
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
        long rowCount = storeRows(collectValuations());
        services.output().onReferenceDataChanged(services.state().copyReferenceData());
        return rowCount;
    }

    /** As {@link #applySymbols}, for rows that add no name to the reference data. */
    long setReferencePrices() {
        for (int row = 1; row <= staging.size(); row++) {
            if (!isPriceUpdate(row)) {
                throw new CommandRefusal("row " + row + " must have only a symbol and a referencePrice");
            }
        }
        return storeRows(Map.of());
    }

    CommandEffect setExchangeRate(CommandEntryDecoder entry) {
        requireRange("rowCount", entry.rowCount(), 1, 1);
        List<Long> rates = staging.decodeRows(new StagedExchangeRateDecoder(), StagedExchangeRateDecoder::exchangeRate);
        requireRange("exchange rate row count", rates.size(), 1, 1);
        String currency = Validation.requireName("currency", entry.targetName());
        Map<Integer, Valuation> valuations = applyRates(Map.of(currency, rates.get(0)), Map.of());
        if (valuations.isEmpty()) {
            throw new CommandRefusal("no symbol has currency '" + currency + "'");
        }
        changeSymbols(0, valuations);
        return new CommandEffect(
                valuations.size(),
                new ResultData.ExchangeRate(
                        Valuation.IDENTITY.withExchangeRate(rates.get(0)).formatRate()));
    }

    /** Returns the valuations that the staged rows change, by symbol ID. A rate also applies to the other symbols in its currency. */
    private Map<Integer, Valuation> collectValuations() {
        Map<Integer, Valuation> valuations = new TreeMap<>();
        Map<String, Long> ratesByCurrency = new HashMap<>();
        for (int row = 1; row <= staging.size(); row++) {
            int symbolId = staging.getInt(row, StagingTable.TARGET);
            staging.decodeRow(row, decoder);
            Valuation valuation = decoder.multiplier() == 0
                    ? Valuation.IDENTITY
                    : new Valuation(decoder.multiplier(), decoder.currency(), decoder.exchangeRate());
            if (isPriceUpdate(row)) {
                continue;
            }
            if (!valuation.currency().isEmpty()
                    && ratesByCurrency.computeIfAbsent(valuation.currency(), currency -> valuation.exchangeRate())
                            != valuation.exchangeRate()) {
                throw new CommandRefusal("symbol '" + decoder.symbol() + "': currency " + valuation.currency()
                        + " has another exchange_rate in an earlier row");
            }
            if (!valuation.equals(symbols.getValuation(symbolId))) {
                if (decoder.multiplier() == 0) {
                    throw new CommandRefusal("symbol '" + decoder.symbol()
                            + "' has a multiplier or a currency, which its row must keep or replace");
                }
                valuations.put(symbolId, valuation);
            }
        }
        return ratesByCurrency.isEmpty() ? valuations : applyRates(ratesByCurrency, valuations);
    }

    /** Returns {@code changed}, and the new valuation of each other symbol in one of the currencies. */
    private Map<Integer, Valuation> applyRates(Map<String, Long> ratesByCurrency, Map<Integer, Valuation> changed) {
        Map<Integer, Valuation> valuations = new TreeMap<>(changed);
        for (int symbolId = 0; symbolId < symbols.size(); symbolId++) {
            Valuation valuation = symbols.getValuation(symbolId);
            Long rate = ratesByCurrency.get(valuation.currency());
            if (rate != null && !changed.containsKey(symbolId)) {
                valuations.put(
                        symbolId, validateValuation(symbols.getName(symbolId), valuation.withExchangeRate(rate)));
            }
        }
        return valuations;
    }

    private long storeRows(Map<Integer, Valuation> valuations) {
        changeSymbols(staging.size(), valuations);
        return staging.size();
    }

    /** Stores the first {@code rowCount} staged symbols and {@code valuations}, once the working orders allow for them. */
    private void changeSymbols(int rowCount, Map<Integer, Valuation> valuations) {
        // By symbol ID; 0 for a symbol that does not change.
        long[] maxPrices = new long[symbols.size()];
        valuations.keySet().forEach(symbolId -> maxPrices[symbolId] = symbols.get(symbolId, SymbolTable.MAX_PRICE));
        for (int row = 1; row <= rowCount; row++) {
            int symbolId = staging.getInt(row, StagingTable.TARGET);
            maxPrices[symbolId] = getMaxPrice(row, symbolId);
        }
        revalueOrders(maxPrices, valuations);
        long[] oldValues = new long[symbols.size()];
        Arrays.setAll(oldValues, this::getUnitValue);
        boolean hasFilledNotional = !valuations.isEmpty() && hasFilledNotional();
        valuations.forEach((symbolId, valuation) -> storeValuation(symbolId, valuation, hasFilledNotional));
        for (int row = 1; row <= rowCount; row++) {
            storeRow(row);
        }
        positionRevaluation.startRevaluation(
                selectSymbols(symbolId -> getUnitValue(symbolId) != oldValues[symbolId]), false);
        positionRevaluation.reviewAccounts();
    }

    private long getUnitValue(int symbolId) {
        return symbols.get(symbolId, SymbolTable.SELL_VALUATION_PRICE);
    }

    private BitSet selectSymbols(IntPredicate filter) {
        BitSet symbolIds = new BitSet(symbols.size());
        for (int symbolId = 0; symbolId < symbols.size(); symbolId++) {
            if (filter.test(symbolId)) {
                symbolIds.set(symbolId);
            }
        }
        return symbolIds;
    }

    /** Refuses the command for now, unless every working order and position is valued at least as high as the change requires. */
    private void revalueOrders(long[] maxPrices, Map<Integer, Valuation> valuations) {
        long[] raisedPrices = new long[maxPrices.length];
        long[] raisedFactors = new long[maxPrices.length];
        long[] raisedTops = new long[maxPrices.length];
        boolean isRaised = false;
        for (int symbolId = 0; symbolId < maxPrices.length; symbolId++) {
            if (maxPrices[symbolId] != 0 && symbols.isSet(symbolId, SymbolTable.MAX_PRICE)) {
                Valuation valuation = valuations.isEmpty() ? null : valuations.get(symbolId);
                long factor =
                        valuation == null ? symbols.getFactor(symbolId, SymbolTable.FACTOR) : valuation.computeFactor();
                long price = Valuation.convertPrice(maxPrices[symbolId], factor);
                raisedPrices[symbolId] = price > symbols.get(symbolId, SymbolTable.SELL_VALUATION_PRICE) ? price : 0;
                raisedFactors[symbolId] = factor > symbols.getFactor(symbolId, SymbolTable.BUY_FACTOR) ? factor : 0;
                raisedTops[symbolId] =
                        maxPrices[symbolId] > symbols.getWorkingBandTop(symbolId) ? maxPrices[symbolId] : 0;
                isRaised |= (raisedPrices[symbolId] | raisedFactors[symbolId] | raisedTops[symbolId]) != 0;
            }
        }
        if (isRaised) {
            revaluation.startRevaluation(raisedPrices, raisedFactors, raisedTops);
            positionRevaluation.startRevaluation(selectSymbols(symbolId -> raisedPrices[symbolId] != 0), true);
        }
        if (revaluation.isPending() || positionRevaluation.isRaising()) {
            throw CommandRefusal.ofTemporary(
                    "working sells or positions are still being revalued for the new price bands");
        }
    }

    private void storeValuation(int symbolId, Valuation valuation, boolean hasFilledNotional) {
        boolean mayHaveFills = symbols.isSet(symbolId, SymbolTable.MAX_PRICE) && hasFilledNotional;
        symbols.setValuation(symbolId, valuation);
        symbols.resetWorkingValuation(symbolId);
        long factor = symbols.getFactor(symbolId, SymbolTable.FACTOR);
        symbols.setFactor(
                symbolId,
                SymbolTable.BUST_FACTOR,
                mayHaveFills ? Math.min(factor, symbols.getFactor(symbolId, SymbolTable.BUST_FACTOR)) : factor);
    }

    private boolean hasFilledNotional() {
        AccountTable accounts = services.state().accounts;
        return IntStream.range(0, accounts.size())
                .anyMatch(accountId -> accounts.isSet(accountId, AccountTable.FILLED_NOTIONAL));
    }

    private static Valuation validateValuation(String symbol, Valuation valuation) {
        valuation.findProblem().ifPresent(problem -> {
            throw new CommandRefusal("symbol '" + symbol + "': " + problem);
        });
        return valuation;
    }

    /** Returns whether the row keeps the symbol's tick size, lot size and band width. */
    private boolean isPriceUpdate(int row) {
        return staging.get(row, TICK_SIZE) == 0 && staging.get(row, LOT_SIZE) == 0;
    }

    private void validatePriceUpdate(int row, int symbolId) {
        if (symbolId < 0) {
            throw new CommandRefusal("unknown symbol '" + decoder.symbol() + "'");
        }
        if (!symbols.isSet(symbolId, SymbolTable.REFERENCE_PRICE)) {
            throw new CommandRefusal("symbol '" + decoder.symbol()
                    + "' has no stored band width; run 'symbols apply' once with version 3 active");
        }
        requireRange(
                "referencePrice",
                staging.get(row, REFERENCE_PRICE),
                1,
                Long.MAX_VALUE / Math.max(1, getBasisPoints(row, symbolId)));
    }

    private int findSymbolId(int row) {
        return symbols.findId(staging.decodeRow(row, decoder).buffer(), StagedSymbolDecoder.symbolEncodingOffset());
    }

    private void storeRow(int row) {
        int symbolId = staging.getInt(row, StagingTable.TARGET);
        long price = staging.get(row, REFERENCE_PRICE);
        if (!isPriceUpdate(row)) {
            symbols.set(symbolId, SymbolTable.TICK_SIZE, staging.get(row, TICK_SIZE));
            symbols.set(symbolId, SymbolTable.LOT_SIZE, staging.get(row, LOT_SIZE));
        }
        symbols.set(symbolId, SymbolTable.REFERENCE_PRICE, price);
        symbols.set(symbolId, SymbolTable.BAND_BASIS_POINTS, getBasisPoints(row, symbolId));
        symbols.set(symbolId, SymbolTable.MIN_PRICE, Math.max(1, price - getBandDistance(row, symbolId)));
        symbols.set(symbolId, SymbolTable.MAX_PRICE, getMaxPrice(row, symbolId));
        symbols.resetWorkingValuation(symbolId);
    }

    private long getMaxPrice(int row, int symbolId) {
        return Amounts.addSaturated(staging.get(row, REFERENCE_PRICE), getBandDistance(row, symbolId));
    }

    private long getBandDistance(int row, int symbolId) {
        return staging.get(row, REFERENCE_PRICE) * getBasisPoints(row, symbolId) / BASIS_POINTS_PER_UNIT;
    }

    private long getBasisPoints(int row, int symbolId) {
        return isPriceUpdate(row)
                ? symbols.get(symbolId, SymbolTable.BAND_BASIS_POINTS)
                : staging.getInt(row, BAND_BASIS_POINTS);
    }
}
