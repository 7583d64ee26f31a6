package com.rakestone.fix;

import com.rakestone.protocol.AsciiWords;
import com.rakestone.protocol.LittleEndian;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The envelope of a session's messages: BeginString and BodyLength before the body, and CheckSum after it. */
public final class Framing {
    /** A longer body passes through a {@link BodyFilter} instead of being buffered. */
    public static final int MAX_BODY_LENGTH = 128 * 1024;

    public static final int MAX_ENVELOPE_LENGTH = 32;
    public static final byte SEPARATOR = 1;

    /** The result of {@link #findBodyLength} for a message that has not fully arrived. */
    public static final int INCOMPLETE = -1;

    /** Some engines pad BodyLength with zeros. */
    private static final int MAX_LENGTH_DIGIT_COUNT = 10;

    static final int TRAILER_LENGTH = "10=000|".length();

    /** The body's last separator and the trailer, with NUL for the three digits. */
    private static final long TRAILER_WORD = AsciiWords.packText("\00110=\0\0\0\001", 0);

    private static final long CHECKSUM_DIGIT_MASK = 0xFF_FFFFL << Integer.SIZE;

    private final String beginString;
    private final byte[] prefix;
    private int bodyOffset;
    private int incompleteBodyEndOffset;

    /** What remains of an oversized message, with its trailer. */
    private long unskippedLength;

    private int skippedBodyLength;
    private int skippedChecksum;

    public Framing(String beginString) {
        this.beginString = beginString;
        prefix = formatPrefix(beginString).getBytes(StandardCharsets.US_ASCII);
    }

    /**
     * Validates the envelope of the message at {@code startOffset}. A result above {@link #MAX_BODY_LENGTH} means that
     * this much of the body has arrived, and that {@link #trySkipMessage} must consume the message.
     */
    public int findBodyLength(byte[] bytes, int startOffset, int endOffset) throws GarbledMessageException {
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
    public boolean trySkipMessage(ByteBuffer input, BodyFilter filter) throws GarbledMessageException {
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
    public int getBodyOffset() {
        return bodyOffset;
    }

    /** Returns the end of the body's bytes that have arrived, after the result {@link #INCOMPLETE}. */
    public int getIncompleteBodyEndOffset() {
        return incompleteBodyEndOffset;
    }

    public int getEndOffset(int bodyLength) {
        return bodyOffset + bodyLength + TRAILER_LENGTH;
    }

    /** Returns whether {@code word} is a separator and a CheckSum field of three characters. */
    public static boolean isTrailer(long word) {
        return (word & ~CHECKSUM_DIGIT_MASK) == TRAILER_WORD;
    }

    /** Returns what precedes the value of BodyLength. */
    static String formatPrefix(String beginString) {
        return "8=" + beginString + (char) SEPARATOR + "9=";
    }

    /** Returns the body's last separator and the trailer. */
    static long formatTrailer(int checksum) {
        return TRAILER_WORD | ((AsciiWords.formatDigits(checksum) >>> Byte.SIZE) & CHECKSUM_DIGIT_MASK);
    }

    /** Adds the bytes in four lanes, each modulo 256. {@code bytes} has at least eight elements. */
    static int computeChecksum(byte[] bytes, int startOffset, int endOffset) {
        int tailLength = (endOffset - startOffset) % Long.BYTES;
        int tailOffset = endOffset - tailLength;
        int tailWordOffset = Math.min(tailOffset, bytes.length - Long.BYTES);
        long tail = LittleEndian.getLong(bytes, tailWordOffset) >>> (Byte.SIZE * (tailOffset - tailWordOffset));
        long sums = addLanes(0, tail & AsciiWords.createMask(tailLength));
        for (int offset = startOffset; offset < tailOffset; offset += Long.BYTES) {
            sums = addLanes(sums, LittleEndian.getLong(bytes, offset));
        }
        return (int) ((sums * 0x0001_0001_0001_0001L) >>> (3 * Short.SIZE)) & 0xFF;
    }

    private static long addLanes(long sums, long word) {
        return (sums + (word & AsciiWords.EVEN_BYTES) + ((word >>> Byte.SIZE) & AsciiWords.EVEN_BYTES))
                & AsciiWords.EVEN_BYTES;
    }

    private static void checkTrailer(byte[] bytes, int startOffset, int trailerOffset, int initialChecksum)
            throws GarbledMessageException {
        long trailer = LittleEndian.getLong(bytes, trailerOffset - 1);
        if (!isTrailer(trailer)) {
            throw new GarbledMessageException("no CheckSum follows the BodyLength bytes of a message");
        }
        int checksum = (initialChecksum + computeChecksum(bytes, startOffset, trailerOffset)) & 0xFF;
        if (trailer != formatTrailer(checksum)) {
            throw new GarbledMessageException("the CheckSum of a message is not " + checksum);
        }
    }
}
