package com.rakestone.engine.admin;

import static com.rakestone.engine.admin.Validation.requireRange;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.StagingStatusTable;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.SymbolExtensionTable;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.engine.state.TickRangeTable;
import com.rakestone.engine.table.Column;
import com.rakestone.protocol.FixedPoint;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.reference.TickRange;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.protocol.sbe.StagedExtendedSymbolDecoder;
import com.rakestone.protocol.sbe.StagedSymbolDecoder;
import com.rakestone.protocol.sbe.StagedTickRangeDecoder;
import com.rakestone.protocol.sbe.StagedValuedSymbolDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Validates and reads the staged rows of symbols: definitions, price updates, and the tick ranges that precede their definitions. */
final class StagedSymbols implements RowHandler {
    private static final long BASIS_POINTS_PER_UNIT = 10_000;

    private static final Column TICK_SIZE = StagingTable.getFieldColumn(StagedSymbolDecoder.tickSizeEncodingOffset());
    private static final Column LOT_SIZE = StagingTable.getFieldColumn(StagedSymbolDecoder.lotSizeEncodingOffset());
    private static final Column REFERENCE_PRICE =
            StagingTable.getFieldColumn(StagedSymbolDecoder.referencePriceEncodingOffset());
    private static final Column BAND_BASIS_POINTS =
            StagingTable.getFieldColumn(StagedSymbolDecoder.priceBandBasisPointsEncodingOffset());
    private static final Column MULTIPLIER =
            StagingTable.getFieldColumn(StagedValuedSymbolDecoder.multiplierEncodingOffset());

    private final StagingTable staging;
    private final SymbolTable symbols;

    /** Also reads the shorter rows of a symbol, which the staging table pads with zeros. */
    private final StagedExtendedSymbolDecoder decoder = new StagedExtendedSymbolDecoder();

    private final StagedTickRangeDecoder rangeDecoder = new StagedTickRangeDecoder();

    StagedSymbols(State state) {
        staging = state.staging;
        symbols = state.symbols;
    }

    @Override
    public void validateRow(int row) {
        if (!isSymbolRow(row)) {
            return;
        }
        int symbolId = findSymbolId(row);
        if (isPriceUpdate(row)) {
            validatePriceUpdate(row, symbolId);
            return;
        }
        if (symbolId < 0) {
            String name = Validation.requireName("symbol", decoder.symbol());
            if (name.equals(LimitValues.ALL_SYMBOLS) || name.startsWith(Command.QuerySymbols.OPTION_MASK_PREFIX)) {
                throw new CommandRefusal("symbol '" + name + "' is reserved");
            }
            staging.status.add(StagingStatusTable.NEW_SYMBOL_COUNT, 1);
        }
        try {
            validateDefinition(row);
        } catch (CommandRefusal refusal) {
            throw createRefusal(row, ": " + refusal.getDetail());
        }
    }

    @Override
    public void prepareRow(int row) {
        if (!isSymbolRow(row)) {
            return;
        }
        int symbolId = findSymbolId(row);
        staging.set(row, StagingTable.TARGET, symbolId >= 0 ? symbolId : symbols.addPlaceholder(decoder.symbol()));
        List<TickRange> tickTable =
                isPriceUpdate(row) ? List.of() : getTerms(row).tickTable();
        if (!symbols.tickRanges.canIntern(tickTable)) {
            throw createRefusal(
                    row, ": the distinct tick tables would exceed " + TickRangeTable.MAX_ROW_COUNT + " ranges");
        }
        symbols.tickRanges.internTable(tickTable);
    }

    int[] listSymbolRows() {
        return IntStream.rangeClosed(1, staging.size())
                .filter(this::isSymbolRow)
                .toArray();
    }

    /** The row must be prepared. */
    int getSymbolId(int row) {
        return staging.getInt(row, StagingTable.TARGET);
    }

    /** Returns whether the row changes only the reference price. */
    boolean isPriceUpdate(int row) {
        return staging.get(row, TICK_SIZE) == 0 && staging.get(row, LOT_SIZE) == 0;
    }

    boolean hasValuation(int row) {
        return staging.isSet(row, MULTIPLIER);
    }

    Valuation getValuation(int row) {
        return hasValuation(row)
                ? new Valuation(
                        staging.decodeRow(row, decoder).multiplier(), decoder.currency(), decoder.exchangeRate())
                : Valuation.IDENTITY;
    }

    boolean hasTerms(int row) {
        return staging.getInt(row, StagingTable.ENTRY_TYPE) == StagedExtendedSymbolDecoder.TEMPLATE_ID;
    }

    /** Throws {@link CommandRefusal} if the row names other rows than earlier tick ranges. */
    SymbolTerms getTerms(int row) {
        if (!hasTerms(row)) {
            return SymbolTerms.DEFAULT;
        }
        int firstRow = staging.decodeRow(row, decoder).firstTickRow();
        int rowCount = decoder.tickRowCount();
        List<TickRange> tickTable = rowCount == 0
                ? List.of()
                : readTickTable((int) requireRange("firstTickRow", firstRow, 1, row - rowCount), rowCount);
        staging.decodeRow(row, decoder);
        return new SymbolTerms(
                Scale.ofCode(decoder.scale()),
                decoder.allowsNegativePrices() != 0,
                decoder.priceBandAmount(),
                tickTable);
    }

    /** Returns the higher magnitude of the new band's two ends. */
    long getBandTop(int row) {
        return Amounts.addSaturated(Math.abs(getReferencePrice(row, getSymbolId(row))), getBandDistance(row));
    }

    void storeDefinition(int row) {
        symbols.setDefinition(getSymbolId(row), staging.get(row, TICK_SIZE), staging.get(row, LOT_SIZE), getTerms(row));
    }

    /** Follows {@link #storeDefinition}, and the change of the symbol's valuation. */
    void storeBand(int row) {
        int symbolId = getSymbolId(row);
        long price = getReferencePrice(row, symbolId);
        long distance = getBandDistance(row);
        symbols.set(symbolId, SymbolTable.REFERENCE_PRICE, price);
        symbols.set(symbolId, SymbolTable.BAND_BASIS_POINTS, getBasisPoints(row, symbolId));
        symbols.set(
                symbolId,
                SymbolTable.MIN_PRICE,
                symbols.allowsNegativePrices(symbolId) ? price - distance : Math.max(1, price - distance));
        symbols.set(symbolId, SymbolTable.MAX_PRICE, Amounts.addSaturated(price, distance));
        symbols.resetWorkingValuation(symbolId);
    }

    /** {@code problem} follows the symbol's name. */
    CommandRefusal createRefusal(int row, String problem) {
        return new CommandRefusal("symbol '" + staging.decodeRow(row, decoder).symbol() + "'" + problem);
    }

    private void validateDefinition(int row) {
        SymbolTerms terms = getTerms(row);
        boolean statesValuation = hasValuation(row)
                || staging.getInt(row, StagingTable.ENTRY_TYPE) == StagedValuedSymbolDecoder.TEMPLATE_ID;
        terms.findProblem()
                .or(() -> statesValuation
                        ? new Valuation(
                                        staging.decodeRow(row, decoder).multiplier(),
                                        decoder.currency(),
                                        decoder.exchangeRate())
                                .findProblem(terms.scale())
                        : Optional.empty())
                .ifPresent(problem -> {
                    throw new CommandRefusal(problem);
                });
        boolean isSigned = terms.allowsNegativePrices();
        long price = requireRange(
                "referencePrice",
                staging.get(row, REFERENCE_PRICE),
                isSigned ? -SymbolTerms.MAX_SIGNED_PRICE : 1,
                isSigned ? SymbolTerms.MAX_SIGNED_PRICE : Long.MAX_VALUE);
        long basisPoints = requireRange(
                "priceBandBasisPoints",
                staging.getInt(row, BAND_BASIS_POINTS),
                0,
                Long.MAX_VALUE / Math.max(1, Math.abs(price)));
        validateSignedBand(isSigned, price, basisPoints, terms.priceBandAmount());
        requireRange("tickSize", staging.get(row, TICK_SIZE), 1, Long.MAX_VALUE);
        requireRange("lotSize", staging.get(row, LOT_SIZE), 1, Long.MAX_VALUE);
    }

    private void validatePriceUpdate(int row, int symbolId) {
        if (symbolId < 0) {
            throw new CommandRefusal("unknown symbol '" + decoder.symbol() + "'");
        }
        boolean isSigned = symbols.allowsNegativePrices(symbolId);
        if (!isSigned && !symbols.isSet(symbolId, SymbolTable.REFERENCE_PRICE)) {
            throw createRefusal(row, " has no stored band width; run 'symbols apply' once with version 3 active");
        }
        long price = getReferencePrice(row, symbolId);
        if (price == FixedPoint.INEXPRESSIBLE) {
            throw createRefusal(
                    row, " has " + symbols.getScale(symbolId) + ", which cannot express its referencePrice");
        }
        long maxPrice = Long.MAX_VALUE / Math.max(1, getBasisPoints(row, symbolId));
        requireRange("referencePrice", price, isSigned ? -maxPrice : 1, maxPrice);
        validateSignedBand(isSigned, price, getBasisPoints(row, symbolId), getBandAmount(row, symbolId));
    }

    private static void validateSignedBand(boolean isSigned, long price, long basisPoints, long bandAmount) {
        if (isSigned) {
            long bandTop = Amounts.addSaturated(Math.abs(price), computeDistance(price, basisPoints, bandAmount));
            requireRange("the band's highest magnitude", bandTop, 1, SymbolTerms.MAX_SIGNED_PRICE);
        }
    }

    private List<TickRange> readTickTable(int firstRow, int rowCount) {
        List<TickRange> ranges = new ArrayList<>(rowCount);
        for (int row = firstRow; row < firstRow + rowCount; row++) {
            if (isSymbolRow(row)) {
                throw new CommandRefusal("row " + row + " is not a tick range");
            }
            ranges.add(new TickRange(staging.decodeRow(row, rangeDecoder).minPrice(), rangeDecoder.tickSize()));
        }
        return ranges;
    }

    private boolean isSymbolRow(int row) {
        return staging.getInt(row, StagingTable.ENTRY_TYPE) != StagedTickRangeDecoder.TEMPLATE_ID;
    }

    private int findSymbolId(int row) {
        return symbols.findId(staging.decodeRow(row, decoder).buffer(), StagedSymbolDecoder.symbolEncodingOffset());
    }

    /** A price update is converted from the scale that it states, because its feed may have started before a change of the scale. */
    private long getReferencePrice(int row, int symbolId) {
        long price = staging.get(row, REFERENCE_PRICE);
        if (!isPriceUpdate(row)) {
            return price;
        }
        Scale statedScale =
                hasTerms(row) ? Scale.ofCode(staging.decodeRow(row, decoder).scale()) : Scale.DEFAULT;
        return FixedPoint.rescaleExactly(
                price, statedScale.priceDecimals(), symbols.getScale(symbolId).priceDecimals());
    }

    private long getBandDistance(int row) {
        int symbolId = getSymbolId(row);
        return computeDistance(
                getReferencePrice(row, symbolId), getBasisPoints(row, symbolId), getBandAmount(row, symbolId));
    }

    private static long computeDistance(long price, long basisPoints, long bandAmount) {
        return Math.max(bandAmount, Math.abs(price) * basisPoints / BASIS_POINTS_PER_UNIT);
    }

    private long getBandAmount(int row, int symbolId) {
        if (isPriceUpdate(row)) {
            return symbols.extensions.getValue(symbolId, SymbolExtensionTable.BAND_AMOUNT);
        }
        return hasTerms(row) ? staging.decodeRow(row, decoder).priceBandAmount() : 0;
    }

    private long getBasisPoints(int row, int symbolId) {
        return isPriceUpdate(row)
                ? symbols.get(symbolId, SymbolTable.BAND_BASIS_POINTS)
                : staging.getInt(row, BAND_BASIS_POINTS);
    }
}
