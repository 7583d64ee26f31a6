package com.rakestone.fixvenue;

import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The ClOrdIDs that each session has used for orders and replaces, finished ones included. The book finds an order by the
 * ID of its NEW request, and forgets it when it ends. Each method takes the session, day and strategy from its row.
 */
final class OrderDirectory {
    private static final int WORD_SHIFT = 6;

    private final Long2ObjectHashMap<OwnerIds> idsByOwner = new Long2ObjectHashMap<>();

    /** @param orderBitmap the words of a sparse bitmap of the IDs of NEW requests */
    private record OwnerIds(Long2LongHashMap orderBitmap, Long2LongHashMap orderIdsByReplaceId) {}

    void applyRow(LedgerRow row) {
        long orderId = row.getOrderId();
        if (row.getType() == LedgerRowType.NEW) {
            Long2LongHashMap bitmap = getOwnerIds(row).orderBitmap();
            bitmap.put(orderId >>> WORD_SHIFT, bitmap.get(orderId >>> WORD_SHIFT) | (1L << orderId));
        } else if (row.getType() == LedgerRowType.REPLACE && orderId != 0) {
            getOwnerIds(row).orderIdsByReplaceId().put(row.getClientOrderId(), orderId);
        }
    }

    /** Returns the order that the replace with {@code clientOrderId} named, or {@code clientOrderId} itself. */
    long resolveOrderId(LedgerRow row, long clientOrderId) {
        return getOwnerIds(row).orderIdsByReplaceId().getOrDefault(clientOrderId, clientOrderId);
    }

    boolean hasOrderArrived(LedgerRow row) {
        return (getOwnerIds(row).orderBitmap().get(row.getOrderId() >>> WORD_SHIFT) & (1L << row.getOrderId())) != 0;
    }

    private OwnerIds getOwnerIds(LedgerRow row) {
        return idsByOwner.computeIfAbsent(
                OrderTable.packOwner(row.getTradingDay(), row.getStrategyId(), row.getSessionId()),
                (long owner) -> new OwnerIds(new Long2LongHashMap(0), new Long2LongHashMap(0)));
    }
}
