package com.rakestone.gateway.adapters.fix;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.agrona.AsciiEncoding;

/** The envelope of a session's messages: BeginString and BodyLength before the body, and CheckSum after it. */
final class Framing {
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
     * silently, and does not bound BodyLength.
     */
    int findBodyLength(byte[] bytes, int startOffset, int endOffset) throws GarbledMessageException {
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
                    || bodyLength > MAX_BODY_LENGTH
                    || offset - startOffset - prefixLength == MAX_LENGTH_DIGIT_COUNT) {
                throw new GarbledMessageException("BodyLength is not a number up to " + MAX_BODY_LENGTH);
            }
        }
        bodyOffset = offset + 1;
        if (bodyOffset + bodyLength + TRAILER_LENGTH > endOffset) {
            return INCOMPLETE;
        }
        checkTrailer(bytes, startOffset, bodyOffset + (int) bodyLength);
        return (int) bodyLength;
    }

    /** Returns the offset of the body that {@link #findBodyLength} has just found. */
    int getBodyOffset() {
        return bodyOffset;
    }

    int getEndOffset(int bodyLength) {
        return bodyOffset + bodyLength + TRAILER_LENGTH;
    }

    private static void checkTrailer(byte[] bytes, int startOffset, int trailerOffset) throws GarbledMessageException {
        int valueOffset = trailerOffset + TRAILER_PREFIX.length;
        if (!Arrays.equals(bytes, trailerOffset, valueOffset, TRAILER_PREFIX, 0, TRAILER_PREFIX.length)
                || bytes[trailerOffset - 1] != SEPARATOR
                || bytes[trailerOffset + TRAILER_LENGTH - 1] != SEPARATOR) {
            throw new GarbledMessageException("no CheckSum follows the BodyLength bytes of a message");
        }
        int checksum = computeChecksum(bytes, startOffset, trailerOffset);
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
