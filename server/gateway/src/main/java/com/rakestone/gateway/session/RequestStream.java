package com.rakestone.gateway.session;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.RequestRecord;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.BitUtil;

/**
 * A ring that carries a session's unanswered requests, as {@link RequestRecord}s in ascending order, from the engine
 * stage to an adapter. Requests that do not fit wait in the state machine, so a slow venue delays no other.
 */
public final class RequestStream {
    private static final int MIN_CAPACITY = 16;
    private static final int MAX_CAPACITY = 4096;
    private static final int MAX_RECORDS_PER_COPY = 64;

    // Indexes in positions. The two threads write different cache lines.
    private static final int HEAD = 8;
    private static final int TAIL = 24;
    private static final int FILLED_NUMBER = TAIL + 1;

    /** The producer's copy of HEAD, which spares it a cache miss in each visit while the ring has space. */
    private static final int KNOWN_HEAD = TAIL + 16;

    private static final int POSITION_COUNT = KNOWN_HEAD + 16;

    private final AtomicLongArray positions = new AtomicLongArray(POSITION_COUNT);
    private final int capacity;
    private final long[] words;
    private final Runnable producerWakeup;

    /**
     * The consumer's core holds the ring's cache lines. A bulk copy overlaps those misses, which the stores of single
     * records take one after another. See journal/engine-thread-cost.md.
     */
    private final long[] stagedWords = RequestRecord.allocateRecords(MAX_RECORDS_PER_COPY);

    RequestStream(long previousNumber, int preferredCapacity, Runnable producerWakeup) {
        this.producerWakeup = producerWakeup;
        capacity =
                BitUtil.findNextPositivePowerOfTwo(Math.max(MIN_CAPACITY, Math.min(MAX_CAPACITY, preferredCapacity)));
        words = RequestRecord.allocateRecords(capacity);
        positions.set(FILLED_NUMBER, previousNumber);
    }

    /** Returns the position of the first record that is not consumed. */
    public long getHead() {
        return positions.getAcquire(HEAD);
    }

    /** Returns the position after the last record. */
    public long getTail() {
        return positions.getAcquire(TAIL);
    }

    /** Returns whether the next {@link #getTail} includes every unanswered request up to {@code requestNumber}. */
    public boolean isFilledThrough(long requestNumber) {
        return positions.getAcquire(FILLED_NUMBER) >= requestNumber;
    }

    public long[] getWords() {
        return words;
    }

    /** Returns the offset in {@link #getWords} of the record at {@code position}. */
    public int getOffset(long position) {
        return ((int) position & (capacity - 1)) * RequestRecord.WORD_COUNT;
    }

    /** Frees the records before {@code position}. The producer is woken after each half of the ring. */
    public void setHead(long position) {
        boolean hasCrossedHalf = (position ^ getHead()) >= capacity / 2;
        positions.setRelease(HEAD, position);
        if (hasCrossedHalf) {
            producerWakeup.run();
        }
    }

    /** Appends the requests that fit. Returns whether the stream has advanced. */
    boolean fillFrom(VenueQueue queue) {
        long previousNumber = positions.getPlain(FILLED_NUMBER);
        long lastNumber = queue.getLastSendableNumber();
        if (previousNumber >= lastNumber) {
            return false;
        }
        long tail = positions.getPlain(TAIL);
        if (positions.getPlain(KNOWN_HEAD) + capacity - tail < lastNumber - previousNumber) {
            positions.setPlain(KNOWN_HEAD, getHead());
        }
        long endPosition = positions.getPlain(KNOWN_HEAD) + capacity;
        long number = findNextNumber(queue, previousNumber, lastNumber);
        while (number != VenueQueue.NO_REQUEST && tail < endPosition) {
            long unwrappedCount = Math.min(endPosition - tail, capacity - (tail & (capacity - 1)));
            long maxCount = Math.min(MAX_RECORDS_PER_COPY, unwrappedCount);
            int recordCount = 0;
            for (; number != VenueQueue.NO_REQUEST && recordCount < maxCount; recordCount++) {
                queue.copyRequest(number, stagedWords, recordCount * RequestRecord.WORD_COUNT);
                number = findNextNumber(queue, number, lastNumber);
            }
            RequestRecord.copyRecords(stagedWords, recordCount, words, getOffset(tail));
            tail += recordCount;
        }
        long filledNumber = number == VenueQueue.NO_REQUEST ? lastNumber : number - 1;
        positions.setRelease(TAIL, tail);
        positions.setRelease(FILLED_NUMBER, filledNumber);
        return filledNumber != previousNumber;
    }

    private static long findNextNumber(VenueQueue queue, long previousNumber, long lastNumber) {
        long number = queue.findNextRequestNumber(previousNumber);
        return number > lastNumber ? VenueQueue.NO_REQUEST : number;
    }

    /**
     * Marks the records that the state machine has withheld since they were appended. A mark can race with the record's
     * socket write; the request then counts as sent just before the entry that withheld it. Returns whether the
     * stream has records.
     */
    boolean markWithheldRequests(VenueQueue queue) {
        long tail = positions.getPlain(TAIL);
        for (long position = getHead(); position < tail; position++) {
            if (queue.isWithheld(RequestRecord.getNumber(words, getOffset(position)), 0)) {
                RequestRecord.markWithheld(words, getOffset(position));
            }
        }
        positions.setRelease(TAIL, tail);
        return getHead() < tail;
    }
}
