package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rakestone.protocol.LittleEndian;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.AsciiEncoding;
import org.agrona.concurrent.EpochClock;
import org.jspecify.annotations.Nullable;
import quickfix.SessionID;
import quickfix.field.GapFillFlag;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;

/**
 * Numbers, frames, stores and resends the messages of one lean session. A stored application message is its body, its
 * SendingTime and its MsgType. A stored session message is empty, because a resend replaces it with a GapFill.
 */
final class SessionOutput {
    /** A Reject or a Heartbeat can repeat a received value. */
    static final int BUFFER_CAPACITY = 2 * MessageFramer.MAX_MESSAGE_LENGTH;

    private static final int STORED_SUFFIX_LENGTH = Long.BYTES + 1;
    private static final long NOT_RESENT = -1;

    /** Precedes the MsgType in a frame. It holds BeginString and BodyLength. */
    private static final int PREFIX_CAPACITY = 24;

    /** Buffers that all sessions of a thread share. */
    record Buffers(FieldWriter body, FieldWriter frame) {
        Buffers() {
            this(new FieldWriter(BUFFER_CAPACITY), new FieldWriter(BUFFER_CAPACITY));
        }
    }

    /** BeginString, and the tag of BodyLength. */
    private final byte[] prefix;

    private final byte[] senderCompId;
    private final byte[] targetCompId;
    private final FieldWriter body;
    private final FieldWriter frame;
    private final MessageRing store;
    private final EpochClock clock;
    private @Nullable LeanConnection connection;
    private int nextSequence = 1;
    private long lastSentTimeMs;

    SessionOutput(SessionID id, int storeCapacity, Buffers buffers, EpochClock clock) {
        this.clock = clock;
        prefix = ("8=" + id.getBeginString() + "\u00019=").getBytes(ISO_8859_1);
        senderCompId = id.getSenderCompID().getBytes(ISO_8859_1);
        targetCompId = id.getTargetCompID().getBytes(ISO_8859_1);
        body = buffers.body();
        frame = buffers.frame();
        store = new MessageRing(storeCapacity);
    }

    /** Without a connection, messages are only stored. */
    void setConnection(@Nullable LeanConnection loggedOnConnection) {
        connection = loggedOnConnection;
    }

    long getLastSentTimeMs() {
        return lastSentTimeMs;
    }

    boolean isAddressedByPeer(InboundMessage message) {
        return message.hasValue(SenderCompID.FIELD, targetCompId) && message.hasValue(TargetCompID.FIELD, senderCompId);
    }

    void resetSequence() {
        nextSequence = 1;
    }

    /** Returns the empty body of the next message. */
    FieldWriter beginBody() {
        return body.clear();
    }

    void sendSessionMessage(char type) {
        lastSentTimeMs = clock.time();
        writeFrame(type, nextSequence, NOT_RESENT);
        store.putMessage(nextSequence++, body.bytes, 0);
    }

    void sendApplicationMessage(char type) {
        lastSentTimeMs = clock.time();
        writeFrame(type, nextSequence, NOT_RESENT);
        LittleEndian.putLong(body.bytes, body.length, lastSentTimeMs);
        body.bytes[body.length + Long.BYTES] = (byte) type;
        store.putMessage(nextSequence++, body.bytes, body.length + STORED_SUFFIX_LENGTH);
    }

    /** Returns false, and sends nothing, if a requested message is overwritten. A GapFill would hide its loss. */
    boolean tryResend(int beginSequence, int endSequence) {
        int firstSequence = Math.max(1, beginSequence);
        int lastSequence = endSequence == 0 ? nextSequence - 1 : Math.min(endSequence, nextSequence - 1);
        if (firstSequence > lastSequence) {
            if (lastSequence > 0) {
                sendGapFill(beginSequence, lastSequence + 1);
            }
            return true;
        } else if (!store.containsMessage(firstSequence)) {
            return false;
        }
        int gapSequence = firstSequence;
        for (int sequence = firstSequence; sequence <= lastSequence; sequence++) {
            if (store.getLength(sequence) > 0) {
                if (gapSequence < sequence) {
                    sendGapFill(gapSequence, sequence);
                }
                resendMessage(sequence);
                gapSequence = sequence + 1;
            }
        }
        if (gapSequence <= lastSequence) {
            sendGapFill(gapSequence, lastSequence + 1);
        }
        return true;
    }

    /** Writes the sequence number and the stored messages. */
    void saveState(DataOutput file) throws IOException {
        int firstSequence = nextSequence;
        while (store.containsMessage(firstSequence - 1)) {
            firstSequence--;
        }
        file.writeInt(firstSequence);
        file.writeInt(nextSequence);
        for (int sequence = firstSequence; sequence < nextSequence; sequence++) {
            store.copyMessage(sequence, body.bytes);
            file.writeInt(store.getLength(sequence));
            file.write(body.bytes, 0, store.getLength(sequence));
        }
    }

    void loadState(DataInput file) throws IOException {
        int firstSequence = file.readInt();
        nextSequence = file.readInt();
        for (int sequence = firstSequence; sequence < nextSequence; sequence++) {
            int length = file.readInt();
            file.readFully(body.bytes, 0, length);
            store.putMessage(sequence, body.bytes, length);
        }
    }

    private void resendMessage(int sequence) {
        store.copyMessage(sequence, body.bytes);
        body.length = store.getLength(sequence) - STORED_SUFFIX_LENGTH;
        writeFrame(
                (char) body.bytes[body.length + Long.BYTES], sequence, LittleEndian.getLong(body.bytes, body.length));
    }

    private void sendGapFill(int sequence, int newSequence) {
        lastSentTimeMs = clock.time();
        beginBody().putLong(NewSeqNo.FIELD, newSequence).putChar(GapFillFlag.FIELD, 'Y');
        writeFrame(MessageTypes.SEQUENCE_RESET, sequence, lastSentTimeMs);
    }

    private void writeFrame(char type, int sequence, long origSendingTimeMs) {
        if (connection == null) {
            return;
        }
        frame.length = PREFIX_CAPACITY;
        frame.putChar(MsgType.FIELD, type).putLong(MsgSeqNum.FIELD, sequence);
        if (origSendingTimeMs != NOT_RESENT) {
            frame.putChar(PossDupFlag.FIELD, 'Y');
        }
        frame.putBytes(SenderCompID.FIELD, senderCompId)
                .putTimestamp(SendingTime.FIELD, clock.time())
                .putBytes(TargetCompID.FIELD, targetCompId);
        if (origSendingTimeMs != NOT_RESENT) {
            frame.putTimestamp(OrigSendingTime.FIELD, origSendingTimeMs);
        }
        int checksumOffset = frame.appendBytes(body.bytes, 0, body.length).length;

        int bodyLength = checksumOffset - PREFIX_CAPACITY;
        int digitCount = AsciiEncoding.digitCount(bodyLength);
        int digitOffset = PREFIX_CAPACITY - 1 - digitCount;
        int startOffset = digitOffset - prefix.length;
        System.arraycopy(prefix, 0, frame.bytes, startOffset, prefix.length);
        Timestamps.putDigits(frame.bytes, digitOffset, digitCount, bodyLength);
        frame.bytes[PREFIX_CAPACITY - 1] = FieldWriter.SEPARATOR;

        frame.length = checksumOffset;
        connection.appendOutput(frame.bytes, startOffset, frame.putChecksum(startOffset).length - startOffset);
    }
}
