package com.rakestone.ouchvenue;

import com.rakestone.venue.VenueSizes;
import com.rakestone.venue.book.OrderTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.BitUtil;
import org.agrona.collections.Hashing;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Finds orders by UserRefNum and by their index in the book. It keeps the most recently ended ones too, so that the ledger
 * can name the order of a late cancel or replace. It allocates only when more orders exist than ever before.
 */
final class OrderDirectory {
    private static final int NO_SLOT = 0;
    private static final int MIN_BUCKET_COUNT = 1024;
    private static final int MIN_ENDED_COUNT = 4096;

    private final List<OuchOrder> ordersBySlot = new ArrayList<>(List.of(new OuchOrder(NO_SLOT)));
    private final IntArrayList freeSlots = new IntArrayList();
    private final IntArrayQueue endedSlots;
    private final int[] buckets;
    private final int maxEndedCount;
    private int[] slotsByBookIndex;

    OrderDirectory(VenueSizes sizes) {
        int preallocatedCount = Math.max(1, sizes.expectedOrderCount() / 8);
        buckets = new int[BitUtil.findNextPositivePowerOfTwo(Math.max(MIN_BUCKET_COUNT, sizes.expectedOrderCount()))];
        maxEndedCount = Math.max(MIN_ENDED_COUNT, 4 * sizes.historyCapacity());
        endedSlots = new IntArrayQueue(maxEndedCount + 2, NO_SLOT);
        slotsByBookIndex = new int[preallocatedCount];
        while (freeSlots.size() < preallocatedCount) {
            addFreeSlot();
        }
    }

    @Nullable
    OuchOrder findOrder(int sessionId, long userRefNum) {
        OuchOrder order = findInSlot(buckets[getBucket(sessionId, userRefNum)]);
        while (order != null && (order.userRefNum != userRefNum || order.sessionId != sessionId)) {
            order = findInSlot(order.nextSlotInBucket);
        }
        return order;
    }

    @Nullable
    OuchOrder findLiveOrder(int bookIndex) {
        return bookIndex < slotsByBookIndex.length ? findInSlot(slotsByBookIndex[bookIndex]) : null;
    }

    /** The caller sets the terms, and then calls {@link #bindOrder} or {@link #endOrder}. */
    OuchOrder addOrder(int sessionId, long userRefNum) {
        if (freeSlots.isEmpty()) {
            addFreeSlot();
        }
        // The last freed order is the most likely to be in the cache.
        OuchOrder order = ordersBySlot.get(freeSlots.popInt());
        order.sessionId = sessionId;
        order.userRefNum = userRefNum;
        order.bookIndex = OrderTable.NO_ORDER;
        order.preventedQuantity = 0;
        order.isUncancelable = false;
        order.isCancelPending = false;
        order.hasCancelReject = false;
        order.hasCancelArrived = false;
        int bucket = getBucket(sessionId, userRefNum);
        order.nextSlotInBucket = buckets[bucket];
        buckets[bucket] = order.slot;
        return order;
    }

    void bindOrder(OuchOrder order, int bookIndex) {
        if (bookIndex >= slotsByBookIndex.length) {
            slotsByBookIndex = Arrays.copyOf(slotsByBookIndex, 2 * bookIndex);
        }
        order.bookIndex = bookIndex;
        slotsByBookIndex[bookIndex] = order.slot;
    }

    void endOrder(OuchOrder order) {
        if (order.isLive()) {
            slotsByBookIndex[order.bookIndex] = NO_SLOT;
            order.bookIndex = OrderTable.NO_ORDER;
        }
        endedSlots.addInt(order.slot);
        trimEndedOrders(maxEndedCount);
    }

    void trimEndedOrders(int maxCount) {
        while (endedSlots.size() > maxCount) {
            removeOrder(ordersBySlot.get(endedSlots.pollInt()));
        }
    }

    private void removeOrder(OuchOrder order) {
        int bucket = getBucket(order.sessionId, order.userRefNum);
        if (buckets[bucket] == order.slot) {
            buckets[bucket] = order.nextSlotInBucket;
        } else {
            OuchOrder previous = ordersBySlot.get(buckets[bucket]);
            while (previous.nextSlotInBucket != order.slot) {
                previous = ordersBySlot.get(previous.nextSlotInBucket);
            }
            previous.nextSlotInBucket = order.nextSlotInBucket;
        }
        freeSlots.pushInt(order.slot);
    }

    private void addFreeSlot() {
        freeSlots.pushInt(ordersBySlot.size());
        ordersBySlot.add(new OuchOrder(ordersBySlot.size()));
    }

    private @Nullable OuchOrder findInSlot(int slot) {
        return slot == NO_SLOT ? null : ordersBySlot.get(slot);
    }

    /** A session's consecutive numbers have adjacent buckets, so a new order rarely misses the cache. */
    private int getBucket(int sessionId, long userRefNum) {
        return (Hashing.hash(sessionId) + (int) userRefNum) & (buckets.length - 1);
    }
}
