package com.rakestone.fixvenue;

import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;

/**
 * The ClOrdIDs that each session has used for orders and replaces, finished ones included. The book finds an order by the
 * ID of its NEW request, and forgets it when it ends. Each method takes the session, day and strategy from its row.
 */
final class OrderDirectory {
    private static final int WORD_SHIFT = 6;

    /** The words of a sparse bitmap of the IDs of NEW requests. */
    private final OwnedIdTable orderBitmap = new OwnedIdTable();

    private final OwnedIdTable orderIdsByReplaceId = new OwnedIdTable();

    void applyRow(LedgerRow row) {
        long orderId = row.getOrderId();
        if (row.getType() == LedgerRowType.NEW) {
            orderBitmap.putValue(getOwner(row), orderId >>> WORD_SHIFT, getBitmapWord(row) | (1L << orderId));
        } else if (row.getType() == LedgerRowType.REPLACE && orderId != OwnedIdTable.ABSENT) {
            orderIdsByReplaceId.putValue(getOwner(row), row.getClientOrderId(), orderId);
        }
    }

    /** Returns the order that the replace with {@code clientOrderId} named, or {@code clientOrderId} itself. */
    long resolveOrderId(LedgerRow row, long clientOrderId) {
        return resolveOrderId(getOwner(row), clientOrderId);
    }

    long resolveOrderId(long owner, long clientOrderId) {
        long orderId = orderIdsByReplaceId.getValue(owner, clientOrderId);
        return orderId == OwnedIdTable.ABSENT ? clientOrderId : orderId;
    }

    boolean hasOrderArrived(LedgerRow row) {
        return (getBitmapWord(row) & (1L << row.getOrderId())) != 0;
    }

    /** Loads the entries that {@code request} needs into the cache. The result is arbitrary. */
    long prefetchEntries(long owner, FixRequest request) {
        long id = request.id.getClientOrderId();
        if (request.type == LedgerRowType.NEW) {
            return orderBitmap.prefetchEntry(owner, id >>> WORD_SHIFT);
        }
        return orderIdsByReplaceId.prefetchEntry(owner, request.origId.getClientOrderId())
                + (request.type == LedgerRowType.REPLACE ? orderIdsByReplaceId.prefetchEntry(owner, id) : 0);
    }

    private long getBitmapWord(LedgerRow row) {
        return orderBitmap.getValue(getOwner(row), row.getOrderId() >>> WORD_SHIFT);
    }

    private static long getOwner(LedgerRow row) {
        return OrderTable.packOwner(row.getTradingDay(), row.getStrategyId(), row.getSessionId());
    }
}
