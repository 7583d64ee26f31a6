package com.rakestone.eventstore;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.Varints;
import com.rakestone.protocol.VenueDetails;
import java.util.Arrays;

/**
 * Appends events to one strategy's open event page. Deltas start from zero in each page.
 *
 * <pre>
 * byte     bits 0-3 event type, or 0 if the type follows in a byte; bits 4-5 position mode; ID_FLAG; DETAILS_FLAG
 * varint   journalIndex  - that of the previous event, in the modes NEW_TIME and SAME_TIME
 * varint   journalTimeNs - that of the previous event, in the mode NEW_TIME
 * varint   clientOrderId - that of the previous outcome. With ID_FLAG instead: in an outcome, the ID as an int64; in any
 *          other event, the ID's low byte, which selects the page's latest outcome with that byte
 * int64    fingerprint, in an outcome only
 * byte     with DETAILS_FLAG only: a bit for each non-zero field, then those fields as varints
 * </pre>
 *
 * Varints are zigzag LEB128. The detail fields, from bit 0: reason, quantity, price, executionId, limitAmount,
 * usedAmount, requestedAmount, venueId. Instead of executionId, REPLACED and ACKED have their record's third value, and DENIED has isNotional.
 * Instead of limitAmount, an execution has its order key, and from rule version 4 instead of usedAmount its orderDayCode.
 * From rule version 3, two zero bytes and the {@link VenueDetails} precede an event that has them.
 * A page of version 1 has the same encoding, without ID_FLAG and with only the mode NEW_TIME.
 */
final class EventPageEncoder {
    static final int DETAILS_FLAG = 0x80;
    static final int ID_FLAG = 0x40;
    static final int TYPE_MASK = 0x0F;
    static final int POSITION_MASK = 0x30;
    static final int NEW_TIME = 0x00;
    static final int SAME_TIME = 0x10;
    static final int NEXT_ENTRY = 0x20;
    static final int SAME_ENTRY = 0x30;
    static final int ID_TABLE_LENGTH = 1 << Byte.SIZE;

    /** Follows a first byte of 0. No event has this type. */
    static final int VENUE_DETAILS_TYPE = 0;

    private static final int VENUE_DETAILS_PREFIX_LENGTH = 2;

    /** The varint of a larger delta has at least eight bytes. */
    private static final long MAX_ID_DELTA = 1L << 48;

    private static final int MAX_BASE_LENGTH = 2 + 3 * Varints.MAX_LENGTH + Long.BYTES;
    private static final int MAX_DETAILS_LENGTH = 1 + 8 * Varints.MAX_LENGTH;

    private final Page page;
    private final byte[] bytes;
    private final long[] outcomeIdsByLowByte = new long[ID_TABLE_LENGTH];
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
            if (event.isOutcome()) {
                recordOutcomeId(event.clientOrderId);
            }
        }
    }

    void resetDeltas() {
        previousJournalIndex = 0;
        previousJournalTimeNs = 0;
        previousOutcomeId = 0;
        Arrays.fill(outcomeIdsByLowByte, 0);
    }

    boolean hasCapacity(long[] words, int recordOffset) {
        int freeLength = page.getFreeLength();
        if (freeLength >= MAX_BASE_LENGTH + MAX_DETAILS_LENGTH) {
            return true;
        }
        if (!hasDetails(words, recordOffset)) {
            return freeLength >= MAX_BASE_LENGTH;
        }
        // The other types keep the page breaks of earlier releases.
        return EventRecord.getTypeCode(words[recordOffset + EventRecord.HEADER]) == EventRecord.ACKED
                && freeLength >= computeMaxAckLength(words, recordOffset);
    }

    boolean hasCapacity(long[] words, int recordOffset, VenueDetails venueDetails) {
        // An execution's order key is the only field that an ack lacks. Its orderDayCode fits in the ack's fingerprint.
        int maxEventLength = computeMaxAckLength(words, recordOffset) + Varints.MAX_LENGTH;
        return page.getFreeLength() >= VENUE_DETAILS_PREFIX_LENGTH + venueDetails.getEncodedLength() + maxEventLength;
    }

    private int computeMaxAckLength(long[] words, int recordOffset) {
        long header = words[recordOffset + EventRecord.HEADER];
        return 2
                + Long.BYTES
                + Varints.getSignedLength(words[recordOffset + EventRecord.JOURNAL_INDEX] - previousJournalIndex)
                + Varints.getSignedLength(words[recordOffset + EventRecord.JOURNAL_TIME_NS] - previousJournalTimeNs)
                + Math.max(
                        Long.BYTES,
                        Varints.getSignedLength(words[recordOffset + EventRecord.CLIENT_ORDER_ID] - previousOutcomeId))
                + Varints.getSignedLength(EventRecord.getReasonCode(header))
                + Varints.getSignedLength(words[recordOffset + EventRecord.FIRST_VALUE])
                + Varints.getSignedLength(words[recordOffset + EventRecord.SECOND_VALUE])
                + Varints.getSignedLength(words[recordOffset + EventRecord.THIRD_VALUE])
                + Varints.getSignedLength(EventRecord.getVenueId(header));
    }

    /** {@link #appendEvent} must follow, in the same page. */
    void appendVenueDetails(VenueDetails venueDetails) {
        int offset = page.getUsedLength();
        bytes[offset++] = 0;
        bytes[offset++] = VENUE_DETAILS_TYPE;
        page.setUsedLength(offset + venueDetails.copyTo(bytes, offset));
    }

    /** Appends the {@link EventRecord} at {@code recordOffset}, and returns the page's used length. */
    int appendEvent(long[] words, int recordOffset) {
        int typeCode = EventRecord.getTypeCode(words[recordOffset + EventRecord.HEADER]);
        int headerOffset = page.getUsedLength();
        int offset = headerOffset;
        if (typeCode > TYPE_MASK) {
            bytes[offset++] = 0;
        }
        bytes[offset++] = (byte) typeCode;
        offset = putPosition(
                offset,
                headerOffset,
                words[recordOffset + EventRecord.JOURNAL_INDEX],
                words[recordOffset + EventRecord.JOURNAL_TIME_NS]);
        long clientOrderId = words[recordOffset + EventRecord.CLIENT_ORDER_ID];
        offset = EventRecord.isOutcome(typeCode)
                ? putOutcome(offset, headerOffset, clientOrderId, words[recordOffset + EventRecord.FINGERPRINT])
                : putReportId(offset, headerOffset, clientOrderId);
        if (hasDetails(words, recordOffset)) {
            bytes[headerOffset] |= (byte) DETAILS_FLAG;
            offset = putDetails(offset, words, recordOffset);
        }
        page.setUsedLength(offset);
        return offset;
    }

    private int putPosition(int offset, int headerOffset, long journalIndex, long journalTimeNs) {
        long indexDelta = journalIndex - previousJournalIndex;
        long timeDeltaNs = journalTimeNs - previousJournalTimeNs;
        previousJournalIndex = journalIndex;
        previousJournalTimeNs = journalTimeNs;
        if (timeDeltaNs != 0) {
            return Varints.putSigned(bytes, Varints.putSigned(bytes, offset, indexDelta), timeDeltaNs);
        }
        if ((indexDelta & ~1L) == 0) {
            bytes[headerOffset] |= (byte) (indexDelta == 0 ? SAME_ENTRY : NEXT_ENTRY);
            return offset;
        }
        bytes[headerOffset] |= (byte) SAME_TIME;
        return Varints.putSigned(bytes, offset, indexDelta);
    }

    private int putOutcome(int offset, int headerOffset, long clientOrderId, long fingerprint) {
        long delta = clientOrderId - previousOutcomeId;
        recordOutcomeId(clientOrderId);
        int fingerprintOffset;
        if (Math.abs(delta) > MAX_ID_DELTA) {
            bytes[headerOffset] |= (byte) ID_FLAG;
            page.putLong(offset, clientOrderId);
            fingerprintOffset = offset + Long.BYTES;
        } else {
            fingerprintOffset = Varints.putSigned(bytes, offset, delta);
        }
        page.putLong(fingerprintOffset, fingerprint);
        return fingerprintOffset + Long.BYTES;
    }

    private int putReportId(int offset, int headerOffset, long clientOrderId) {
        if (outcomeIdsByLowByte[Byte.toUnsignedInt((byte) clientOrderId)] != clientOrderId) {
            return Varints.putSigned(bytes, offset, clientOrderId - previousOutcomeId);
        }
        bytes[headerOffset] |= (byte) ID_FLAG;
        bytes[offset] = (byte) clientOrderId;
        return offset + 1;
    }

    private void recordOutcomeId(long clientOrderId) {
        previousOutcomeId = clientOrderId;
        outcomeIdsByLowByte[Byte.toUnsignedInt((byte) clientOrderId)] = clientOrderId;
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
        if (EventRecord.isExecution(EventRecord.getTypeCode(header))) {
            offset = putDetail(offset, maskOffset, 4, words[recordOffset + EventRecord.FINGERPRINT]);
            offset = putDetail(offset, maskOffset, 5, EventRecord.getOrderDayCode(header));
        }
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
