package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.protocol.Prices;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields of one received message. Of a repeated tag, the first value counts. */
final class ReceivedFields {
    static final int MAX_VALUE_LENGTH = 1023;

    /** The result of {@link #getCode} for a value that is absent, or longer than one character. */
    static final char NO_CODE = 0;

    static final int MAX_TAG = 999_999_999;
    static final String FORMAT_PROBLEM = "a field is not in the format TAG=VALUE";

    private static final int MAX_FIELD_COUNT = 256;

    /** Includes every tag of FIX 4.2 and 4.4. */
    private static final int INDEXED_TAG_COUNT = 1024;

    /** The fields of FIX 4.2 and 4.4 that may contain the separator. The field before each has its length. */
    private static final BitSet DATA_TAGS = IntStream.of(
                    89, 91, 96, 213, 349, 351, 353, 355, 357, 359, 361, 363, 365, 446, 619, 622)
            .collect(BitSet::new, BitSet::set, BitSet::or);

    /** A copy of the body, because the input may move while the values are in use. */
    private final byte[] body = new byte[Framing.MAX_BODY_LENGTH];

    private final FieldValue[] values =
            Stream.generate(() -> new FieldValue(body)).limit(MAX_FIELD_COUNT).toArray(FieldValue[]::new);
    private final int[] tags = new int[MAX_FIELD_COUNT];

    /** For each tag below the length, one more than the index of its field in {@link #values}, or 0. */
    private final short[] fieldNumbers = new short[INDEXED_TAG_COUNT];

    private final FieldValue dataLengthValue = new FieldValue(body);
    private int fieldCount;

    /** Returns null, or why only the fields before some point are available. Raw data is skipped, and a long value cut. */
    @Nullable
    String parseBody(byte[] bytes, int startOffset, int endOffset) {
        clearFields();
        int length = Math.min(body.length, endOffset - startOffset);
        System.arraycopy(bytes, startOffset, body, 0, length);
        int dataLength = 0;
        for (int offset = 0; offset < length; ) {
            int tag = 0;
            for (; offset < length && tag <= MAX_TAG / 10 && body[offset] >= '0' && body[offset] <= '9'; offset++) {
                tag = 10 * tag + body[offset] - '0';
            }
            int valueOffset = offset + 1;
            int valueEnd = valueOffset + (DATA_TAGS.get(tag) ? dataLength : 0);
            while (valueEnd < length && body[valueEnd] != Framing.SEPARATOR) {
                valueEnd++;
            }
            if (tag == 0 || valueEnd >= length || body[offset] != '=') {
                return FORMAT_PROBLEM;
            }
            int valueLength = Math.min(MAX_VALUE_LENGTH, valueEnd - valueOffset);
            if (!DATA_TAGS.get(tag) && !tryAddField(tag, valueOffset, valueLength)) {
                return "it has more than " + MAX_FIELD_COUNT + " tags";
            }
            dataLength =
                    isDataLengthTag(tag) ? Math.min(length - valueEnd, parseDataLength(valueOffset, valueLength)) : 0;
            offset = valueEnd + 1;
        }
        return null;
    }

    @Nullable
    FieldValue findValue(int tag) {
        if (tag < INDEXED_TAG_COUNT) {
            return fieldNumbers[tag] == 0 ? null : values[fieldNumbers[tag] - 1];
        }
        for (int index = 0; index < fieldCount; index++) {
            if (tags[index] == tag) {
                return values[index];
            }
        }
        return null;
    }

    FieldValue getRequiredText(int tag) throws InvalidFieldException {
        FieldValue value = findValue(tag);
        if (value == null || value.length() == 0) {
            throw createError(tag, "an ID");
        }
        return value;
    }

    /** Returns an empty text for an absent tag. */
    CharSequence getText(int tag) {
        FieldValue value = findValue(tag);
        return value == null ? "" : value;
    }

    char getCode(int tag) {
        FieldValue value = findValue(tag);
        return value == null || value.length() != 1 ? NO_CODE : value.charAt(0);
    }

    boolean hasFlag(int tag) {
        return getCode(tag) == 'Y';
    }

    /** Returns {@link Decimals#INVALID} unless the tag has a whole number. */
    long findCount(int tag) {
        return Decimals.parseCount(findValue(tag));
    }

    long getCount(int tag) throws InvalidFieldException {
        long count = findCount(tag);
        if (count == Decimals.INVALID) {
            throw createError(tag, "a whole number");
        }
        return count;
    }

    /** Returns units of 0.0001, rounded half up. */
    long getPrice(int tag) throws InvalidFieldException {
        long price = Decimals.parseScaled(getText(tag), Prices.DECIMAL_PLACES);
        if (price == Decimals.INVALID) {
            throw createError(tag, "a price");
        }
        return price;
    }

    InvalidFieldException createError(int tag, String expected) {
        return new InvalidFieldException(tag, findValue(tag), expected);
    }

    private void clearFields() {
        for (int index = 0; index < fieldCount; index++) {
            if (tags[index] < INDEXED_TAG_COUNT) {
                fieldNumbers[tags[index]] = 0;
            }
        }
        fieldCount = 0;
    }

    /** Only a long message is searched for repeated tags, which its repeating groups consist of. */
    private boolean tryAddField(int tag, int valueOffset, int valueLength) {
        if (fieldCount >= MAX_FIELD_COUNT / 4 && findValue(tag) != null) {
            return true;
        }
        if (fieldCount == MAX_FIELD_COUNT) {
            return false;
        }
        tags[fieldCount] = tag;
        values[fieldCount++].setRange(valueOffset, valueLength);
        if (tag < INDEXED_TAG_COUNT && fieldNumbers[tag] == 0) {
            fieldNumbers[tag] = (short) fieldCount;
        }
        return true;
    }

    static boolean isDataTag(int tag) {
        return DATA_TAGS.get(tag);
    }

    static boolean isDataLengthTag(int tag) {
        return tag == FIX42Tags.SignatureLength || (DATA_TAGS.get(tag + 1) && tag + 1 != FIX42Tags.Signature);
    }

    private int parseDataLength(int valueOffset, int valueLength) {
        dataLengthValue.setRange(valueOffset, valueLength);
        return (int) Math.min(Integer.MAX_VALUE, Math.max(0, Decimals.parseScaled(dataLengthValue, 0)));
    }
}
