package com.rakestone.eventstore;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.Varints;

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
            decoder.decodeEvent(event);
            previousJournalIndex = event.journalIndex;
            previousJournalTimeNs = event.journalTimeNs;
            previousOutcomeId = event.isOutcome() ? event.clientOrderId : previousOutcomeId;
        }
    }

    void resetDeltas() {
        previousJournalIndex = 0;
        previousJournalTimeNs = 0;
        previousOutcomeId = 0;
    }

    boolean hasCapacity(long[] words, int recordOffset) {
        int freeLength = page.getFreeLength();
        return freeLength >= MAX_BASE_LENGTH + MAX_DETAILS_LENGTH
                || (freeLength >= MAX_BASE_LENGTH && !hasDetails(words, recordOffset));
    }

    /** Appends the {@link EventRecord} at {@code recordOffset}, and returns the page's used length. */
    int appendEvent(long[] words, int recordOffset) {
        int typeCode = EventRecord.getTypeCode(words[recordOffset + EventRecord.HEADER]);
        long journalIndex = words[recordOffset + EventRecord.JOURNAL_INDEX];
        long journalTimeNs = words[recordOffset + EventRecord.JOURNAL_TIME_NS];
        long clientOrderId = words[recordOffset + EventRecord.CLIENT_ORDER_ID];
        boolean hasDetails = hasDetails(words, recordOffset);
        int offset = page.getUsedLength();
        bytes[offset++] = (byte) (typeCode | (hasDetails ? DETAILS_FLAG : 0));
        offset = Varints.putSigned(bytes, offset, journalIndex - previousJournalIndex);
        offset = Varints.putSigned(bytes, offset, journalTimeNs - previousJournalTimeNs);
        offset = Varints.putSigned(bytes, offset, clientOrderId - previousOutcomeId);
        previousJournalIndex = journalIndex;
        previousJournalTimeNs = journalTimeNs;
        if (EventRecord.isOutcome(typeCode)) {
            previousOutcomeId = clientOrderId;
            page.putLong(offset, words[recordOffset + EventRecord.FINGERPRINT]);
            offset += Long.BYTES;
        }
        int usedLength = hasDetails ? putDetails(offset, words, recordOffset) : offset;
        page.setUsedLength(usedLength);
        return usedLength;
    }

    private static boolean hasDetails(long[] words, int recordOffset) {
        long header = words[recordOffset + EventRecord.HEADER];
        long values = words[recordOffset + EventRecord.FIRST_VALUE]
                | words[recordOffset + EventRecord.SECOND_VALUE]
                | words[recordOffset + EventRecord.THIRD_VALUE];
        long codes = EventRecord.getReasonCode(header) | EventRecord.getVenueId(header);
        return (values | codes | (header & EventRecord.NOTIONAL_FLAG)) != 0;
    }

    private int putDetails(int maskOffset, long[] words, int recordOffset) {
        long header = words[recordOffset + EventRecord.HEADER];
        bytes[maskOffset] = 0;
        int offset = putDetail(maskOffset + 1, maskOffset, 0, EventRecord.getReasonCode(header));
        int firstBit = 1;
        if (EventRecord.getTypeCode(header) == EventRecord.DENIED) {
            offset = putDetail(offset, maskOffset, 3, (header & EventRecord.NOTIONAL_FLAG) == 0 ? 0 : 1);
            firstBit = 4;
        }
        offset = putDetail(offset, maskOffset, firstBit, words[recordOffset + EventRecord.FIRST_VALUE]);
        offset = putDetail(offset, maskOffset, firstBit + 1, words[recordOffset + EventRecord.SECOND_VALUE]);
        offset = putDetail(offset, maskOffset, firstBit + 2, words[recordOffset + EventRecord.THIRD_VALUE]);
        return putDetail(offset, maskOffset, 7, EventRecord.getVenueId(header));
    }

    private int putDetail(int offset, int maskOffset, int bit, long value) {
        if (value == 0) {
            return offset;
        }
        bytes[maskOffset] |= (byte) (1 << bit);
        return Varints.putSigned(bytes, offset, value);
    }
}
