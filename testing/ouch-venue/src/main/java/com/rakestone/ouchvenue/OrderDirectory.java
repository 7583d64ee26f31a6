package com.rakestone.ouchvenue;

import com.rakestone.venue.VenueSizes;
import com.rakestone.venue.book.OrderTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.BitUtil;
import org.agrona.collections.Hashing;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Finds the live orders by UserRefNum and by their index in the book. It allocates only when more exist than ever before. */
final class OrderDirectory {
    private static final int NO_SLOT = 0;
    private static final int MIN_BUCKET_COUNT = 1024;

    private final List<OuchOrder> ordersBySlot = new ArrayList<>(List.of(new OuchOrder(NO_SLOT)));
    private final IntArrayList freeSlots = new IntArrayList();
    private final int[] buckets;
    private int[] slotsByBookIndex;

    OrderDirectory(VenueSizes sizes) {
        int preallocatedCount = Math.max(1, sizes.expectedOrderCount() / 8);
        buckets = new int[BitUtil.findNextPositivePowerOfTwo(Math.max(MIN_BUCKET_COUNT, sizes.expectedOrderCount()))];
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

    /** The caller sets the terms, and then calls {@link #bindOrder}. */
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

    /** The order keeps its terms until the next {@link #addOrder}. */
    void endOrder(OuchOrder order) {
        slotsByBookIndex[order.bookIndex] = NO_SLOT;
        order.bookIndex = OrderTable.NO_ORDER;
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

    /**
     * Loads the orders with the first {@code count} of {@code userRefNums} into the cache, and overwrites those. The processor
     * overlaps the misses of each short loop. The result is arbitrary.
     */
    long prefetchOrders(int sessionId, int[] userRefNums, int count, OrderTable orders) {
        for (int index = 0; index < count; index++) {
            userRefNums[index] = buckets[getBucket(sessionId, userRefNums[index])];
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            OuchOrder order = ordersBySlot.get(userRefNums[index]);
            userRefNums[index] = Math.max(0, order.bookIndex);
            sum += order.userRefNum + order.nextSlotInBucket + order.clOrdId.clientOrderId;
        }
        for (int index = 0; index < count && orders.getIndexLimit() > 0; index++) {
            sum += orders.getFilledQuantity(userRefNums[index]) + slotsByBookIndex[userRefNums[index]];
        }
        return sum;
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
