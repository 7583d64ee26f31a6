package com.rakestone.gateway.strategy;

import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.sbe.CancelOrderDecoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one logon that have been read and wait for their {@link AdmissionWindow}. They wait here instead of in
 * the socket, so that a cancel can overtake them. See journal/overload.md.
 */
final class RequestBacklog {
    /** A shorter wait keeps the order, because an overtaken ID takes the event store's slower index. */
    static final long CANCEL_OVERTAKE_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Exceeds what a session reads in a duty cycle, so that the search for cancels keeps up. */
    private static final int MAX_SCANNED_RECORDS_PER_POLL = 16_384;

    // A record is a header, then the request's body.
    private static final int TYPE = 0;
    private static final int LENGTH = 2;
    private static final int FLAGS = 4;
    private static final int CREATION_TIME = 8;
    private static final int READ_TIME = 16;
    private static final int BODY = 24;

    private static final int HAS_HIGHEST_ID = 1;
    private static final int REMOVED = 2;

    /** The default window of a client. It bounds the heap and the longest rehash. */
    private static final int MAX_UNORDERED_ID_COUNT = 131_072;

    private final BlockPool pool;
    private final QueuedShedIds shedIds;
    private final Request request = new Request();

    /** The cursor for cancels has passed these blocks. */
    private final Deque<UnsafeBuffer> scannedBlocks = new ArrayDeque<>();

    private final Deque<UnsafeBuffer> unscannedBlocks = new ArrayDeque<>();
    private int headOffset;
    private int scanOffset;
    private int tailOffset;
    private int size;

    // The queued IDs that were the logon's highest are in this range. The others are counted exactly.
    private long minOrderedId;
    private long maxOrderedId;
    private int orderedIdCount;
    private @Nullable Long2LongCounterMap unorderedIds;

    RequestBacklog(BlockPool pool, QueuedShedIds shedIds) {
        this.shedIds = shedIds;
        this.pool = pool;
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Returns false if only other logons' backlogs can have made {@link #tryAppendRequest} fail. */
    boolean isLarge() {
        return pool.isLargeShare(getBlockCount()) || hasMaxUnorderedIds();
    }

    /** Returns false if the request must wait in the socket. */
    boolean tryAppendRequest(Request source) {
        ExtraFields extraFields = source.getExtraFields();
        int length = BODY + source.getLength() + extraFields.getLength();
        UnsafeBuffer block = unscannedBlocks.peekLast();
        if (hasMaxUnorderedIds()) {
            return false;
        }
        // A length of 0 follows the last record of a block.
        if (block == null || tailOffset + length + FLAGS > block.capacity()) {
            block = pool.tryAcquireBlock();
            if (block == null) {
                return false;
            }
            pool.addToHolderCount(getBlockCount() == 0 ? 1 : 0);
            unscannedBlocks.addLast(block);
            tailOffset = 0;
        }
        block.putShort(tailOffset + TYPE, (short) source.type);
        block.putShort(tailOffset + LENGTH, (short) length);
        block.putInt(tailOffset + FLAGS, source.hasHighestId ? HAS_HIGHEST_ID : 0);
        block.putLong(tailOffset + CREATION_TIME, source.creationTimeNs);
        block.putLong(tailOffset + READ_TIME, source.readTimeNs);
        block.putBytes(tailOffset + BODY, source.bytes, 0, source.getLength());
        if (!extraFields.isEmpty()) {
            block.putBytes(tailOffset + BODY + source.getLength(), extraFields.getBytes(), 0, extraFields.getLength());
        }
        tailOffset += length;
        block.putShort(tailOffset + LENGTH, (short) 0);
        addId(source);
        return true;
    }

    /** Offers the cancels that may overtake, and returns the number that {@code consumer} took. */
    int pollCancels(Predicate<Request> consumer, long nowNs) {
        int initialSize = size;
        if (size > 0 && nowNs - getHeadBlock().getLong(headOffset + READ_TIME) > CANCEL_OVERTAKE_DELAY_NS) {
            offerCancels(consumer);
            clearIfEmpty();
        }
        return initialSize - size;
    }

    /** Offers the oldest requests, and returns the number that {@code consumer} took. */
    int pollRequests(Predicate<Request> consumer, int maxCount) {
        int initialSize = size;
        for (int count = 0; size > 0 && count < maxCount; count++) {
            UnsafeBuffer block = getHeadBlock();
            if (!isRemoved(block, headOffset) && !tryRemoveRecord(block, headOffset, consumer, true)) {
                break;
            }
            advanceHead(block);
        }
        clearIfEmpty();
        return initialSize - size;
    }

    void clear() {
        pool.addToHolderCount(getBlockCount() == 0 ? 0 : -1);
        while (!scannedBlocks.isEmpty() || !unscannedBlocks.isEmpty()) {
            pool.releaseBlock((scannedBlocks.isEmpty() ? unscannedBlocks : scannedBlocks).removeFirst());
        }
        headOffset = 0;
        scanOffset = 0;
        size = 0;
        orderedIdCount = 0;
        unorderedIds = null;
    }

    private void clearIfEmpty() {
        if (size == 0) {
            clear();
        }
    }

    /** A cancel keeps its position if a queued request may have its target's ID, or its own. */
    private void offerCancels(Predicate<Request> consumer) {
        for (int count = 0; count < MAX_SCANNED_RECORDS_PER_POLL; count++) {
            UnsafeBuffer block = unscannedBlocks.getFirst();
            if (block.getShort(scanOffset + LENGTH) == 0) {
                if (unscannedBlocks.size() == 1) {
                    return;
                }
                scannedBlocks.addLast(unscannedBlocks.removeFirst());
                scanOffset = 0;
            } else if (mayOvertake(block, scanOffset) && !tryRemoveRecord(block, scanOffset, consumer, false)) {
                return;
            } else {
                scanOffset += block.getShort(scanOffset + LENGTH);
            }
        }
    }

    private boolean mayOvertake(UnsafeBuffer block, int offset) {
        if (block.getShort(offset + TYPE) != CancelOrderDecoder.TEMPLATE_ID) {
            return false;
        }
        long targetId = block.getLong(offset + BODY + CancelOrderDecoder.origClientOrderIdEncodingOffset());
        return countMatches(targetId) == 0
                && !shedIds.containsId(targetId)
                && (block.getInt(offset + FLAGS) == HAS_HIGHEST_ID || countMatches(block.getLong(offset + BODY)) == 1);
    }

    private boolean tryRemoveRecord(UnsafeBuffer block, int offset, Predicate<Request> consumer, boolean isHead) {
        request.copyFrom(block.getShort(offset + TYPE), block, offset + BODY, block.getShort(offset + LENGTH) - BODY);
        request.hasHighestId = block.getInt(offset + FLAGS) == HAS_HIGHEST_ID;
        request.creationTimeNs = block.getLong(offset + CREATION_TIME);
        request.readTimeNs = block.getLong(offset + READ_TIME);
        if (!consumer.test(request)) {
            return false;
        }
        block.putInt(offset + FLAGS, REMOVED);
        size--;
        if (request.hasHighestId) {
            orderedIdCount--;
            minOrderedId = isHead ? request.getClientOrderId() + 1 : minOrderedId;
        } else if (unorderedIds != null) {
            unorderedIds.decrementAndGet(request.getClientOrderId());
        }
        return true;
    }

    private void addId(Request source) {
        size++;
        if (source.hasHighestId) {
            maxOrderedId = source.getClientOrderId();
            minOrderedId = orderedIdCount++ == 0 ? maxOrderedId : minOrderedId;
        } else {
            unorderedIds = unorderedIds == null ? new Long2LongCounterMap(0) : unorderedIds;
            unorderedIds.incrementAndGet(source.getClientOrderId());
        }
    }

    /** Returns an upper bound of the queued requests with this ID. */
    private long countMatches(long clientOrderId) {
        boolean isInRange = orderedIdCount > 0 && clientOrderId >= minOrderedId && clientOrderId <= maxOrderedId;
        return (isInRange ? 1 : 0) + (unorderedIds == null ? 0 : unorderedIds.get(clientOrderId));
    }

    private void advanceHead(UnsafeBuffer block) {
        headOffset += block.getShort(headOffset + LENGTH);
        boolean isScanBlock = scannedBlocks.isEmpty();
        scanOffset = isScanBlock ? Math.max(scanOffset, headOffset) : scanOffset;
        if (size > 0 && block.getShort(headOffset + LENGTH) == 0) {
            pool.releaseBlock((isScanBlock ? unscannedBlocks : scannedBlocks).removeFirst());
            headOffset = 0;
            scanOffset = isScanBlock ? 0 : scanOffset;
        }
    }

    private boolean hasMaxUnorderedIds() {
        return unorderedIds != null && unorderedIds.size() >= MAX_UNORDERED_ID_COUNT;
    }

    private int getBlockCount() {
        return scannedBlocks.size() + unscannedBlocks.size();
    }

    private UnsafeBuffer getHeadBlock() {
        return (scannedBlocks.isEmpty() ? unscannedBlocks : scannedBlocks).getFirst();
    }

    private static boolean isRemoved(UnsafeBuffer block, int offset) {
        return block.getInt(offset + FLAGS) == REMOVED;
    }
}
