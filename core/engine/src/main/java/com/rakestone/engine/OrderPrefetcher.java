package com.rakestone.engine;

import static com.rakestone.engine.state.Strides.ORDERS;

import com.rakestone.engine.state.OrderExtensionTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.OwnBookPrefetcher;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.LookupBatch;
import com.rakestone.engine.table.RowBatch;

/** Loads the rows and index words that a replace, a fill or the end of an order modifies, for {@link EntryPrefetcher}. */
final class OrderPrefetcher {
    private final State state;
    private final OrderTable orders;
    private final OwnBookPrefetcher ownBooks;
    private final RowBatch changedOrders;
    private final RowBatch unsearchedOrders;
    private final RowBatch positions;
    private final RowBatch extensions;
    private final RowBatch aliases;
    private final LookupBatch orderBuckets;
    private final LookupBatch aliasBuckets;

    OrderPrefetcher(State state, OwnBookPrefetcher ownBooks, int capacity) {
        this.ownBooks = ownBooks;
        this.state = state;
        orders = state.orders;
        changedOrders = new RowBatch(capacity);
        unsearchedOrders = new RowBatch(capacity);
        positions = new RowBatch(capacity);
        extensions = new RowBatch(2 * capacity);
        aliases = new RowBatch(4 * capacity);
        orderBuckets = new LookupBatch(orders, capacity);
        aliasBuckets = new LookupBatch(state.replaceChains, 4 * capacity);
    }

    /** Ignores {@code NO_ROW}. */
    void addOrder(int order) {
        changedOrders.addRowIfPresent(order);
    }

    /** As {@link #addOrder}, for an order whose bucket no search has loaded. */
    void addUnsearchedOrder(int order) {
        changedOrders.addRowIfPresent(order);
        unsearchedOrders.addRowIfPresent(order);
    }

    /** As {@link #addOrder}, for an order that may get its first fill or replace. */
    void addOrderWithExtension(int order) {
        changedOrders.addRowIfPresent(order);
        extensions.addRowIfPresent(order);
    }

    /** The orders' own rows should be cached. Returns a sum of the loads, which the caller must store to keep them. */
    long loadReferences() {
        long[] words = orders.getWords();
        for (int index = 0; index < changedOrders.size(); index++) {
            int order = changedOrders.getRow(index);
            positions.addRow(OrderTable.POSITION.getInt(words, ORDERS.getOffset(order)));
            extensions.addRowIfPresent(order & -OrderTable.HAS_EXTENSION.getInt(words, ORDERS.getOffset(order)));
            ownBooks.addOrder(order);
        }
        for (int index = 0; index < unsearchedOrders.size(); index++) {
            orderBuckets.addKeyOfRow(unsearchedOrders.getRow(index));
        }
        orderBuckets.loadBuckets();
        long sum = positions.loadRows(state.positions) + extensions.loadRows(orders.extensions) + loadIndexes();
        orderBuckets.loadSecondLinks();
        sum += loadAliases();
        changedOrders.clear();
        unsearchedOrders.clear();
        positions.clear();
        extensions.clear();
        aliases.clear();
        orderBuckets.clear();
        aliasBuckets.clear();
        return sum;
    }

    private long loadIndexes() {
        long sum = 0;
        for (int index = 0; index < changedOrders.size(); index++) {
            int order = changedOrders.getRow(index);
            sum += state.orderScopes.touchOrder(order) + orders.touchAllocator(order);
        }
        return sum;
    }

    private long loadAliases() {
        for (int index = 0; index < extensions.size(); index++) {
            int order = extensions.getRow(index);
            aliases.addRowIfPresent(orders.extensions.getInt(order, OrderExtensionTable.PENDING_ALIASES));
            aliases.addRowIfPresent(orders.extensions.getInt(order, OrderExtensionTable.SETTLED_ALIASES));
        }
        long sum = aliases.loadRows(state.replaceChains);
        for (int index = 0; index < aliases.size(); index++) {
            aliasBuckets.addKeyOfRow(aliases.getRow(index));
        }
        aliasBuckets.loadBuckets();
        return sum;
    }
}
