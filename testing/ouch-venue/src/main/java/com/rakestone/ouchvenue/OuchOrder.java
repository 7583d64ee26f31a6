package com.rakestone.ouchvenue;

import com.rakestone.venue.book.OrderTable;

/** What one UserRefNum names: an order until its end or its next replace. {@link OrderDirectory} reuses the instances. */
final class OuchOrder {
    final ClOrdId clOrdId = new ClOrdId();
    final int slot;
    int sessionId;
    long userRefNum;

    /** The index in the book, or {@link OrderTable#NO_ORDER} after the end. */
    int bookIndex;

    // The ledger's key of the replace chain, from the ClOrdID of its Enter Order.
    int strategyId;
    long orderId;

    int openQuantity;

    /** The chain's decrements by self match prevention, which a replace's quantity includes. */
    int preventedQuantity;

    long symbol;
    int firm;
    char groupId;
    byte side;
    byte capacity;
    byte crossType;

    boolean isUncancelable;
    boolean isCancelPending;
    boolean hasCancelReject;
    boolean hasCancelArrived;

    int nextSlotInBucket;

    OuchOrder(int slot) {
        this.slot = slot;
    }

    boolean isLive() {
        return bookIndex != OrderTable.NO_ORDER;
    }

    /** Copies what a replace cannot change. */
    void copyChainFrom(OuchOrder previous) {
        strategyId = previous.strategyId;
        orderId = previous.orderId;
        preventedQuantity = previous.preventedQuantity;
        symbol = previous.symbol;
        firm = previous.firm;
        groupId = previous.groupId;
        side = previous.side;
        capacity = previous.capacity;
        crossType = previous.crossType;
    }
}
