package com.rakestone.engine.admin;

import static com.rakestone.engine.admin.Validation.requireRange;

import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.PositionCutoffs;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import com.rakestone.protocol.sbe.StagedExchangeRateDecoder;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds symbols, and changes their price bands and valuations. A change of prices costs in proportion to its rows. */
final class SymbolCommands {
    private final EngineServices services;
    private final OrderRevaluation revaluation;
    private final PositionRevaluation positionRevaluation;
    private final StagingTable staging;
    private final SymbolTable symbols;

    SymbolCommands(EngineServices services, OrderRevaluation revaluation, PositionRevaluation positionRevaluation) {
        this.positionRevaluation = positionRevaluation;
        this.revaluation = revaluation;
        this.services = services;
        staging = services.state().staging;
        symbols = services.state().symbols;
    }

    /** Returns the number of symbols in the prepared {@code rows}. */
    long applySymbols(StagedSymbols rows) {
        int[] symbolRows = rows.listSymbolRows();
        int[] definitionRows =
                IntStream.of(symbolRows).filter(row -> !rows.isPriceUpdate(row)).toArray();
        BitSet rescaledIds = new TermChanges(services.state(), rows).validateRows(definitionRows);
        Map<Integer, Valuation> valuations = collectValuations(rows, definitionRows, rescaledIds);
        revalueOrders(rows, symbolRows, valuations, rescaledIds);
        rescaledIds.stream()
                .filter(symbolId -> !symbols.isPlaceholder(symbolId))
                .forEach(symbolId -> symbols.recordFormerScale(
                        symbolId, services.state().group.getTradingDay()));
        for (int row : definitionRows) {
            rows.storeDefinition(row);
        }
        symbols.finishDefinitions();
        new PositionCutoffs(services).forgetExecutions(rescaledIds);
        storeValues(rows, symbolRows, valuations, rescaledIds);
        services.output().onReferenceDataChanged(services.state().copyReferenceData());
        return symbolRows.length;
    }

    /** As {@link #applySymbols}, for rows that do not change the reference data. */
    long setReferencePrices(StagedSymbols rows) {
        int[] symbolRows = rows.listSymbolRows();
        for (int row : symbolRows) {
            if (!rows.isPriceUpdate(row)) {
                throw new CommandRefusal("row " + row + " must have only a symbol and a referencePrice");
            }
        }
        changeValues(rows, symbolRows, Map.of());
        return symbolRows.length;
    }

    CommandEffect setExchangeRate(CommandEntryDecoder entry, StagedSymbols rows) {
        requireRange("rowCount", entry.rowCount(), 1, 1);
        List<Long> rates = staging.decodeRows(new StagedExchangeRateDecoder(), StagedExchangeRateDecoder::exchangeRate);
        requireRange("exchange rate row count", rates.size(), 1, 1);
        String currency = Validation.requireName("currency", entry.targetName());
        Map<Integer, Valuation> valuations = applyRates(Map.of(currency, rates.get(0)), Map.of());
        if (valuations.isEmpty()) {
            throw new CommandRefusal("no symbol has currency '" + currency + "'");
        }
        changeValues(rows, new int[0], valuations);
        return new CommandEffect(
                valuations.size(),
                new ResultData.ExchangeRate(
                        Valuation.IDENTITY.withExchangeRate(rates.get(0)).formatRate()));
    }

    /** Returns the valuations whose factors the rows change, by symbol ID. A rate also applies to the other symbols in its currency. */
    private Map<Integer, Valuation> collectValuations(StagedSymbols rows, int[] definitionRows, BitSet rescaledIds) {
        Map<Integer, Valuation> valuations = new TreeMap<>();
        Map<String, Long> ratesByCurrency = new HashMap<>();
        for (int row : definitionRows) {
            int symbolId = rows.getSymbolId(row);
            Valuation valuation = rows.getValuation(row);
            if (!valuation.currency().isEmpty()
                    && ratesByCurrency.computeIfAbsent(valuation.currency(), currency -> valuation.exchangeRate())
                            != valuation.exchangeRate()) {
                throw rows.createRefusal(
                        row, ": currency " + valuation.currency() + " has another exchange_rate in an earlier row");
            }
            boolean isChanged = !valuation.equals(symbols.getValuation(symbolId));
            if (isChanged && !rows.hasValuation(row)) {
                throw rows.createRefusal(row, " has a multiplier or a currency, which its row must keep or replace");
            }
            if (isChanged || rescaledIds.get(symbolId)) {
                valuations.put(symbolId, valuation);
            }
        }
        ratesByCurrency.entrySet().removeIf(rate -> !changesRate(rate.getKey(), rate.getValue()));
        return ratesByCurrency.isEmpty() ? valuations : applyRates(ratesByCurrency, valuations);
    }

    /** All symbols in a currency have one rate, so the first one decides. */
    private boolean changesRate(String currency, long rate) {
        return IntStream.range(0, symbols.size())
                .mapToObj(symbols::getValuation)
                .filter(valuation -> valuation.currency().equals(currency))
                .limit(1)
                .anyMatch(valuation -> valuation.exchangeRate() != rate);
    }

    /** Returns {@code changed}, and the new valuation of each other symbol in one of the currencies. */
    private Map<Integer, Valuation> applyRates(Map<String, Long> ratesByCurrency, Map<Integer, Valuation> changed) {
        Map<Integer, Valuation> valuations = new TreeMap<>(changed);
        for (int symbolId = 0; symbolId < symbols.size(); symbolId++) {
            Valuation valuation = symbols.getValuation(symbolId);
            Long rate = ratesByCurrency.get(valuation.currency());
            if (rate != null && !changed.containsKey(symbolId)) {
                valuations.put(symbolId, validateValuation(symbolId, valuation.withExchangeRate(rate)));
            }
        }
        return valuations;
    }

    private void changeValues(StagedSymbols rows, int[] symbolRows, Map<Integer, Valuation> valuations) {
        revalueOrders(rows, symbolRows, valuations, new BitSet());
        storeValues(rows, symbolRows, valuations, new BitSet());
    }

    /** Refuses the command for now, unless every working order and position is valued at least as high as the change requires. */
    private void revalueOrders(
            StagedSymbols rows, int[] symbolRows, Map<Integer, Valuation> valuations, BitSet rescaledIds) {
        Map<Integer, ValuationRise> rises = new LinkedHashMap<>();
        // A rescaled symbol has no order and no position, and its old and new values do not compare.
        BitSet visitedIds = (BitSet) rescaledIds.clone();
        for (int row : symbolRows) {
            int symbolId = rows.getSymbolId(row);
            if (!visitedIds.get(symbolId)) {
                visitedIds.set(symbolId);
                collectRise(
                        rises, symbolId, rows.getBandTop(row), valuations.isEmpty() ? null : valuations.get(symbolId));
            }
        }
        valuations.forEach((symbolId, valuation) -> {
            if (!visitedIds.get(symbolId)) {
                collectRise(rises, symbolId, symbols.getBandTop(symbolId), valuation);
            }
        });
        if (!rises.isEmpty()) {
            revaluation.startRevaluation(rises);
            BitSet raisedIds = new BitSet();
            rises.forEach((symbolId, rise) -> raisedIds.set(symbolId, rise.sellPrice() != 0));
            positionRevaluation.startRevaluation(raisedIds, true);
        }
        if (revaluation.isPending() || positionRevaluation.isRaising()) {
            throw CommandRefusal.ofTemporary(
                    "working sells or positions are still being revalued for the new price bands");
        }
    }

    /** {@code valuation} is null if the symbol keeps its own. */
    private void collectRise(
            Map<Integer, ValuationRise> rises, int symbolId, long bandTop, @Nullable Valuation valuation) {
        if (symbols.isPlaceholder(symbolId)) {
            return;
        }
        long factor = valuation == null
                ? symbols.getFactor(symbolId, SymbolTable.FACTOR)
                : valuation.computeFactor(symbols.getScale(symbolId));
        long price = Valuation.convertPrice(bandTop, factor);
        ValuationRise rise = new ValuationRise(
                price > getUnitValue(symbolId) ? price : 0,
                factor > symbols.getFactor(symbolId, SymbolTable.BUY_FACTOR) ? factor : 0,
                bandTop > symbols.getWorkingBandTop(symbolId) ? bandTop : 0);
        if (!rise.equals(ValuationRise.NONE)) {
            rises.put(symbolId, rise);
        }
    }

    private void storeValues(
            StagedSymbols rows, int[] symbolRows, Map<Integer, Valuation> valuations, BitSet rescaledIds) {
        long[] oldRowValues = IntStream.of(symbolRows)
                .mapToLong(row -> getUnitValue(rows.getSymbolId(row)))
                .toArray();
        BitSet changedIds = new BitSet();
        boolean hasFilledNotional = !valuations.isEmpty() && hasFilledNotional();
        valuations.forEach((symbolId, valuation) -> {
            long oldValue = getUnitValue(symbolId);
            storeValuation(symbolId, valuation, hasFilledNotional && !rescaledIds.get(symbolId));
            changedIds.set(symbolId, getUnitValue(symbolId) != oldValue);
        });
        for (int index = 0; index < symbolRows.length; index++) {
            int symbolId = rows.getSymbolId(symbolRows[index]);
            rows.storeBand(symbolRows[index]);
            changedIds.set(symbolId, getUnitValue(symbolId) != oldRowValues[index]);
        }
        positionRevaluation.startRevaluation(changedIds, false);
        positionRevaluation.reviewAccounts();
    }

    private long getUnitValue(int symbolId) {
        return symbols.get(symbolId, SymbolTable.SELL_VALUATION_PRICE);
    }

    private void storeValuation(int symbolId, Valuation valuation, boolean hasFilledNotional) {
        boolean mayHaveFills = !symbols.isPlaceholder(symbolId) && hasFilledNotional;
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

    private Valuation validateValuation(int symbolId, Valuation valuation) {
        valuation.findProblem(symbols.getScale(symbolId)).ifPresent(problem -> {
            throw new CommandRefusal("symbol '" + symbols.getName(symbolId) + "': " + problem);
        });
        return valuation;
    }
}
