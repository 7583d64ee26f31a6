package com.rakestone.fix;

import com.rakestone.protocol.AsciiWords;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.TextView;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * An index of one received message's fields, for the tags of a {@link TagSet}. Of a repeated tag, the first value counts.
 * The values stay in the caller's array, which must not change while they are in use.
 */
public final class ReceivedFields {
    private static final int LENGTH_BIT_COUNT = 10;

    /** A longer value is truncated. */
    public static final int MAX_VALUE_LENGTH = (1 << LENGTH_BIT_COUNT) - 1;

    /** The result of {@link #getCode} for a value that is absent, or longer than one character. */
    public static final char NO_CODE = 0;

    private static final int ABSENT = Integer.MAX_VALUE;

    /** Multiplies the high bits of eight bytes into the highest byte. */
    private static final long GATHER_MULTIPLIER = 0x0002_0408_1020_4081L;

    private final TagSet tags;

    /** For each index of {@link #tags}: the value's offset in the body, above its length. The least is the first value. */
    private final int[] ranges;

    private final TextView[] values;
    private byte[] bytes = new byte[TextView.PADDING_LENGTH];
    private int bodyOffset;

    public ReceivedFields(TagSet tags) {
        this.tags = tags;
        ranges = new int[tags.getIndexCount()];
        values = Stream.generate(TextView::new).limit(ranges.length).toArray(TextView[]::new);
        Arrays.fill(ranges, ABSENT);
    }

    /**
     * Indexes a body of at most {@link Framing#MAX_BODY_LENGTH} bytes, which ends with a separator and is followed by
     * seven more bytes. Returns false, and leaves the fields undefined, if only a {@link BodyFilter} can parse it: it
     * has raw data, a tag of over seven digits, or a malformed field.
     */
    public boolean tryParseBody(byte[] body, int startOffset, int endOffset) {
        if (bytes != body) {
            bytes = body;
        }
        bodyOffset = startOffset;
        Arrays.fill(ranges, ABSENT);
        long errorBits = 0;
        int fieldOffset = startOffset;
        // With the separators of 64 bytes in one word, no field's loads wait for those of the previous field.
        for (int blockOffset = startOffset; blockOffset < endOffset; blockOffset += Long.SIZE) {
            for (long separators = findSeparators(body, blockOffset, endOffset);
                    separators != 0;
                    separators &= separators - 1) {
                int separatorOffset = blockOffset + Long.numberOfTrailingZeros(separators);
                errorBits |= indexField(body, fieldOffset, separatorOffset, startOffset);
                fieldOffset = separatorOffset + 1;
            }
        }
        return (byte) errorBits == 0 && ranges[TagSet.SPECIAL_INDEX] == ABSENT;
    }

    /** Returns a bit for each of the 64 bytes from {@code blockOffset}, which is set for a separator of the body. */
    private static long findSeparators(byte[] body, int blockOffset, int endOffset) {
        long separators = 0;
        for (int index = 0; index < Long.SIZE; index += Long.BYTES) {
            long word = LittleEndian.getLong(body, Math.min(blockOffset + index, endOffset - 1));
            separators |= (AsciiWords.findBytes(word, Framing.SEPARATOR) * GATHER_MULTIPLIER) >>> 56 << index;
        }
        return separators & (-1L >>> (Long.SIZE - Math.min(Long.SIZE, endOffset - blockOffset)));
    }

    /** Returns a word whose lowest byte is 0 if an equals sign follows the tag. */
    private long indexField(byte[] body, int fieldOffset, int separatorOffset, int startOffset) {
        long word = LittleEndian.getLong(body, fieldOffset);
        int tagLength = AsciiWords.countDigits(word);
        int index = tags.getIndex(AsciiWords.parseDigits(word, tagLength));
        int valueOffset = fieldOffset + tagLength + 1;
        int length = Math.min(MAX_VALUE_LENGTH, separatorOffset - valueOffset);
        ranges[index] = Math.min(ranges[index], (valueOffset - startOffset) << LENGTH_BIT_COUNT | length);
        // After eight digits the shift distance wraps to 0, and selects a digit.
        return (word >>> (Byte.SIZE * tagLength)) ^ '=';
    }

    public boolean hasTag(int tag) {
        return ranges[getIndex(tag)] != ABSENT;
    }

    /** Returns an empty text for an absent tag. Each tag has its own view, which is valid until the next body. */
    public TextView getText(int tag) {
        int index = getIndex(tag);
        int range = ranges[index] == ABSENT ? 0 : ranges[index];
        return values[index].wrap(bytes, bodyOffset + (range >>> LENGTH_BIT_COUNT), range & MAX_VALUE_LENGTH);
    }

    public TextView getRequiredText(int tag) throws InvalidFieldException {
        TextView value = getText(tag);
        if (value.length() == 0) {
            throw createError(tag, "an ID");
        }
        return value;
    }

    public char getCode(int tag) {
        int range = ranges[getIndex(tag)];
        return (range & MAX_VALUE_LENGTH) == 1 ? (char) bytes[bodyOffset + (range >>> LENGTH_BIT_COUNT)] : NO_CODE;
    }

    public boolean hasFlag(int tag) {
        return getCode(tag) == 'Y';
    }

    /** Returns {@link Decimals#INVALID} unless the tag has a whole number. */
    public long findCount(int tag) {
        int range = ranges[getIndex(tag)];
        if (range == ABSENT) {
            return Decimals.INVALID;
        }
        int length = range & MAX_VALUE_LENGTH;
        long word = LittleEndian.getLong(bytes, bodyOffset + (range >>> LENGTH_BIT_COUNT));
        return length > 0 && AsciiWords.countDigits(word) == length
                ? AsciiWords.parseDigits(word, length)
                : Decimals.parseQuantity(getText(tag), 0);
    }

    public long getCount(int tag) throws InvalidFieldException {
        long count = findCount(tag);
        if (count == Decimals.INVALID) {
            throw createError(tag, "a whole number");
        }
        return count;
    }

    /** Returns the value times 10 to the power of {@code scale}, or {@link Decimals#INVALID} if it is negative or needs rounding. */
    public long findQuantity(int tag, int scale) {
        return scale == 0 ? findCount(tag) : Decimals.parseQuantity(getText(tag), scale);
    }

    /** Returns the value times 10 to the power of {@code scale}, rounded half up, or {@link Decimals#INVALID}. */
    public long findPrice(int tag, int scale) {
        return Decimals.parseScaled(getText(tag), scale);
    }

    /** Returns whether the value is so long that it may have more than {@code scale} decimal places. */
    public boolean mayExceedPlaces(int tag, int scale) {
        int range = ranges[getIndex(tag)];
        return range != ABSENT && (range & MAX_VALUE_LENGTH) > scale + 1;
    }

    public InvalidFieldException createError(int tag, String expected) {
        return new InvalidFieldException(tag, hasTag(tag) ? getText(tag) : null, expected);
    }

    TagSet getTags() {
        return tags;
    }

    private int getIndex(int tag) {
        int index = tags.getIndex(tag);
        if (index <= TagSet.SPECIAL_INDEX) {
            throw new IllegalArgumentException("tag " + tag + " is not in the decoder's TagSet");
        }
        return index;
    }
}
