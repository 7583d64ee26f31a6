package com.rakestone.gateway.adapters.fix.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rakestone.fix.Framing;
import com.rakestone.protocol.AsciiWords;
import com.rakestone.protocol.LittleEndian;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * Splits one direction of a session into lines, each of which ends with a CheckSum field. It ignores BodyLength, so that
 * garbled input is logged too.
 */
final class MessageSplitter {
    /** A longer message takes several lines. */
    static final int MAX_LINE_LENGTH = 256 * 1024;

    private static final long MESSAGE_START = AsciiWords.packText("8=FIX", 0);

    /** Requests and reports, which have no credential and are nearly all messages. */
    private static final String ORDER_MESSAGE_TYPES = "89DFGH";

    private static final int MESSAGE_TYPE_TAG = (int) AsciiWords.packText("\00135=", 0);

    private final LineWriter writer;
    private final int sessionId;
    private final LineType direction;
    private final Supplier<Credentials> credentials;
    private final ExpandableArrayBuffer pending = new ExpandableArrayBuffer();
    private int pendingLength;

    /** After a loss, the bytes up to the next message may start inside a credential. */
    private boolean isSkipping;

    MessageSplitter(LineWriter writer, int sessionId, LineType direction, Supplier<Credentials> credentials) {
        this.writer = writer;
        this.sessionId = sessionId;
        this.direction = direction;
        this.credentials = credentials;
    }

    void appendBytes(DirectBuffer buffer, int offset, int length) {
        int endOffset = pendingLength + length;
        pending.checkLimit(endOffset + Long.BYTES);
        byte[] bytes = pending.byteArray();
        buffer.getBytes(offset, bytes, pendingLength, length);
        int startOffset = 0;
        for (int index = Math.max(0, pendingLength - Long.BYTES); index <= endOffset - Long.BYTES; index++) {
            if (index >= startOffset && Framing.isTrailer(LittleEndian.getLong(bytes, index))) {
                writeMessage(startOffset, index + Long.BYTES, true);
                startOffset = index + Long.BYTES;
            }
        }
        pendingLength = endOffset - startOffset;
        System.arraycopy(bytes, startOffset, bytes, 0, pendingLength);
        if (pendingLength > MAX_LINE_LENGTH) {
            writeRemainder();
        }
    }

    /** Writes the bytes that no CheckSum has followed. {@code isLossNext} says whether their continuation is lost. */
    void endInput(boolean isLossNext) {
        writeRemainder();
        isSkipping = isLossNext;
    }

    private void writeRemainder() {
        if (pendingLength > 0) {
            writeMessage(0, pendingLength, false);
            pendingLength = 0;
        }
    }

    private void writeMessage(int startOffset, int endOffset, boolean isComplete) {
        byte[] bytes = pending.byteArray();
        if (isSkipping && (LittleEndian.getLong(bytes, startOffset) & AsciiWords.createMask(5)) != MESSAGE_START) {
            isSkipping = !isComplete;
            return;
        }
        isSkipping = false;
        if (isComplete && isOrderMessage(bytes, startOffset, endOffset)) {
            writer.writeLine(sessionId, direction, bytes, startOffset, endOffset);
        } else {
            String message = new String(bytes, startOffset, endOffset - startOffset, ISO_8859_1);
            writer.writeLine(sessionId, direction, credentials.get().maskSecrets(message));
        }
    }

    private static boolean isOrderMessage(byte[] bytes, int startOffset, int endOffset) {
        int lastOffset = Math.min(startOffset + Framing.MAX_ENVELOPE_LENGTH, endOffset - Long.BYTES);
        for (int offset = startOffset; offset < lastOffset; offset++) {
            if (LittleEndian.getInt(bytes, offset) == MESSAGE_TYPE_TAG) {
                return ORDER_MESSAGE_TYPES.indexOf(bytes[offset + Integer.BYTES]) >= 0
                        && bytes[offset + Integer.BYTES + 1] == Framing.SEPARATOR;
            }
        }
        return false;
    }
}
