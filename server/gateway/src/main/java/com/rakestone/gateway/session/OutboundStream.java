package com.rakestone.gateway.session;

import com.rakestone.engine.api.OutboundCursor;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.SlotRecord;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * A ring that carries the messages of one connection of a sequenced session from the engine stage to the venue stage.
 * It gets nothing until the connect entry is applied, and nothing once a later one is. A message is a {@link SlotRecord}
 * if it can be, and otherwise an object. See journal/venue-feed.md.
 */
final class OutboundStream {
    private static final int UNTHROTTLED_CAPACITY = 1024;
    private static final int THROTTLED_CAPACITY = 128;
    private static final int MAX_RECORDS_PER_COPY = 64;

    // Indexes in positions. The two threads write different cache lines.
    private static final int HEAD = 8;
    /** The position after that of {@link #decodedMessage}. */
    private static final int DECODED_END = HEAD + 1;

    private static final int TAIL = 24;
    private static final int CONFIRMED_SLOT = TAIL + 1;

    /** The producer's copies, which spare it a cache miss in each visit. It reads HEAD only when the ring seems full. */
    private static final int KNOWN_HEAD = 40;

    private static final int KNOWN_TAIL = KNOWN_HEAD + 1;
    private static final int POSITION_COUNT = KNOWN_HEAD + 16;

    private final OutboundMessage decodedMessage = new OutboundMessage();
    private final AtomicLongArray positions = new AtomicLongArray(POSITION_COUNT);
    private final int capacity;
    private final long[] words;

    /** The messages of the positions that have no record. Each is allocated at its first use. */
    private final OutboundMessage[] messages;

    private final OutboundCursor cursor;
    private final Runnable producerWakeup;

    /** LOGOUT_SENT only once the last message is in the ring. */
    private volatile OutboundQueue.Phase phase = OutboundQueue.Phase.LOGON_SENT;

    private volatile long firstInboundNumber;
    private volatile long burstCount;

    OutboundStream(long epoch, long logonNumber, boolean hasThrottle, Runnable producerWakeup) {
        capacity = hasThrottle ? THROTTLED_CAPACITY : UNTHROTTLED_CAPACITY;
        words = new long[capacity * SlotRecord.WORD_COUNT];
        messages = new OutboundMessage[capacity];
        cursor = new OutboundCursor(epoch, logonNumber);
        this.producerWakeup = producerWakeup;
    }

    /** Returns an array for {@link #fillFrom}, which all streams of a producer can share. */
    static long[] allocateStagedWords() {
        return new long[MAX_RECORDS_PER_COPY * SlotRecord.WORD_COUNT];
    }

    OutboundQueue.Phase getPhase() {
        return phase;
    }

    /** Returns the inbound number that the state machine expected at the connect entry; 0 until that is applied. */
    long getFirstInboundNumber() {
        return firstInboundNumber;
    }

    /** Returns {@link OutboundQueue#getRecentBurstCount} at the connect entry. */
    long getBurstCount() {
        return burstCount;
    }

    /** The result is at least as recent as the messages in the ring. */
    long getConfirmedSlot() {
        return positions.getAcquire(CONFIRMED_SLOT);
    }

    /** The result keeps the caller's changes until {@link #consumeMessage}. */
    @Nullable
    OutboundMessage peekMessage() {
        long position = positions.getPlain(HEAD);
        if (position == positions.getAcquire(TAIL)) {
            return null;
        }
        int offset = getIndex(position) * SlotRecord.WORD_COUNT;
        if (!SlotRecord.hasRecord(words, offset)) {
            return messages[getIndex(position)];
        }
        if (positions.getPlain(DECODED_END) == position + 1) {
            if (RequestRecord.isWithheld(words, offset, 0)) {
                RequestRecord.markWithheld(decodedMessage.getWords(), decodedMessage.getOffset());
            }
        } else {
            SlotRecord.decodeMessage(words, offset, decodedMessage);
            positions.setPlain(DECODED_END, position + 1);
        }
        return decodedMessage;
    }

    /** Returns the message {@code distance} positions after the first, or null if it is absent or a {@link SlotRecord}. */
    @Nullable
    OutboundMessage peekStoredMessage(int distance) {
        long position = positions.getPlain(HEAD) + distance;
        return position >= positions.getAcquire(TAIL)
                        || SlotRecord.hasRecord(words, getIndex(position) * SlotRecord.WORD_COUNT)
                ? null
                : messages[getIndex(position)];
    }

    /** The producer is woken after each half of the ring. */
    void consumeMessage() {
        long position = positions.getPlain(HEAD) + 1;
        positions.setRelease(HEAD, position);
        if ((position & (capacity / 2 - 1)) == 0) {
            producerWakeup.run();
        }
    }

    /** Appends the messages that fit. Returns whether the consumer has something new to see. */
    boolean fillFrom(OutboundQueue queue, long[] stagedWords) {
        if (!cursor.isLatestConnection(queue)) {
            return false;
        }
        if (firstInboundNumber == 0) {
            burstCount = queue.getRecentBurstCount();
            firstInboundNumber = queue.getNextInboundNumber();
        }
        positions.setRelease(CONFIRMED_SLOT, queue.getConfirmedSlot());
        OutboundQueue.Phase newPhase = queue.getPhase();
        boolean hasAdvanced = appendMessages(queue, stagedWords);
        if (newPhase == phase || (newPhase == OutboundQueue.Phase.LOGOUT_SENT && cursor.hasNextMessage(queue))) {
            return hasAdvanced;
        }
        phase = newPhase;
        return true;
    }

    /** See {@link RequestStream#markWithheldRequests}. */
    boolean markWithheldRequests(VenueQueue queue) {
        long endPosition = positions.getPlain(KNOWN_TAIL);
        for (long position = positions.getAcquire(HEAD); position < endPosition; position++) {
            int index = getIndex(position);
            if (SlotRecord.hasRecord(words, index * SlotRecord.WORD_COUNT)) {
                markIfWithheld(queue, words, index * SlotRecord.WORD_COUNT);
            } else if (messages[index].hasRequest()) {
                markIfWithheld(queue, messages[index].getWords(), messages[index].getOffset());
            }
        }
        positions.setRelease(TAIL, endPosition);
        return positions.getAcquire(HEAD) < endPosition;
    }

    private static void markIfWithheld(VenueQueue queue, long[] recordWords, int offset) {
        long number = RequestRecord.getNumber(recordWords, offset);
        if (number != 0 && queue.isWithheld(number, 0)) {
            RequestRecord.markWithheld(recordWords, offset);
        }
    }

    /** The consumer's core holds the ring's cache lines, and a bulk copy overlaps those misses. */
    private boolean appendMessages(OutboundQueue queue, long[] stagedWords) {
        long startPosition = positions.getPlain(KNOWN_TAIL);
        long position = startPosition;
        for (boolean hasMessage = cursor.hasNextMessage(queue);
                hasMessage && hasSpace(position);
                hasMessage = cursor.hasFurtherMessage(queue)) {
            int index = getIndex(position);
            int freeCount = (int) (positions.getPlain(KNOWN_HEAD) + capacity - position);
            int maxCount = Math.min(MAX_RECORDS_PER_COPY, Math.min(freeCount, capacity - index));
            int recordCount = cursor.copyNextRecords(queue, maxCount, stagedWords);
            if (recordCount == 0) {
                cursor.copyNextMessage(queue, claimMessage(index));
                position++;
            } else {
                System.arraycopy(
                        stagedWords, 0, words, index * SlotRecord.WORD_COUNT, recordCount * SlotRecord.WORD_COUNT);
                position += recordCount;
            }
        }
        if (position == startPosition) {
            return false;
        }
        positions.setPlain(KNOWN_TAIL, position);
        positions.setRelease(TAIL, position);
        return true;
    }

    private boolean hasSpace(long position) {
        if (position - positions.getPlain(KNOWN_HEAD) == capacity) {
            positions.setPlain(KNOWN_HEAD, positions.getAcquire(HEAD));
        }
        return position - positions.getPlain(KNOWN_HEAD) < capacity;
    }

    private OutboundMessage claimMessage(int index) {
        SlotRecord.clearRecord(words, index * SlotRecord.WORD_COUNT);
        if (messages[index] == null) {
            messages[index] = new OutboundMessage();
        }
        return messages[index];
    }

    private int getIndex(long position) {
        return (int) position & (capacity - 1);
    }
}
