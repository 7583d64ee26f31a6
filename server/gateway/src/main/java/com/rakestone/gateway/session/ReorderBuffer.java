package com.rakestone.gateway.session;

import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.sbe.InboundType;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.ExpandableRingBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps copies of one connection's messages above a gap, and repeats them in sequence as a venue's resend would. A venue
 * can write new reports between those of a resend, so without the copies each resend would leave another gap. The state
 * machine still checks every number, so a message that is not kept costs only another resend.
 */
final class ReorderBuffer {
    /** About 30,000 fills, in direct memory that is allocated at the first gap. */
    static final int MAX_CAPACITY = 8 * 1024 * 1024;

    // A record has the message's number, its entry type, and the entry's body.
    private static final int TYPE_OFFSET = Long.BYTES;
    private static final int BODY_OFFSET = TYPE_OFFSET + Integer.BYTES;

    private final ExpandableRingBuffer records = new ExpandableRingBuffer(0, MAX_CAPACITY, true);
    private final ExpandableArrayBuffer record = new ExpandableArrayBuffer();
    private final ExpandableRingBuffer.MessageConsumer recordReader = this::readRecord;
    private final InboundMessageCodec codec = new InboundMessageCodec();
    private final InboundMessage repeatedMessage = new InboundMessage();
    private long expectedNumber;
    private long lastKeptNumber;
    private boolean hasRepeatedMessage;

    /** Discards the copies. {@code firstNumber} is the state machine's next inbound number; 0 keeps no message. */
    void restartAt(long firstNumber) {
        records.consume((buffer, offset, length, headOffset) -> true, Integer.MAX_VALUE);
        expectedNumber = firstNumber;
        lastKeptNumber = 0;
    }

    /** Follows the journaling of each message that the venue has sent. */
    void recordMessage(InboundMessage message) {
        if (expectedNumber == 0 || message.type == InboundType.GARBLED) {
            return;
        }
        if (message.type == InboundType.SEQUENCE_RESET) {
            restartAt(message.argument);
        } else if (message.sequenceNumber <= expectedNumber) {
            advanceNumber(message);
        } else if (message.sequenceNumber > lastKeptNumber) {
            keepMessage(message);
        }
    }

    /** Returns the copy of the expected message, which is valid until the next call, or null. */
    @Nullable
    InboundMessage pollMessage() {
        if (records.isEmpty()) {
            return null;
        }
        hasRepeatedMessage = false;
        records.consume(recordReader, Integer.MAX_VALUE);
        if (!hasRepeatedMessage) {
            return null;
        }
        codec.decodeBody(record.getInt(TYPE_OFFSET), record, BODY_OFFSET, repeatedMessage);
        repeatedMessage.isPossibleDuplicate = true;
        if (isAppliedAboveGap(repeatedMessage.type)) {
            repeatedMessage.reset(InboundType.IGNORED, repeatedMessage.sequenceNumber, true);
        }
        advanceNumber(repeatedMessage);
        return repeatedMessage;
    }

    private static boolean isAppliedAboveGap(InboundType type) {
        return type == InboundType.LOGON || type == InboundType.LOGOUT || type == InboundType.RESEND_REQUEST;
    }

    private void advanceNumber(InboundMessage message) {
        long gapFillEnd = message.type == InboundType.GAP_FILL ? message.argument : 0;
        expectedNumber = Math.max(expectedNumber, Math.max(message.sequenceNumber + 1, gapFillEnd));
    }

    private void keepMessage(InboundMessage message) {
        int length = BODY_OFFSET + InboundMessageCodec.computeBodyLength(message);
        record.checkLimit(length);
        record.putLong(0, message.sequenceNumber);
        record.putInt(TYPE_OFFSET, InboundMessageCodec.getEntryType(message));
        codec.encodeBody(0, message, record, BODY_OFFSET);
        if (records.append(record, 0, length)) {
            lastKeptNumber = message.sequenceNumber;
        }
    }

    /** Consumes the records up to the expected one, which it copies. */
    private boolean readRecord(MutableDirectBuffer buffer, int offset, int length, int headOffset) {
        long number = buffer.getLong(offset);
        if (number == expectedNumber) {
            record.putBytes(0, buffer, offset, length);
            hasRepeatedMessage = true;
        }
        return number <= expectedNumber;
    }
}
