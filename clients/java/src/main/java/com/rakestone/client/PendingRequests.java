package com.rakestone.client;

import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.sbe.CancelOrderEncoder;
import com.rakestone.protocol.sbe.NewOrderEncoder;
import com.rakestone.protocol.sbe.ReplaceOrderEncoder;
import com.rakestone.transport.Connection;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import org.agrona.BitUtil;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The unanswered requests of one group, as encoded frames in submission order. A position counts every request ever
 * added, and its low bits select a slot of the ring. The ring doubles on demand, so a quiet strategy uses little memory.
 *
 * <p>An answer names only a client order ID, and several pending requests can have the same one. It completes the oldest
 * of them. That is exact, because the gateway processes requests in order: after n answers for an ID, the first n
 * requests with that ID have been processed.
 *
 * <p>Most answers arrive in submission order. Only a request that an answer has overtaken enters the index by ID.
 */
final class PendingRequests {
    private static final int MAX_INITIAL_SLOT_COUNT = 1024;
    private static final int CANCEL_RESERVE_DIVISOR = 8;
    private static final long NO_POSITION = -1;

    /** A cancel and a replace have their target at the same offset. */
    private static final int TARGET_OFFSET = CancelOrderEncoder.origClientOrderIdEncodingOffset();

    private final int maxRequestCount;
    private final Long2LongHashMap newestPositionById = new Long2LongHashMap(NO_POSITION);
    private final Long2ObjectHashMap<Long> discardedTargetsById = new Long2ObjectHashMap<>();
    private final UnsafeBuffer frames;

    /** A circular list of the requests with one ID: the newest links to the oldest. NO_POSITION once answered. */
    private long[] nextPositionWithSameId;

    private long oldestPosition;
    private long firstUnindexedPosition;
    private long sendPosition;
    private long firstNeverSentPosition;
    private long endPosition;
    private int size;

    /** It rises once, at the first order with extra fields. */
    private int slotLength = Frame.HEADER_LENGTH + NewOrderEncoder.BLOCK_LENGTH;

    PendingRequests(int maxRequestCount) {
        this.maxRequestCount = maxRequestCount;
        int slotCount = BitUtil.findNextPositivePowerOfTwo(Math.min(maxRequestCount, MAX_INITIAL_SLOT_COUNT));
        frames = new UnsafeBuffer(new byte[slotCount * slotLength]);
        nextPositionWithSameId = new long[slotCount];
    }

    int size() {
        return size;
    }

    /** Returns the slots beyond the limit that only cancels may use, so that a flood of orders does not block them. */
    int getCancelReserve() {
        return maxRequestCount / CANCEL_RESERVE_DIVISOR;
    }

    boolean isFull(int reservedCount) {
        return endPosition - oldestPosition + reservedCount >= maxRequestCount;
    }

    /**
     * Adds a request and returns the offset of its body in {@link #getFrameBytes}. The caller writes the fields after the
     * client order ID. The ring must not be full.
     */
    int addRequest(long clientOrderId, int type, int bodyLength) {
        if (endPosition - oldestPosition == nextPositionWithSameId.length) {
            doubleSlotCount();
        }
        if (Frame.HEADER_LENGTH + bodyLength > slotLength) {
            widenSlots();
        }
        if (!discardedTargetsById.isEmpty()) {
            discardedTargetsById.remove(clientOrderId);
        }
        int slot = getSlot(endPosition);
        nextPositionWithSameId[slot] = endPosition++;
        size++;
        int offset = Frame.putHeader(getFrameBytes(), slot * slotLength, type, bodyLength);
        LittleEndian.putLong(getFrameBytes(), offset, clientOrderId);
        return offset;
    }

    /** The result is valid until the next {@link #addRequest}. */
    byte[] getFrameBytes() {
        return frames.byteArray();
    }

    /** Removes the oldest request with this ID, if it has ever been sent. A replayed outcome answers no unsent request. */
    void completeRequest(long clientOrderId) {
        long position = newestPositionById.isEmpty() ? NO_POSITION : removeFromIndex(clientOrderId);
        for (; position == NO_POSITION && firstUnindexedPosition < firstNeverSentPosition; firstUnindexedPosition++) {
            long candidateId = getField(firstUnindexedPosition, 0);
            if (candidateId == clientOrderId) {
                position = firstUnindexedPosition;
            } else {
                addToIndex(candidateId, firstUnindexedPosition);
            }
        }
        if (position != NO_POSITION) {
            nextPositionWithSameId[getSlot(position)] = NO_POSITION;
            size--;
            oldestPosition = skipAnswered(oldestPosition);
        }
    }

    /**
     * Removes the new orders and replaces that have never been sent, and returns their IDs. A retry of a request that
     * awaits its answer stays. A cancel of a removed replace gets that replace's target.
     */
    List<Long> discardUnsentOrders(LongPredicate isUnansweredShedId) {
        if (discardedTargetsById.size() >= maxRequestCount) {
            discardedTargetsById.clear();
        }
        LongHashSet keptIds = new LongHashSet();
        for (long position = skipAnswered(oldestPosition);
                position < firstNeverSentPosition;
                position = skipAnswered(position + 1)) {
            keptIds.add(getField(position, 0));
        }
        Set<Long> discardedIds = new LinkedHashSet<>();
        long keptEndPosition = firstNeverSentPosition;
        for (long position = firstNeverSentPosition; position < endPosition; position++) {
            long id = getField(position, 0);
            int type = getType(position);
            boolean isRetry = keptIds.contains(id) || isUnansweredShedId.test(id);
            if (!isRetry && (type == NewOrderEncoder.TEMPLATE_ID || type == ReplaceOrderEncoder.TEMPLATE_ID)) {
                if (discardedIds.add(id) && type == ReplaceOrderEncoder.TEMPLATE_ID) {
                    discardedTargetsById.put(id, Long.valueOf(resolveTarget(getField(position, TARGET_OFFSET))));
                }
                continue;
            }
            int frameOffset = getSlot(position) * slotLength;
            if (type == CancelOrderEncoder.TEMPLATE_ID) {
                long targetId = resolveTarget(getField(position, TARGET_OFFSET));
                LittleEndian.putLong(getFrameBytes(), frameOffset + Frame.HEADER_LENGTH + TARGET_OFFSET, targetId);
            }
            keptIds.add(id);
            System.arraycopy(
                    getFrameBytes(), frameOffset, getFrameBytes(), getSlot(keptEndPosition++) * slotLength, slotLength);
        }
        size -= (int) (endPosition - keptEndPosition);
        endPosition = keptEndPosition;
        return List.copyOf(discardedIds);
    }

    /** Returns {@code targetId}, unless it is the ID of a discarded replace, which the gateway does not know. */
    long resolveTarget(long targetId) {
        return discardedTargetsById.isEmpty()
                ? targetId
                : Objects.requireNonNullElse(discardedTargetsById.get(targetId), targetId);
    }

    /** Makes every pending request unsent, for a new logon. */
    void rewindSendPosition() {
        sendPosition = oldestPosition;
    }

    /** Counts each request as a new order without instructions. */
    long estimateUnsentByteCount() {
        return (endPosition - sendPosition) * (Frame.HEADER_LENGTH + NewOrderEncoder.instructionsEncodingOffset());
    }

    boolean hasUnsentRequest() {
        return sendPosition < endPosition;
    }

    /** Appends unsent requests, in order, until the connection's send buffer is full. Returns their number. */
    int sendFrames(Connection connection) {
        int requestCount = 0;
        sendPosition = skipAnswered(Math.max(sendPosition, oldestPosition));
        while (sendPosition < endPosition) {
            int frameOffset = getSlot(sendPosition) * slotLength;
            if (!connection.offerFrames(frames, frameOffset, Frame.getFrameLength(frames, frameOffset))) {
                break;
            }
            firstNeverSentPosition = Math.max(firstNeverSentPosition, sendPosition + 1);
            sendPosition = skipAnswered(sendPosition + 1);
            requestCount++;
        }
        return requestCount;
    }

    private int getType(long position) {
        return Frame.getType(frames, getSlot(position) * slotLength);
    }

    private long getField(long position, int bodyOffset) {
        return LittleEndian.getLong(getFrameBytes(), getSlot(position) * slotLength + Frame.HEADER_LENGTH + bodyOffset);
    }

    private void addToIndex(long clientOrderId, long position) {
        long previous = newestPositionById.put(clientOrderId, position);
        if (previous != NO_POSITION) {
            nextPositionWithSameId[getSlot(position)] = nextPositionWithSameId[getSlot(previous)];
            nextPositionWithSameId[getSlot(previous)] = position;
        }
    }

    /** Returns the position of the oldest indexed request with this ID, or NO_POSITION. */
    private long removeFromIndex(long clientOrderId) {
        long newest = newestPositionById.get(clientOrderId);
        if (newest == NO_POSITION) {
            return NO_POSITION;
        }
        long oldest = nextPositionWithSameId[getSlot(newest)];
        if (oldest == newest) {
            newestPositionById.remove(clientOrderId);
        }
        nextPositionWithSameId[getSlot(newest)] = nextPositionWithSameId[getSlot(oldest)];
        return oldest;
    }

    private long skipAnswered(long startPosition) {
        long position = startPosition;
        while (position < endPosition && nextPositionWithSameId[getSlot(position)] == NO_POSITION) {
            position++;
        }
        return position;
    }

    /** Copies the ring into both halves of a new one. A position's new slot is its old slot in one of the halves. */
    private void doubleSlotCount() {
        int slotCount = nextPositionWithSameId.length;
        nextPositionWithSameId = Arrays.copyOf(nextPositionWithSameId, 2 * slotCount);
        System.arraycopy(nextPositionWithSameId, 0, nextPositionWithSameId, slotCount, slotCount);
        byte[] bytes = Arrays.copyOf(frames.byteArray(), 2 * frames.capacity());
        frames.getBytes(0, bytes, frames.capacity(), frames.capacity());
        frames.wrap(bytes);
    }

    private void widenSlots() {
        int widerLength = slotLength + ExtraFields.MAX_LENGTH;
        byte[] bytes = new byte[nextPositionWithSameId.length * widerLength];
        for (int slot = 0; slot < nextPositionWithSameId.length; slot++) {
            frames.getBytes(slot * slotLength, bytes, slot * widerLength, slotLength);
        }
        frames.wrap(bytes);
        slotLength = widerLength;
    }

    private int getSlot(long position) {
        return (int) position & (nextPositionWithSameId.length - 1);
    }
}
