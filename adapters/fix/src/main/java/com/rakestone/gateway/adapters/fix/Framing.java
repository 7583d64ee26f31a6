package com.rakestone.gateway.adapters.fix;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.agrona.AsciiEncoding;

/** The envelope of a session's messages: BeginString and BodyLength before the body, and CheckSum after it. */
final class Framing {
    /** A longer body passes through a {@link BodyFilter} instead of being buffered. */
    static final int MAX_BODY_LENGTH = 128 * 1024;

    static final int MAX_ENVELOPE_LENGTH = 32;
    static final byte SEPARATOR = 1;

    /** The result of {@link #findBodyLength} for a message that has not fully arrived. */
    static final int INCOMPLETE = -1;

    /** Some engines pad BodyLength with zeros. */
    private static final int MAX_LENGTH_DIGIT_COUNT = 10;

    private static final int TRAILER_LENGTH = "10=000|".length();
    private static final byte[] TRAILER_PREFIX = "10=".getBytes(StandardCharsets.US_ASCII);

    private final String beginString;
    private final byte[] prefix;
    private int bodyOffset;
    private int incompleteBodyEndOffset;

    /** What remains of an oversized message, with its trailer. */
    private long unskippedLength;

    private int skippedBodyLength;
    private int skippedChecksum;

    Framing(String beginString) {
        this.beginString = beginString;
        prefix = ("8=" + beginString + "\u00019=").getBytes(StandardCharsets.US_ASCII);
    }

    /** Appends the first {@code bodyLength} bytes of {@code body} to the heap buffer {@code target}, as a message. */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer spans its whole array.
    void putMessage(byte[] body, int bodyLength, ByteBuffer target) {
        int startOffset = target.position();
        target.put(prefix);
        putDigits(target, bodyLength, AsciiEncoding.digitCount(bodyLength));
        target.put(body, 0, bodyLength);
        int checksum = computeChecksum(target.array(), startOffset, target.position());
        putDigits(target.put(TRAILER_PREFIX), checksum, 3);
    }

    /**
     * Validates the envelope of the message at {@code startOffset}. Philadelphia's own parser skips a garbled message
     * silently, and does not bound BodyLength. A result above {@link #MAX_BODY_LENGTH} means that this much of the body
     * has arrived, and that {@link #trySkipMessage} must consume the message.
     */
    int findBodyLength(byte[] bytes, int startOffset, int endOffset) throws GarbledMessageException {
        bodyOffset = endOffset;
        int prefixLength = Math.min(prefix.length, endOffset - startOffset);
        if (!Arrays.equals(bytes, startOffset, startOffset + prefixLength, prefix, 0, prefixLength)) {
            throw new GarbledMessageException("a message does not start with 8=" + beginString + " and BodyLength");
        }
        long bodyLength = 0;
        int offset = startOffset + prefixLength;
        for (; offset < endOffset && bytes[offset] != SEPARATOR; offset++) {
            bodyLength = 10 * bodyLength + bytes[offset] - '0';
            if (bytes[offset] < '0'
                    || bytes[offset] > '9'
                    || bodyLength > Integer.MAX_VALUE
                    || offset - startOffset - prefixLength == MAX_LENGTH_DIGIT_COUNT) {
                throw new GarbledMessageException("BodyLength is not a number up to " + Integer.MAX_VALUE);
            }
        }
        bodyOffset = offset + 1;
        if (bodyOffset + Math.min(bodyLength, MAX_BODY_LENGTH) + TRAILER_LENGTH > endOffset) {
            incompleteBodyEndOffset = (int) Math.min(endOffset, bodyOffset + bodyLength);
            return INCOMPLETE;
        }
        if (bodyLength > MAX_BODY_LENGTH) {
            unskippedLength = bodyOffset - startOffset + bodyLength + TRAILER_LENGTH;
            skippedBodyLength = (int) bodyLength;
            skippedChecksum = 0;
        } else {
            checkTrailer(bytes, startOffset, bodyOffset + (int) bodyLength, 0);
        }
        return (int) bodyLength;
    }

    /** Consumes what the heap buffer {@code input} has of an oversized message. Returns whether that was its end. */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer spans its whole array.
    boolean trySkipMessage(ByteBuffer input, BodyFilter filter) throws GarbledMessageException {
        int startOffset = input.position();
        int firstBodyOffset = startOffset + (int) Math.max(0, unskippedLength - TRAILER_LENGTH - skippedBodyLength);
        if (unskippedLength <= input.remaining()) {
            filter.appendBytes(input.array(), firstBodyOffset, startOffset + (int) unskippedLength - TRAILER_LENGTH);
            input.position(startOffset + (int) unskippedLength);
            checkTrailer(input.array(), startOffset, input.position() - TRAILER_LENGTH, skippedChecksum);
            return true;
        }
        // The trailer and the separator before it are checked together.
        int length = (int) Math.min(input.remaining(), unskippedLength - TRAILER_LENGTH - 1);
        skippedChecksum = (skippedChecksum + computeChecksum(input.array(), startOffset, startOffset + length)) & 0xFF;
        filter.appendBytes(input.array(), firstBodyOffset, startOffset + length);
        unskippedLength -= length;
        input.position(startOffset + length);
        return false;
    }

    /** Returns the offset of the body that {@link #findBodyLength} has just found, or else the input's end. */
    int getBodyOffset() {
        return bodyOffset;
    }

    /** Returns the end of the body's bytes that have arrived, after the result {@link #INCOMPLETE}. */
    int getIncompleteBodyEndOffset() {
        return incompleteBodyEndOffset;
    }

    int getEndOffset(int bodyLength) {
        return bodyOffset + bodyLength + TRAILER_LENGTH;
    }

    private static void checkTrailer(byte[] bytes, int startOffset, int trailerOffset, int initialChecksum)
            throws GarbledMessageException {
        int valueOffset = trailerOffset + TRAILER_PREFIX.length;
        if (!Arrays.equals(bytes, trailerOffset, valueOffset, TRAILER_PREFIX, 0, TRAILER_PREFIX.length)
                || bytes[trailerOffset - 1] != SEPARATOR
                || bytes[trailerOffset + TRAILER_LENGTH - 1] != SEPARATOR) {
            throw new GarbledMessageException("no CheckSum follows the BodyLength bytes of a message");
        }
        int checksum = (initialChecksum + computeChecksum(bytes, startOffset, trailerOffset)) & 0xFF;
        if (bytes[valueOffset] != '0' + checksum / 100
                || bytes[valueOffset + 1] != '0' + checksum / 10 % 10
                || bytes[valueOffset + 2] != '0' + checksum % 10) {
            throw new GarbledMessageException("the CheckSum of a message is not " + checksum);
        }
    }

    private static int computeChecksum(byte[] bytes, int startOffset, int endOffset) {
        int sum = 0;
        for (int offset = startOffset; offset < endOffset; offset++) {
            sum += bytes[offset];
        }
        return sum & 0xFF;
    }

    private static void putDigits(ByteBuffer target, int value, int digitCount) {
        int offset = target.position();
        for (int index = digitCount - 1, remainder = value; index >= 0; index--, remainder /= 10) {
            target.put(offset + index, (byte) ('0' + remainder % 10));
        }
        target.position(offset + digitCount).put(SEPARATOR);
    }
}
