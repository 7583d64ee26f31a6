package com.rakestone.venue.book;

import com.rakestone.venue.ledger.LedgerRow;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The open orders of every symbol and session. The set of orders changes only by {@link #applyRow}.
 *
 * <p>Most orders rest outside the {@link TradableRange}. They are <em>unranked</em>: they keep their time priority as a
 * number, and enter a price level only when the range moves to include them. That avoids most of a request's cache misses
 * (journal/simulated-venue.md).
 */
public final class OrderBook {
    private static final int ORDER_INDEX_BITS = 24;

    /** The caller removes a new order that exceeds this count, so every index fits in {@link #ORDER_INDEX_BITS}. */
    public static final int MAX_ORDER_COUNT = (1 << ORDER_INDEX_BITS) - 1;

    /** The priority of an order in a price level, where its position expresses it. */
    private static final long RANKED = -1;

    /** The priority of an order with an {@link OrderCondition}. */
    private static final long CONDITIONAL = -2;

    private final Map<Integer, OrderCondition> conditionsByOrder = new LinkedHashMap<>();
    private final OrderTable orders;
    private final PriceLevels levels;
    private TradableRange range = (symbolId, isBuy, price) -> false;
    private long nextPriority;
    private int newestOrder = OrderTable.NO_ORDER;

    public OrderBook(int expectedOrderCount) {
        orders = new OrderTable(expectedOrderCount);
        levels = new PriceLevels(orders);
    }

    public OrderTable getOrders() {
        return orders;
    }

    /** Returns the order that the last NEW row added. */
    public int getNewestOrder() {
        return newestOrder;
    }

    /** Ranks the orders that {@code newRange} includes. Ranked orders stay so, and precede the others at their price. */
    public void setTradableRange(TradableRange newRange) {
        range = newRange;
        IntStream.range(0, orders.getIndexLimit())
                .filter(order -> orders.isOpen(order) && orders.getPriority(order) >= 0 && isTradable(order))
                .mapToLong(order -> (orders.getPriority(order) << ORDER_INDEX_BITS) | order)
                .sorted()
                .forEachOrdered(sortKey -> rankOrder((int) sortKey & MAX_ORDER_COUNT));
    }

    /** Returns the conditions of the orders that have one, oldest first. */
    public Map<Integer, OrderCondition> getConditions() {
        return Collections.unmodifiableMap(conditionsByOrder);
    }

    public boolean isConditional(int order) {
        return orders.getPriority(order) == CONDITIONAL;
    }

    /** Makes a stop order a limit order. The ledger has no row for that, so after a restart it waits for another trigger. */
    public void triggerOrder(int order) {
        revokePriority(order);
        assignPriority(order);
    }

    public boolean isRanked(int order) {
        return orders.getPriority(order) == RANKED;
    }

    /** Returns the first ranked order of one side, if no worse than {@code worstPrice}, or {@link OrderTable#NO_ORDER}. */
    public int findBestOrder(int symbolId, boolean isBuy, long worstPrice) {
        return levels.findBestOrder(symbolId, isBuy, worstPrice);
    }

    /** Returns whether the ranked orders of one side, up to {@code worstPrice}, have {@code quantity} open. */
    public boolean hasQuantity(int symbolId, boolean isBuy, long worstPrice, long quantity) {
        return levels.hasQuantity(symbolId, isBuy, worstPrice, quantity);
    }

    /** Loads a symbol's price levels into the cache. The result is arbitrary. */
    public long prefetchLevels(int symbolId) {
        return levels.prefetchLevels(symbolId);
    }

    /** Every NEW row adds an order. If the order is invalid, the next row is the REJECTED that removes it. */
    public void applyRow(LedgerRow row) {
        switch (row.getType()) {
            case NEW -> {
                newestOrder = orders.addOrder(row);
                if (OrderCondition.isConditional(row.getTimeInForce(), row.getInstructions())) {
                    orders.setPriority(newestOrder, CONDITIONAL);
                    conditionsByOrder.put(newestOrder, new OrderCondition(row.getTimeInForce(), row.getInstructions()));
                } else {
                    assignPriority(newestOrder);
                }
            }
            case FILLED -> fillOrder(row.getOrderIndex(), row.getQuantity());
            case BUSTED -> {
                if (row.restoresQuantity()) {
                    restoreQuantity(row);
                }
            }
            case REPLACED -> replaceOrder(row.getOrderIndex(), row);
            case REJECTED, CANCELED -> removeOrder(row.getOrderIndex());
            default -> {}
        }
    }

    private void fillOrder(int order, long quantity) {
        orders.addFill(order, quantity);
        if (orders.getOpenQuantity(order) == 0) {
            removeOrder(order);
        }
    }

    /** A filled order works again, with the quantity and the price of {@code bust}. */
    private void restoreQuantity(LedgerRow bust) {
        int order = orders.findOrder(bust);
        if (order == OrderTable.NO_ORDER) {
            assignPriority(orders.addOrder(bust));
        } else {
            orders.addFill(order, -bust.getQuantity());
        }
    }

    private void replaceOrder(int order, LedgerRow row) {
        boolean keepsPriority =
                row.getPrice() == orders.getPrice(order) && row.getQuantity() <= orders.getQuantity(order);
        if (keepsPriority || isConditional(order)) {
            orders.setVersion(order, row);
        } else {
            revokePriority(order);
            orders.setVersion(order, row);
            assignPriority(order);
        }
    }

    private void removeOrder(int order) {
        revokePriority(order);
        orders.removeOrder(order);
    }

    private void assignPriority(int order) {
        if (isTradable(order)) {
            rankOrder(order);
        } else {
            orders.setPriority(order, nextPriority++);
        }
    }

    private void revokePriority(int order) {
        if (isRanked(order)) {
            levels.removeOrder(order);
        } else if (isConditional(order)) {
            conditionsByOrder.remove(order);
        }
    }

    private void rankOrder(int order) {
        orders.setPriority(order, RANKED);
        levels.appendOrder(order);
    }

    private boolean isTradable(int order) {
        return range.containsPrice(orders.getSymbolId(order), orders.isBuy(order), orders.getPrice(order));
    }
}
