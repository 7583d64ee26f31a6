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

    /** Copies what a replace cannot change. */
    void copyChainFrom(OuchOrder previous) {
        preventedQuantity = previous.preventedQuantity;
        symbol = previous.symbol;
        firm = previous.firm;
        groupId = previous.groupId;
        side = previous.side;
        capacity = previous.capacity;
        crossType = previous.crossType;
    }
}
