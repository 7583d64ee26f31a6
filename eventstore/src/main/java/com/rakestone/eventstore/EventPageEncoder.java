package com.rakestone.eventstore;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.Varints;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;

/**
 * Appends events to one strategy's open event page. Deltas start from zero in each page.
 *
 * <pre>
 * byte     event type, plus DETAILS_FLAG
 * varint   journalIndex  - that of the previous event
 * varint   journalTimeNs - that of the previous event
 * varint   clientOrderId - that of the previous outcome
 * int64    fingerprint, in an outcome only
 * byte     with DETAILS_FLAG only: a bit for each non-zero field, then those fields as varints
 * </pre>
 *
 * Varints are zigzag LEB128. The detail fields, from bit 0: reason, quantity, price, executionId, limitAmount,
 * usedAmount, requestedAmount, venueId. Instead of executionId, REPLACED has orderId and DENIED has isNotional.
 */
final class EventPageEncoder {
    static final int DETAILS_FLAG = 0x80;
    private static final int MAX_BASE_LENGTH = 1 + 3 * Varints.MAX_LENGTH + Long.BYTES;
    private static final int MAX_DETAILS_LENGTH = 1 + 8 * Varints.MAX_LENGTH;

    private final Page page;
    private final byte[] bytes;
    private long previousJournalIndex;
    private long previousJournalTimeNs;
    private long previousOutcomeId;

    /** Creates an encoder that continues after the events in {@code page}. */
    EventPageEncoder(Page page) {
        this.page = page;
        bytes = page.bytes;
        EventPageDecoder decoder = new EventPageDecoder(page);
        Event event = new Event();
        while (decoder.advance()) {
            updateDeltas(decoder.decodeEvent(event));
        }
    }

    void resetDeltas() {
        previousJournalIndex = 0;
        previousJournalTimeNs = 0;
        previousOutcomeId = 0;
    }

    boolean hasCapacity(Event event) {
        int freeLength = page.getFreeLength();
        return freeLength >= MAX_BASE_LENGTH + MAX_DETAILS_LENGTH
                || (freeLength >= MAX_BASE_LENGTH && !hasDetails(event));
    }

    /** Returns the page's used length. */
    int appendEvent(Event event, long fingerprint) {
        boolean hasDetails = hasDetails(event);
        int offset = page.getUsedLength();
        bytes[offset++] = (byte) (event.type.value() | (hasDetails ? DETAILS_FLAG : 0));
        offset = Varints.putSigned(bytes, offset, event.journalIndex - previousJournalIndex);
        offset = Varints.putSigned(bytes, offset, event.journalTimeNs - previousJournalTimeNs);
        offset = Varints.putSigned(bytes, offset, event.clientOrderId - previousOutcomeId);
        if (event.isOutcome()) {
            page.putLong(offset, fingerprint);
            offset += Long.BYTES;
        }
        int usedLength = hasDetails ? putDetails(offset, event) : offset;
        page.setUsedLength(usedLength);
        updateDeltas(event);
        return usedLength;
    }

    private void updateDeltas(Event event) {
        previousJournalIndex = event.journalIndex;
        previousJournalTimeNs = event.journalTimeNs;
        if (event.isOutcome()) {
            previousOutcomeId = event.clientOrderId;
        }
    }

    private static boolean hasDetails(Event event) {
        long execution = event.quantity | event.price | getTypeSpecificDetail(event);
        long denial = event.limitAmount | event.usedAmount | event.requestedAmount;
        return event.reason != Reason.NONE || (execution | denial | event.venueId) != 0;
    }

    private static long getTypeSpecificDetail(Event event) {
        if (event.type == EventType.DENIED) {
            return event.isNotional ? 1 : 0;
        }
        return event.type == EventType.REPLACED ? event.orderId : event.executionId;
    }

    private int putDetails(int maskOffset, Event event) {
        bytes[maskOffset] = 0;
        int offset = putDetail(maskOffset + 1, maskOffset, 0, event.reason.value());
        offset = putDetail(offset, maskOffset, 1, event.quantity);
        offset = putDetail(offset, maskOffset, 2, event.price);
        offset = putDetail(offset, maskOffset, 3, getTypeSpecificDetail(event));
        offset = putDetail(offset, maskOffset, 4, event.limitAmount);
        offset = putDetail(offset, maskOffset, 5, event.usedAmount);
        offset = putDetail(offset, maskOffset, 6, event.requestedAmount);
        return putDetail(offset, maskOffset, 7, event.venueId);
    }

    private int putDetail(int offset, int maskOffset, int bit, long value) {
        if (value == 0) {
            return offset;
        }
        bytes[maskOffset] |= (byte) (1 << bit);
        return Varints.putSigned(bytes, offset, value);
    }
}
