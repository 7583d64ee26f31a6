package com.rakestone.engine.admin;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.protocol.reference.SymbolOption;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Lists open orders and symbols, one bounded page at a time. */
public final class ListQueries {
    private static final int MAX_ROW_COUNT = 1024;
    private static final int MAX_SCANNED_ORDER_COUNT = 1 << 17;
    private static final int MAX_SCANNED_SYMBOL_COUNT = 1 << 16;
    private static final Pattern OPTION_MASK =
            Pattern.compile(Pattern.quote(Command.QuerySymbols.OPTION_MASK_PREFIX) + "(\\d{1,9})");
    private static final Pattern FORMER_SCALE_DAY =
            Pattern.compile(Pattern.quote(Command.QuerySymbols.FORMER_SCALE_PREFIX) + "(\\d{1,9})");

    private final State state;

    public ListQueries(State state) {
        this.state = state;
    }

    /** Returns the order that has the ID {@code clientOrderId} in its chain, if its row still exists. */
    public Optional<ResultData.OrderRow> findOrder(int strategyId, long clientOrderId) {
        int order = state.orders.findRow(strategyId, clientOrderId);
        if (order == NO_ROW) {
            order = state.replaceChainIndex.findOrder(strategyId, clientOrderId);
        }
        return order == NO_ROW ? Optional.empty() : Optional.of(describeOrder(order));
    }

    /** {@code cursor} is an order row. */
    ResultData listOrders(HaltScope scope, int targetId, int cursor) {
        Validation.requireRange("cursor", cursor, 0, Integer.MAX_VALUE - MAX_SCANNED_ORDER_COUNT);
        int rowLimit = state.orders.getRowLimit();
        int endRow = Math.min(rowLimit, cursor + MAX_SCANNED_ORDER_COUNT);
        List<ResultData.OrderRow> rows = new ArrayList<>();
        int row = cursor;
        for (; row < endRow && rows.size() < MAX_ROW_COUNT; row += Long.SIZE) {
            for (long bits = state.orderScopes.matchOrders(scope, targetId, row); bits != 0; bits &= bits - 1) {
                rows.add(describeOrder(row + Long.numberOfTrailingZeros(bits)));
            }
        }
        return createPage(new ResultData.OrderRows(rows), row, rowLimit);
    }

    /** {@code cursor} is a symbol ID. An empty {@code symbol} selects every symbol. */
    ResultData listSymbols(String symbol, int cursor) {
        if (symbol.equals(Command.QuerySymbols.SCALED.symbol())) {
            return listCustomizedSymbols(
                    SymbolOption.PRICE_DECIMALS.getMask() | SymbolOption.QUANTITY_DECIMALS.getMask(), cursor);
        }
        Matcher optionMask = OPTION_MASK.matcher(symbol);
        if (optionMask.matches()) {
            return listCustomizedSymbols(Integer.parseInt(optionMask.group(1)), cursor);
        }
        Matcher formerScaleDay = FORMER_SCALE_DAY.matcher(symbol);
        if (formerScaleDay.matches()) {
            int tradingDay = Integer.parseInt(formerScaleDay.group(1));
            return scanSymbols(id -> state.symbols.hasFormerScale(id, tradingDay), this::describeFormerScale, cursor);
        }
        if (!symbol.isEmpty()) {
            return new ResultData.SymbolRows(
                    List.of(describeSymbol(Validation.requireKnownName("symbol", state.symbols, symbol))));
        }
        Validation.requireRange("cursor", cursor, 0, state.symbols.size());
        int endId = Math.min(state.symbols.size(), cursor + MAX_ROW_COUNT);
        return createPage(
                new ResultData.SymbolRows(IntStream.range(cursor, endId)
                        .filter(symbolId -> !state.symbols.isPlaceholder(symbolId))
                        .mapToObj(this::describeSymbol)
                        .toList()),
                endId,
                state.symbols.size());
    }

    private ResultData listCustomizedSymbols(int optionMask, int cursor) {
        return scanSymbols(id -> (state.symbols.findCustomOptions(id) & optionMask) != 0, this::describeSymbol, cursor);
    }

    private ResultData scanSymbols(IntPredicate filter, IntFunction<ResultData.SymbolRow> describer, int cursor) {
        SymbolTable symbols = state.symbols;
        Validation.requireRange("cursor", cursor, 0, symbols.size());
        int endId = Math.min(symbols.size(), cursor + MAX_SCANNED_SYMBOL_COUNT);
        int[] symbolIds = IntStream.range(cursor, endId)
                .filter(symbolId -> !symbols.isPlaceholder(symbolId) && filter.test(symbolId))
                .limit(MAX_ROW_COUNT)
                .toArray();
        return createPage(
                new ResultData.SymbolRows(
                        IntStream.of(symbolIds).mapToObj(describer).toList()),
                symbolIds.length == MAX_ROW_COUNT ? symbolIds[MAX_ROW_COUNT - 1] + 1 : endId,
                symbols.size());
    }

    private static ResultData createPage(ResultData rows, int nextCursor, int endCursor) {
        return nextCursor < endCursor ? new ResultData.Page(rows, nextCursor) : rows;
    }

    private ResultData.OrderRow describeOrder(int order) {
        OrderTable orders = state.orders;
        PositionKey key = PositionKey.ofPosition(state, orders.getInt(order, OrderTable.POSITION));
        return new ResultData.OrderRow(
                orders.getInt(order, OrderTable.STRATEGY_ID),
                orders.get(order, OrderTable.ORDER_ID),
                orders.getCurrentId(order),
                state.getVenueId(order),
                key.account(),
                key.symbol(),
                orders.getSide(order),
                orders.get(order, OrderTable.QUANTITY),
                orders.getFilledQuantity(order),
                orders.get(order, OrderTable.PRICE),
                !orders.isCancelable(order));
    }

    private ResultData.SymbolRow describeFormerScale(int symbolId) {
        SymbolTable symbols = state.symbols;
        Optional<SymbolTerms> terms = Optional.of(SymbolTerms.ofScale(symbols.getFormerScale(symbolId)));
        return new ResultData.SymbolRow(
                symbols.getName(symbolId), 0, 0, 0, 0, 0, symbols.getValuation(symbolId), 0, terms);
    }

    private ResultData.SymbolRow describeSymbol(int symbolId) {
        SymbolTable symbols = state.symbols;
        return new ResultData.SymbolRow(
                symbols.getName(symbolId),
                symbols.get(symbolId, SymbolTable.REFERENCE_PRICE),
                symbols.get(symbolId, SymbolTable.MIN_PRICE),
                symbols.get(symbolId, SymbolTable.MAX_PRICE),
                symbols.get(symbolId, SymbolTable.TICK_SIZE),
                symbols.get(symbolId, SymbolTable.LOT_SIZE),
                symbols.getValuation(symbolId),
                symbols.getInt(symbolId, SymbolTable.BAND_BASIS_POINTS),
                Optional.of(symbols.getTerms(symbolId)).filter(terms -> !terms.equals(SymbolTerms.DEFAULT)));
    }
}
