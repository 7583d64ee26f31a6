package com.rakestone.client;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.NewOrderEncoder;
import com.rakestone.transport.Connection;
import java.util.Arrays;
import org.agrona.BitUtil;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * The unanswered requests of one group, as encoded frames in submission order. A position counts every request ever
 * added, and its low bits select a slot of the ring. The ring doubles on demand, so a quiet strategy uses little memory.
 *
 * <p>An answer names only a client order ID, and several pending requests can have the same one. It completes the oldest
 * of them. That is exact, because the gateway processes requests in order: after n answers for an ID, the first n
 * requests with that ID have been processed.
 */
final class PendingRequests {
    private static final int SLOT_LENGTH = Frame.HEADER_LENGTH + NewOrderEncoder.BLOCK_LENGTH;
    private static final int MAX_INITIAL_SLOT_COUNT = 1024;
    private static final long NO_POSITION = -1;

    private final int maxRequestCount;
    private final Long2LongHashMap newestPositionById = new Long2LongHashMap(NO_POSITION);
    private final UnsafeBuffer frames;

    /** A circular list of the requests with one ID: the newest links to the oldest. NO_POSITION once answered. */
    private long[] nextPositionWithSameId;

    private long oldestPosition;
    private long sendPosition;
    private long firstNeverSentPosition;
    private long endPosition;
    private int size;

    PendingRequests(int maxRequestCount) {
        this.maxRequestCount = maxRequestCount;
        int slotCount = BitUtil.findNextPositivePowerOfTwo(Math.min(maxRequestCount, MAX_INITIAL_SLOT_COUNT));
        frames = new UnsafeBuffer(new byte[slotCount * SLOT_LENGTH]);
        nextPositionWithSameId = new long[slotCount];
    }

    int size() {
        return size;
    }

    boolean isFull() {
        return endPosition - oldestPosition == maxRequestCount;
    }

    /** Adds a request and points {@code encoder} at its body, which the caller then writes. The ring must not be full. */
    void addRequest(long clientOrderId, MessageEncoderFlyweight encoder) {
        if (endPosition - oldestPosition == nextPositionWithSameId.length) {
            doubleSlotCount();
        }
        long position = endPosition++;
        long previous = newestPositionById.put(clientOrderId, position);
        if (previous == NO_POSITION) {
            nextPositionWithSameId[getSlot(position)] = position;
        } else {
            nextPositionWithSameId[getSlot(position)] = nextPositionWithSameId[getSlot(previous)];
            nextPositionWithSameId[getSlot(previous)] = position;
        }
        size++;
        int frameOffset = getSlot(position) * SLOT_LENGTH;
        encoder.wrap(frames, Frame.putHeader(frames, frameOffset, encoder.sbeTemplateId(), encoder.sbeBlockLength()));
    }

    /** Removes the oldest request with this ID, if it has ever been sent. A replayed outcome answers no unsent request. */
    void completeRequest(long clientOrderId) {
        long newest = newestPositionById.get(clientOrderId);
        if (newest == NO_POSITION) {
            return;
        }
        long oldest = nextPositionWithSameId[getSlot(newest)];
        if (oldest >= firstNeverSentPosition) {
            return;
        }
        if (oldest == newest) {
            newestPositionById.remove(clientOrderId);
        }
        nextPositionWithSameId[getSlot(newest)] = nextPositionWithSameId[getSlot(oldest)];
        nextPositionWithSameId[getSlot(oldest)] = NO_POSITION;
        size--;
        oldestPosition = skipAnswered(oldestPosition);
    }

    /** Makes every pending request unsent, for a new logon. */
    void rewindSendPosition() {
        sendPosition = oldestPosition;
    }

    boolean hasUnsentRequest() {
        return sendPosition < endPosition;
    }

    /** Appends unsent requests, in order, until the connection's send buffer is full. Returns their number. */
    int sendFrames(Connection connection) {
        int requestCount = 0;
        sendPosition = skipAnswered(Math.max(sendPosition, oldestPosition));
        while (sendPosition < endPosition) {
            int frameOffset = getSlot(sendPosition) * SLOT_LENGTH;
            if (!connection.offerFrames(frames, frameOffset, Frame.getFrameLength(frames, frameOffset))) {
                break;
            }
            firstNeverSentPosition = Math.max(firstNeverSentPosition, sendPosition + 1);
            sendPosition = skipAnswered(sendPosition + 1);
            requestCount++;
        }
        return requestCount;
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

    private int getSlot(long position) {
        return (int) position & (nextPositionWithSameId.length - 1);
    }
}
