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
import com.rakestone.protocol.sbe.HaltScope;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Raises the valuation of working sells to {@link SymbolTable#SELL_VALUATION_PRICE}, in bounded steps. A band may rise
 * only after the last step, or orders would be checked against too low a gross notional.
 */
final class SellRevaluation {
    private static final int MAX_ORDERS_PER_STEP = 8192;

    private final EngineServices services;
    private final State state;
    private final OrderTable orders;
    private final SymbolTable symbols;

    SellRevaluation(EngineServices services) {
        this.services = services;
        state = services.state();
        orders = state.orders;
        symbols = state.symbols;
    }

    /** Takes the first step. {@code prices} has the new valuation prices by symbol ID, and 0 where it does not rise. */
    void startRevaluation(long[] prices) {
        if (mayOverflow(prices)) {
            validateNotionals(prices);
        }
        for (int symbolId = 0; symbolId < prices.length; symbolId++) {
            if (prices[symbolId] != 0) {
                symbols.set(symbolId, SymbolTable.SELL_VALUATION_PRICE, prices[symbolId]);
            }
        }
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
        int[] rows = new int[MAX_ORDERS_PER_STEP];
        int rowCount =
                state.orderScopes.findOpenOrders(HaltScope.FIRM, 0, state.group.getInt(NEXT_REVALUED_ORDER), rows);
        state.group.set(NEXT_REVALUED_ORDER, rowCount == rows.length ? rows[rowCount - 1] + 1 : NO_ROW);
        for (int index = 0; index < rowCount; index++) {
            if (!tryRevalueOrder(rows[index])) {
                abortRevaluation();
                break;
            }
        }
        if (!isPending()) {
            services.exposure().reviewAllAccounts();
            services.allocations().reviewGrossNotionals();
        }
    }

    /** Returns false if orders admitted since the validation make the working notional overflow. */
    private boolean tryRevalueOrder(int order) {
        long price = symbols.get(state.getSymbolId(order), SymbolTable.SELL_VALUATION_PRICE);
        long increase = getNotionalIncrease(order, price);
        if (increase > 0) {
            int accountId = orders.getInt(order, OrderTable.ACCOUNT_ID);
            if (addSaturated(getWorkingNotional(accountId), increase) == SATURATED) {
                return false;
            }
            state.accounts.add(accountId, AccountTable.WORKING_NOTIONAL, increase);
            services.lifecycle().revalueOrder(order, price);
        }
        return true;
    }

    /** The command's retry then validates its bands again. */
    private void abortRevaluation() {
        state.group.set(NEXT_REVALUED_ORDER, NO_ROW);
        for (int symbolId = 0; symbolId < symbols.size(); symbolId++) {
            symbols.set(symbolId, SymbolTable.SELL_VALUATION_PRICE, symbols.get(symbolId, SymbolTable.MAX_PRICE));
        }
    }

    /** No sell is valued below the top of its band, so no working notional grows by a larger factor than a band. */
    private boolean mayOverflow(long[] prices) {
        long maxFactor = 0;
        for (int symbolId = 0; symbolId < prices.length; symbolId++) {
            if (prices[symbolId] != 0) {
                maxFactor = Math.max(maxFactor, prices[symbolId] / symbols.get(symbolId, SymbolTable.MAX_PRICE));
            }
        }
        long maxNotional = LongStream.of(copyWorkingNotionals()).max().orElse(0);
        return multiplySaturated(maxNotional, addSaturated(maxFactor, 1)) == SATURATED;
    }

    /** Working notional must stay exact, because each order later subtracts what it added. */
    private void validateNotionals(long[] prices) {
        long[] notionals = copyWorkingNotionals();
        state.orderScopes.findOpenOrders(HaltScope.FIRM, 0).stream().forEach(order -> {
            int accountId = orders.getInt(order, OrderTable.ACCOUNT_ID);
            notionals[accountId] =
                    addSaturated(notionals[accountId], getNotionalIncrease(order, prices[state.getSymbolId(order)]));
            if (notionals[accountId] == SATURATED) {
                throw PositionKey.ofPosition(state, orders.getInt(order, OrderTable.POSITION))
                        .createRefusal("the new price band overflows the working notional");
            }
        });
    }

    private long getNotionalIncrease(int order, long price) {
        long priceIncrease = orders.isSell(order) ? price - orders.get(order, OrderTable.VALUATION_PRICE) : 0;
        return multiplySaturated(orders.get(order, OrderTable.RESERVED_QUANTITY), Math.max(0, priceIncrease));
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
