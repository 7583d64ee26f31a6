package com.rakestone.fix;

import com.rakestone.protocol.AsciiWords;
import com.rakestone.protocol.FixedPoint;
import com.rakestone.protocol.LittleEndian;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * Writes one message at a time directly into a heap buffer, in whole words. The buffer needs {@link #PADDING_LENGTH}
 * bytes after the message, which are overwritten.
 */
public final class MessageWriter {
    public static final int PADDING_LENGTH = 3 * Long.BYTES;

    /** Nearly every order message has a BodyLength of three digits. The body of any other is moved afterwards. */
    private static final int USUAL_LENGTH_DIGIT_COUNT = 3;

    private static final long[] TAG_WORDS =
            IntStream.range(0, 1024).mapToLong(MessageWriter::formatTag).toArray();

    /** BeginString and the tag of BodyLength. */
    private final long firstPrefixWord;

    private final long secondPrefixWord;
    private final int prefixLength;
    private final StringBuilder longDecimal = new StringBuilder();

    private byte[] bytes = new byte[0];
    private int offset;

    /** {@code beginString} has at most 11 characters. */
    public MessageWriter(String beginString) {
        String prefix = Framing.formatPrefix(beginString);
        firstPrefixWord = AsciiWords.packText(prefix, 0);
        secondPrefixWord = AsciiWords.packText(prefix, Long.BYTES);
        prefixLength = prefix.length();
    }

    /** Starts the body of a message at the position of {@code target}. */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer spans its whole array.
    public void startMessage(ByteBuffer target) {
        if (bytes != target.array()) {
            bytes = target.array();
        }
        LittleEndian.putLong(bytes, target.position(), firstPrefixWord);
        LittleEndian.putLong(bytes, target.position() + Long.BYTES, secondPrefixWord);
        offset = target.position() + prefixLength + USUAL_LENGTH_DIGIT_COUNT + 1;
    }

    /** Adds BodyLength and CheckSum, and advances the position of {@code target} to the end of the message. */
    public void finishMessage(ByteBuffer target) {
        int lengthOffset = target.position() + prefixLength;
        int bodyOffset = lengthOffset + USUAL_LENGTH_DIGIT_COUNT + 1;
        int bodyLength = offset - bodyOffset;
        long digits = formatNumber(bodyLength);
        int digitCount = AsciiWords.getLength(digits);
        int newBodyOffset = lengthOffset + digitCount + 1;
        if (digitCount == USUAL_LENGTH_DIGIT_COUNT) {
            LittleEndian.putInt(bytes, lengthOffset, (int) digits);
        } else {
            System.arraycopy(bytes, bodyOffset, bytes, newBodyOffset, bodyLength);
            for (int index = 0; index < digitCount; index++) {
                bytes[lengthOffset + index] = (byte) (digits >>> (Byte.SIZE * index));
            }
        }
        bytes[newBodyOffset - 1] = Framing.SEPARATOR;
        int endOffset = newBodyOffset + bodyLength;
        int checksum = Framing.computeChecksum(bytes, target.position(), endOffset);
        LittleEndian.putLong(bytes, endOffset - 1, Framing.formatTrailer(checksum));
        target.position(endOffset + Framing.TRAILER_LENGTH);
    }

    /** Appends complete fields, each with its separator. */
    public void putFields(byte[] fields) {
        System.arraycopy(fields, 0, bytes, offset, fields.length);
        offset += fields.length;
    }

    public void putCode(int tag, char code) {
        int valueOffset = startField(tag);
        bytes[valueOffset] = (byte) code;
        endField(valueOffset + 1);
    }

    /** {@code text} must not contain a separator. */
    public void putText(int tag, CharSequence text) {
        int valueOffset = startField(tag);
        for (int index = 0; index < text.length(); index++) {
            bytes[valueOffset + index] = (byte) text.charAt(index);
        }
        endField(valueOffset + text.length());
    }

    public void putCount(int tag, long count) {
        endField(putDigits(startField(tag), count));
    }

    /** Writes {@code value} divided by 10 to the power of {@code scale}, which is at most 16, without trailing zeros. */
    public void putDecimal(int tag, long value, int scale) {
        if (scale > Long.BYTES) {
            putLongDecimal(tag, value, scale);
            return;
        }
        int valueOffset = startField(tag);
        long unit = Decimals.getPowerOfTen(scale);
        bytes[valueOffset] = '-';
        int pointOffset = putDigits(value < 0 ? valueOffset + 1 : valueOffset, Math.abs(value / unit));
        long fraction =
                AsciiWords.formatDigits((int) Math.abs(value % unit) * Decimals.getPowerOfTen(Long.BYTES - scale));
        bytes[pointOffset] = '.';
        LittleEndian.putLong(bytes, pointOffset + 1, fraction);
        int fractionLength = AsciiWords.getLength(fraction ^ AsciiWords.ZERO_DIGITS);
        endField(pointOffset + Math.min(1, fractionLength) + fractionLength);
    }

    /** As {@link #putDecimal}, for a value that is not negative and usually whole. */
    public void putQuantity(int tag, long quantity, int scale) {
        if (scale == 0) {
            putCount(tag, quantity);
        } else {
            putDecimal(tag, quantity, scale);
        }
    }

    private void putLongDecimal(int tag, long value, int scale) {
        longDecimal.setLength(0);
        putText(tag, FixedPoint.appendDecimal(longDecimal, value, scale));
    }

    public void putTimestamp(int tag, Timestamp timestamp) {
        endField(timestamp.putText(bytes, startField(tag)));
    }

    /** Returns the offset in {@link #getBytes} at which the caller writes the value, before {@link #endField}. */
    public int startField(int tag) {
        long tagWord = tag < TAG_WORDS.length ? TAG_WORDS[tag] : formatTag(tag);
        LittleEndian.putLong(bytes, offset, tagWord);
        return offset + AsciiWords.getLength(tagWord);
    }

    public void endField(int valueEndOffset) {
        bytes[valueEndOffset] = Framing.SEPARATOR;
        offset = valueEndOffset + 1;
    }

    public byte[] getBytes() {
        return bytes;
    }

    /** Returns the offset after the digits. */
    private int putDigits(int startOffset, long value) {
        if (value < 0) {
            throw new IllegalArgumentException("count " + value + " is negative");
        }
        if (value >= AsciiWords.DIGITS_LIMIT) {
            int lowOffset = putDigits(startOffset, value / AsciiWords.DIGITS_LIMIT);
            LittleEndian.putLong(bytes, lowOffset, AsciiWords.formatDigits((int) (value % AsciiWords.DIGITS_LIMIT)));
            return lowOffset + Long.BYTES;
        }
        long digits = formatNumber((int) value);
        LittleEndian.putLong(bytes, startOffset, digits);
        return startOffset + AsciiWords.getLength(digits);
    }

    /** Returns "TAG=" for a tag of at most seven digits. */
    private static long formatTag(int tag) {
        long digits = formatNumber(tag);
        return digits | (long) '=' << (Byte.SIZE * AsciiWords.getLength(digits));
    }

    /** Returns up to eight digits without leading zeros, padded with NUL. */
    private static long formatNumber(int value) {
        long digits = AsciiWords.formatDigits(value);
        long lastDigitBit = 1L << (7 * Byte.SIZE);
        return digits >>> (Long.numberOfTrailingZeros((digits ^ AsciiWords.ZERO_DIGITS) | lastDigitBit) & -Byte.SIZE);
    }
}
