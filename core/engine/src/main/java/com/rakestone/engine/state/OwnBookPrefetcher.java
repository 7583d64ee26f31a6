package com.rakestone.engine.state;

import com.rakestone.engine.table.LookupBatch;
import com.rakestone.engine.table.RowBatch;
import com.rakestone.protocol.OrderTerms;

/** Loads the rows of {@link OwnBooks} that the next entries will need, with their cache misses overlapped. */
public final class OwnBookPrefetcher {
    private final OwnBooks ownBooks;
    private final OrderTable orders;
    private final LookupBatch books;
    private final RowBatch heapRows;

    /** Between two calls of {@link #loadRows}, each of the other methods may be called {@code capacity} times. */
    public OwnBookPrefetcher(State state, int capacity) {
        ownBooks = state.ownBooks;
        orders = state.orders;
        books = new LookupBatch(ownBooks.roots, 3 * capacity);
        heapRows = new RowBatch(4 * capacity);
    }

    /** Adds both sides, for a new order. */
    public void addBook(int venueId, int position) {
        books.addKey(venueId, OwnBooks.toKey(position, false));
        books.addKey(venueId, OwnBooks.toKey(position, true));
    }

    /** Adds an order that may end or change its price, if its account prevents self-trades. */
    public void addOrder(int order) {
        if (order < ownBooks.heaps.getRowLimit() && ownBooks.isEnabled(orders.getInt(order, OrderTable.ACCOUNT_ID))) {
            books.addKey(OrderTerms.getVenueId(orders.getAttributes(order)), ownBooks.getKey(order));
            heapRows.addRow(order);
        }
    }

    /** Returns a sum of the loads, which the caller must store to keep them. */
    public long loadRows() {
        if (books.size() == 0) {
            return 0;
        }
        books.loadBuckets();
        long sum = books.loadFirstRows() + books.loadSecondRows();
        for (int index = 0; index < books.size(); index++) {
            heapRows.addRow(ownBooks.roots.getInt(books.getRow(index), OwnBooks.ROOT));
        }
        sum += heapRows.loadRows(ownBooks.heaps);
        books.clear();
        heapRows.clear();
        return sum;
    }
}
