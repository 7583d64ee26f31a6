package com.rakestone.eventstore;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.VarintReader;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;

/** Iterates over the events that {@link EventPageEncoder} wrote to a page. */
final class EventPageDecoder {
    private static final int QUANTITY_MASK = 1 << 1;
    private static final int THIRD_VALUE_MASK = 1 << 3;

    private final Page page;
    private final VarintReader reader;
    private final VenueDetails venueDetails;
    private final long[] outcomeIdsByLowByte = new long[EventPageEncoder.ID_TABLE_LENGTH];
    private int endOffset;
    private int typeCode;
    private long sequence;
    private long journalIndex;
    private long journalTimeNs;
    private long clientOrderId;
    private long previousOutcomeId;
    private long fingerprint;

    /** The sequence of the event that {@link #venueDetails} belong to; 0 for none. */
    private long venueDetailsSequence;

    /** The detail fields of the current event that are not consumed yet, the next one in bit 0. */
    private int detailMask;

    EventPageDecoder(Page page) {
        this.page = page;
        reader = new VarintReader(page.bytes);
        venueDetails = new VenueDetails(page.bytes);
        rewind();
    }

    /** Moves before the first event of the page's current contents. */
    void rewind() {
        reader.setOffset(Page.BODY_OFFSET + TreeKey.KEYS_LENGTH);
        endOffset = page.getUsedLength();
        sequence = TreeKey.FIRST_SEQUENCE.getFirstKey(page) - 1;
        journalIndex = 0;
        journalTimeNs = 0;
        previousOutcomeId = 0;
        venueDetailsSequence = 0;
        // The encoder refers to no other slot that the page has not filled.
        outcomeIdsByLowByte[0] = 0;
        detailMask = 0;
    }

    /** Moves to the next event. Returns false at the end of the page. */
    boolean advance() {
        for (; detailMask != 0; detailMask &= detailMask - 1) {
            reader.readSigned();
        }
        if (reader.getOffset() >= endOffset) {
            return false;
        }
        int header = reader.readUnsignedByte();
        typeCode = header & EventPageEncoder.TYPE_MASK;
        if (typeCode == 0) {
            typeCode = reader.readUnsignedByte();
            if (typeCode == EventPageEncoder.VENUE_DETAILS_TYPE) {
                readVenueDetails();
                return advance();
            }
        }
        sequence++;
        readPosition(header & EventPageEncoder.POSITION_MASK);
        boolean hasIdFlag = (header & EventPageEncoder.ID_FLAG) != 0;
        if (isOutcome()) {
            clientOrderId = hasIdFlag ? readLong() : previousOutcomeId + reader.readSigned();
            previousOutcomeId = clientOrderId;
            outcomeIdsByLowByte[Byte.toUnsignedInt((byte) clientOrderId)] = clientOrderId;
            fingerprint = readLong();
        } else {
            clientOrderId = hasIdFlag
                    ? outcomeIdsByLowByte[reader.readUnsignedByte()]
                    : previousOutcomeId + reader.readSigned();
        }
        detailMask = (header & EventPageEncoder.DETAILS_FLAG) == 0 ? 0 : reader.readUnsignedByte();
        return true;
    }

    long getSequence() {
        return sequence;
    }

    long getFingerprint() {
        return fingerprint;
    }

    boolean isOutcomeOf(long requestId) {
        return clientOrderId == requestId && isOutcome();
    }

    /** Returns the current event's client order ID, without the sign that an execution can have. */
    long getRequestId() {
        return Math.abs(clientOrderId);
    }

    /** Returns the {@link Event#orderId} that {@link #decodeEvent} would set. It consumes nothing. */
    long peekOrderId() {
        boolean isAmendmentAck = typeCode == EventRecord.ACKED && (detailMask & QUANTITY_MASK) == 0;
        if ((detailMask & THIRD_VALUE_MASK) == 0 || !(isAmendmentAck || typeCode == EventRecord.REPLACED)) {
            return 0;
        }
        int offset = reader.getOffset();
        for (int mask = detailMask & (THIRD_VALUE_MASK - 1); mask != 0; mask &= mask - 1) {
            reader.readSigned();
        }
        long value = reader.readSigned();
        reader.setOffset(offset);
        return isAmendmentAck ? clientOrderId - value : value;
    }

    /** Copies the current event into {@code event}. Valid once for each {@link #advance}. */
    Event decodeEvent(Event event) {
        event.type = EventType.get((short) typeCode);
        event.sequence = sequence;
        event.journalIndex = journalIndex;
        event.journalTimeNs = journalTimeNs;
        event.clientOrderId = clientOrderId;
        event.reason = Reason.get((short) readDetail());
        event.quantity = readDetail();
        event.price = readDetail();
        long typeSpecificDetail = readDetail();
        boolean isDenial = event.type == EventType.DENIED;
        event.isNotional = isDenial && typeSpecificDetail != 0;
        long limitOrKey = readDetail();
        event.limitAmount = isDenial ? limitOrKey : 0;
        event.setOrderKey(isDenial ? OrderKeys.NONE : limitOrKey);
        EventRecord.setThirdValue(event, isDenial ? 0 : typeSpecificDetail);
        long usedAmountOrDayCode = readDetail();
        event.usedAmount = isDenial ? usedAmountOrDayCode : 0;
        event.setOrderDayCode(isDenial ? 0 : (int) usedAmountOrDayCode);
        event.requestedAmount = readDetail();
        EventRecord.setVenueIdOrScale(event, (int) readDetail());
        event.venueDetails = sequence == venueDetailsSequence ? venueDetails : null;
        return event;
    }

    private boolean isOutcome() {
        return EventRecord.isOutcome(typeCode);
    }

    private void readVenueDetails() {
        int offset = reader.getOffset();
        reader.setOffset(offset + venueDetails.setOffset(offset).getEncodedLength());
        venueDetailsSequence = sequence + 1;
    }

    private void readPosition(int mode) {
        if (mode == EventPageEncoder.NEXT_ENTRY) {
            journalIndex++;
        } else if (mode != EventPageEncoder.SAME_ENTRY) {
            journalIndex += reader.readSigned();
            journalTimeNs += mode == EventPageEncoder.NEW_TIME ? reader.readSigned() : 0;
        }
    }

    private long readLong() {
        int offset = reader.getOffset();
        reader.setOffset(offset + Long.BYTES);
        return page.getLong(offset);
    }

    private long readDetail() {
        boolean isPresent = (detailMask & 1) != 0;
        detailMask >>>= 1;
        return isPresent ? reader.readSigned() : 0;
    }
}
