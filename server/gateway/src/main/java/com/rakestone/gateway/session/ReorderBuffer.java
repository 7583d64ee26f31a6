package com.rakestone.gateway.session;

import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.sbe.InboundType;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps copies of one connection's messages above a gap, and repeats them in sequence as a venue's resend would. A venue
 * can write new reports between those of a resend, and reorder or drop some of either, so without the copies each resend would leave another gap. The state
 * machine still checks every number, so a message that is not kept costs only another resend.
 */
final class ReorderBuffer {
    /** About 30,000 fills, in direct memory that is allocated as gaps need it. */
    private static final int MAX_LENGTH = 8 * 1024 * 1024;

    private static final int MAX_MESSAGE_COUNT = 1 << 15;
    private static final int MAX_SEARCHED_COUNT = 1 << 20;
    private static final long NO_OFFSET = -1;

    /** Each record has its entry type, and the entry's body. All are discarded once the highest has been passed. */
    private final ExpandableDirectByteBuffer records = new ExpandableDirectByteBuffer();

    private final InboundMessageCodec codec = new InboundMessageCodec();
    private final InboundMessage repeatedMessage = new InboundMessage();
    private @Nullable Long2LongHashMap offsetsByNumber;
    private int recordsLength;
    private long expectedNumber;
    private long highestKeptNumber;

    /** A resend, or a run of kept messages, has passed over the expected number. */
    private boolean isNumberSkipped;

    private long lastRevealedNumber;

    /** The highest NewSeqNo of the gap fills so far. */
    private long gapFillEndNumber;

    /** Discards the copies. {@code firstNumber} is the state machine's next inbound number; 0 keeps no message. */
    void restartAt(long firstNumber) {
        expectedNumber = firstNumber;
        gapFillEndNumber = 0;
        discardMessages();
    }

    private void discardMessages() {
        offsetsByNumber = null;
        recordsLength = 0;
        highestKeptNumber = 0;
        isNumberSkipped = false;
        lastRevealedNumber = 0;
    }

    /** Takes each message that the venue has sent. Returns whether {@link #pollMessage} will repeat its number. */
    boolean recordMessage(InboundMessage message) {
        if (expectedNumber == 0 || message.type == InboundType.GARBLED) {
            return false;
        }
        if (message.type == InboundType.SEQUENCE_RESET) {
            restartAt(message.argument);
            return false;
        }
        if (message.sequenceNumber <= expectedNumber) {
            isNumberSkipped &= message.sequenceNumber < expectedNumber;
            advanceNumber(message);
            return false;
        }
        isNumberSkipped |= message.isPossibleDuplicate;
        return tryKeepMessage(message);
    }

    /** Returns the next message to journal, which is valid until the next call of any method, or null. */
    @Nullable
    InboundMessage pollMessage() {
        InboundMessage message = decodeMessage(expectedNumber);
        if (message == null && expectedNumber < gapFillEndNumber) {
            message = repeatedMessage.reset(InboundType.GAP_FILL, expectedNumber, true);
            message.argument = gapFillEndNumber;
        }
        if (message == null) {
            return isNumberSkipped && lastRevealedNumber != expectedNumber ? revealGap() : null;
        }
        isNumberSkipped = true;
        advanceNumber(message);
        return message;
    }

    private @Nullable InboundMessage decodeMessage(long number) {
        int offset = (int) (offsetsByNumber == null ? NO_OFFSET : offsetsByNumber.get(number));
        if (offset == NO_OFFSET) {
            return null;
        }
        codec.decodeBody(records.getInt(offset), records, offset + Integer.BYTES, repeatedMessage);
        repeatedMessage.isPossibleDuplicate = true;
        if (isAppliedAboveGap(repeatedMessage.type)) {
            repeatedMessage.reset(InboundType.IGNORED, repeatedMessage.sequenceNumber, true);
        }
        return repeatedMessage;
    }

    /** Returns the number that follows all messages so far; 0 if it is unknown, or a resend has skipped it. */
    long getResentEndNumber() {
        return isNumberSkipped ? 0 : expectedNumber;
    }

    long findGapEnd(long beginNumber) {
        return findGapEnd(beginNumber, beginNumber + MAX_SEARCHED_COUNT);
    }

    /** Returns the last number that a resend from {@code beginNumber} must have, or 0 if none up to {@code maxNumber} is kept. */
    long findGapEnd(long beginNumber, long maxNumber) {
        if (beginNumber < expectedNumber) {
            return beginNumber;
        }
        long lastNumber = Math.min(highestKeptNumber, maxNumber);
        for (long number = beginNumber + 1; offsetsByNumber != null && number <= lastNumber; number++) {
            if (offsetsByNumber.containsKey(number)) {
                return number - 1;
            }
        }
        return 0;
    }

    /** Returns a message above the skipped number, at which the state machine requests that number again. */
    private @Nullable InboundMessage revealGap() {
        lastRevealedNumber = expectedNumber;
        long endNumber = findGapEnd(expectedNumber);
        return endNumber == 0 ? null : decodeMessage(endNumber + 1);
    }

    static boolean isAppliedAboveGap(InboundType type) {
        return type == InboundType.LOGON || type == InboundType.LOGOUT || type == InboundType.RESEND_REQUEST;
    }

    /** Shortens a gap fill that covers a kept message, which may be a report. {@link #pollMessage} supplies the rest. */
    private void advanceNumber(InboundMessage message) {
        if (message.type == InboundType.GAP_FILL && message.argument > expectedNumber) {
            gapFillEndNumber = Math.max(gapFillEndNumber, message.argument);
            long lastMissingNumber = findGapEnd(expectedNumber);
            message.argument =
                    lastMissingNumber == 0 ? message.argument : Math.min(message.argument, lastMissingNumber + 1);
        }
        long gapFillEnd = message.type == InboundType.GAP_FILL ? message.argument : 0;
        expectedNumber = Math.max(expectedNumber, Math.max(message.sequenceNumber + 1, gapFillEnd));
        if (offsetsByNumber != null && expectedNumber > highestKeptNumber) {
            discardMessages();
        }
    }

    private boolean tryKeepMessage(InboundMessage message) {
        if (offsetsByNumber == null) {
            offsetsByNumber = new Long2LongHashMap(NO_OFFSET);
        }
        if (offsetsByNumber.containsKey(message.sequenceNumber)) {
            return true;
        }
        int endOffset = recordsLength + Integer.BYTES + InboundMessageCodec.computeBodyLength(message);
        if (endOffset > MAX_LENGTH || offsetsByNumber.size() == MAX_MESSAGE_COUNT) {
            return false;
        }
        records.putInt(recordsLength, InboundMessageCodec.getEntryType(message));
        codec.encodeBody(0, message, records, recordsLength + Integer.BYTES);
        offsetsByNumber.put(message.sequenceNumber, recordsLength);
        recordsLength = endOffset;
        highestKeptNumber = Math.max(highestKeptNumber, message.sequenceNumber);
        return true;
    }
}
