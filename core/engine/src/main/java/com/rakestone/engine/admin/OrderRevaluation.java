package com.rakestone.engine.admin;

import static com.rakestone.engine.risk.Amounts.SATURATED;
import static com.rakestone.engine.risk.Amounts.addSaturated;
import static com.rakestone.engine.risk.Amounts.multiplySaturated;
import static com.rakestone.engine.state.GroupTable.NEXT_REVALUED_ORDER;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Raises the valuation of working orders to {@link SymbolTable#SELL_VALUATION_PRICE} and {@link SymbolTable#BUY_FACTOR},
 * in bounded steps. A band or a factor may rise only after the last step, or orders would be checked against too low a gross notional.
 */
final class OrderRevaluation {
    private static final int MAX_CHANGED_ORDERS_PER_STEP = 8192;

    /** A buy in a raised band is only read. */
    private static final int MAX_VISITED_ORDERS_PER_STEP = 3 * MAX_CHANGED_ORDERS_PER_STEP;

    private final EngineServices services;
    private final PositionRevaluation positionRevaluation;
    private final State state;
    private final OrderTable orders;
    private final SymbolTable symbols;

    OrderRevaluation(EngineServices services, PositionRevaluation positionRevaluation) {
        this.positionRevaluation = positionRevaluation;
        this.services = services;
        state = services.state();
        orders = state.orders;
        symbols = state.symbols;
    }

    /** Takes the first step. {@code rises} are by symbol ID. */
    void startRevaluation(Map<Integer, ValuationRise> rises) {
        if (mayOverflow(rises)) {
            validateNotionals(rises);
        }
        new CarriedRevaluation(state, rises).revalueRows();
        rises.forEach((symbolId, rise) ->
                symbols.raiseWorkingValuation(symbolId, rise.sellPrice(), rise.buyFactor(), rise.bandTop()));
        state.group.set(NEXT_REVALUED_ORDER, NO_ROW + 1);
        continueRevaluation();
    }

    boolean isPending() {
        return state.group.isSet(NEXT_REVALUED_ORDER);
    }

    void continueRevaluation() {
        if (!isPending()) {
            return;
        }
        int[] rows = new int[MAX_VISITED_ORDERS_PER_STEP];
        int rowCount = state.orderScopes.findOpenOrders(
                symbols.getRaisedSymbolIds(), state.group.getInt(NEXT_REVALUED_ORDER), rows);
        state.group.set(NEXT_REVALUED_ORDER, rowCount == rows.length ? rows[rowCount - 1] + 1 : NO_ROW);
        int changedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int order = rows[index];
            if (changedCount == MAX_CHANGED_ORDERS_PER_STEP) {
                state.group.set(NEXT_REVALUED_ORDER, order);
                break;
            }
            long oldPrice = orders.get(order, OrderTable.VALUATION_PRICE);
            if (!tryRevalueOrder(order)) {
                abortRevaluation();
                break;
            }
            changedCount += orders.get(order, OrderTable.VALUATION_PRICE) == oldPrice ? 0 : 1;
        }
        if (!isPending()) {
            services.exposure().reviewAllAccounts();
            services.allocations().reviewGrossNotionals();
        }
    }

    /** Returns false if orders admitted since the validation make the working notional overflow. */
    private boolean tryRevalueOrder(int order) {
        int symbolId = state.getSymbolId(order);
        long price = state.isValuedAtBandTop(order)
                ? Math.max(
                        symbols.get(symbolId, SymbolTable.SELL_VALUATION_PRICE),
                        scaleSellPrice(order, symbols.getFactor(symbolId, SymbolTable.BUY_FACTOR)))
                : symbols.convertPrice(symbolId, SymbolTable.BUY_FACTOR, state.getHighestPrice(order));
        long bandTop = state.isValuedAtBandTop(order)
                ? Math.max(orders.getHighestBandTop(order, symbols), symbols.getWorkingBandTop(symbolId))
                : 0;
        if (price > orders.get(order, OrderTable.VALUATION_PRICE)) {
            long increase = getNotionalIncrease(order, price);
            int accountId = orders.getInt(order, OrderTable.ACCOUNT_ID);
            if (addSaturated(getWorkingNotional(accountId), increase) == SATURATED) {
                return false;
            }
            state.accounts.add(accountId, AccountTable.WORKING_NOTIONAL, increase);
            services.lifecycle().revalueOrder(order, price);
        }
        if (state.isValuedAtBandTop(order)) {
            orders.setHighestBandTop(order, bandTop);
        }
        return true;
    }

    /** Returns the value of a sell's highest band top at {@code newFactor}, or 0 if the factor does not rise. */
    private long scaleSellPrice(int order, long newFactor) {
        boolean isRise = newFactor > symbols.getFactor(state.getSymbolId(order), SymbolTable.FACTOR);
        return isRise ? Valuation.convertPrice(orders.getHighestBandTop(order, symbols), newFactor) : 0;
    }

    /** The command's retry then validates its bands again. */
    private void abortRevaluation() {
        state.group.set(NEXT_REVALUED_ORDER, NO_ROW);
        BitSet symbolIds = (BitSet) symbols.getRaisedSymbolIds().clone();
        symbolIds.stream().forEach(symbols::resetWorkingValuation);
        positionRevaluation.startRevaluation(symbolIds, false);
        positionRevaluation.reviewAccounts();
    }

    /** No order is valued below what is in force, so no working notional grows by a larger ratio than a band or a factor. */
    private boolean mayOverflow(Map<Integer, ValuationRise> rises) {
        long maxRatio = 0;
        for (Map.Entry<Integer, ValuationRise> entry : rises.entrySet()) {
            maxRatio = Math.max(maxRatio, entry.getValue().sellPrice() / symbols.getBandTopValue(entry.getKey()));
            maxRatio = Math.max(
                    maxRatio, entry.getValue().buyFactor() / symbols.getFactor(entry.getKey(), SymbolTable.FACTOR));
        }
        long maxNotional = LongStream.of(copyWorkingNotionals()).max().orElse(0);
        return multiplySaturated(maxNotional, addSaturated(maxRatio, 1)) == SATURATED;
    }

    /** Working notional must stay exact, because each order later subtracts what it added. */
    private void validateNotionals(Map<Integer, ValuationRise> rises) {
        long[] notionals = copyWorkingNotionals();
        state.orderScopes.findOpenOrders(HaltScope.FIRM, 0).stream().forEach(order -> {
            int accountId = orders.getInt(order, OrderTable.ACCOUNT_ID);
            ValuationRise rise = rises.getOrDefault(state.getSymbolId(order), ValuationRise.NONE);
            long price = state.isValuedAtBandTop(order)
                    ? Math.max(rise.sellPrice(), scaleSellPrice(order, rise.buyFactor()))
                    : Valuation.convertPrice(state.getHighestPrice(order), rise.buyFactor());
            notionals[accountId] = addSaturated(notionals[accountId], getNotionalIncrease(order, price));
            if (notionals[accountId] == SATURATED) {
                throw PositionKey.ofPosition(state, orders.getInt(order, OrderTable.POSITION))
                        .createRefusal("the new " + (rise.buyFactor() == 0 ? "price band" : "valuation")
                                + " overflows the working notional");
            }
        });
    }

    private long getNotionalIncrease(int order, long price) {
        long notional = symbols.computeNotional(
                state.getSymbolId(order), orders.get(order, OrderTable.RESERVED_QUANTITY), price);
        return Math.max(0, notional - state.getReservedNotional(order));
    }

    private long[] copyWorkingNotionals() {
        return IntStream.range(0, state.accounts.size())
                .mapToLong(this::getWorkingNotional)
                .toArray();
    }

    private long getWorkingNotional(int accountId) {
        return state.accounts.get(accountId, AccountTable.WORKING_NOTIONAL);
    }
}
