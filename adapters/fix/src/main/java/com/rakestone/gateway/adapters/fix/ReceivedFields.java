package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.FIXValueOverflowException;
import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.protocol.Prices;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.agrona.AsciiSequenceView;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The fields of one received message. Of a repeated tag, the first value counts. */
final class ReceivedFields {
    static final int MAX_VALUE_LENGTH = 1023;

    /** The result of {@link #getCode} for a value that is absent, or longer than one character. */
    static final char NO_CODE = 0;

    private static final int MAX_FIELD_COUNT = 256;
    private static final int MAX_TAG = 999_999_999;

    /** Includes every tag of FIX 4.2 and 4.4. */
    private static final int INDEXED_TAG_COUNT = 1024;

    /** The fields of FIX 4.2 and 4.4 that may contain the separator. The field before each has its length. */
    private static final BitSet DATA_TAGS = IntStream.of(
                    89, 91, 96, 213, 349, 351, 353, 355, 357, 359, 361, 363, 365, 446, 619, 622)
            .collect(BitSet::new, BitSet::set, BitSet::or);

    private final FIXMessage message = new FIXMessage(MAX_FIELD_COUNT, MAX_VALUE_LENGTH + 1);

    /** For each tag below the length, one more than the index of its field in {@link #message}, or 0. */
    private final short[] fieldNumbers = new short[INDEXED_TAG_COUNT];

    private final UnsafeBuffer view = new UnsafeBuffer();
    private final AsciiSequenceView value = new AsciiSequenceView();
    private ByteBuffer input = ByteBuffer.allocate(0);

    /** Returns null, or why only the fields before some point are available. Raw data is skipped, and a long value cut. */
    @Nullable
    String parseBody(byte[] bytes, int startOffset, int endOffset) {
        clearFields();
        if (view.byteArray() != bytes) {
            view.wrap(bytes);
            input = ByteBuffer.wrap(bytes);
        }
        int dataLength = 0;
        for (int offset = startOffset; offset < endOffset; ) {
            int tag = 0;
            for (;
                    offset < endOffset && tag <= MAX_TAG / 10 && bytes[offset] >= '0' && bytes[offset] <= '9';
                    offset++) {
                tag = 10 * tag + bytes[offset] - '0';
            }
            int valueOffset = offset + 1;
            int valueEnd = valueOffset + (DATA_TAGS.get(tag) ? dataLength : 0);
            while (valueEnd < endOffset && bytes[valueEnd] != Framing.SEPARATOR) {
                valueEnd++;
            }
            if (tag == 0 || valueEnd >= endOffset || bytes[offset] != '=') {
                return "a field is not in the format TAG=VALUE";
            }
            value.wrap(view, valueOffset, Math.min(MAX_VALUE_LENGTH, valueEnd - valueOffset));
            if (!DATA_TAGS.get(tag) && !tryAddField(tag)) {
                return "it has more than " + MAX_FIELD_COUNT + " tags";
            }
            dataLength = isDataLengthTag(tag) ? parseDataLength(endOffset - valueEnd) : 0;
            offset = valueEnd + 1;
        }
        return null;
    }

    @Nullable
    FIXValue findValue(int tag) {
        if (tag >= INDEXED_TAG_COUNT) {
            return message.valueOf(tag);
        }
        return fieldNumbers[tag] == 0 ? null : message.valueAt(fieldNumbers[tag] - 1);
    }

    FIXValue getRequiredText(int tag) throws InvalidFieldException {
        FIXValue value = findValue(tag);
        if (value == null || value.length() == 0) {
            throw createError(tag, "an ID");
        }
        return value;
    }

    /** Returns an empty text for an absent tag. */
    CharSequence getText(int tag) {
        FIXValue value = findValue(tag);
        return value == null ? "" : value;
    }

    char getCode(int tag) {
        FIXValue value = findValue(tag);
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
        for (int index = 0; index < message.getFieldCount(); index++) {
            if (message.tagAt(index) < INDEXED_TAG_COUNT) {
                fieldNumbers[message.tagAt(index)] = 0;
            }
        }
        message.reset();
    }

    /** Only a long message is searched for repeated tags, which its repeating groups consist of. */
    private boolean tryAddField(int tag) {
        if (message.getFieldCount() >= MAX_FIELD_COUNT / 4 && findValue(tag) != null) {
            return true;
        }
        if (message.getFieldCount() == MAX_FIELD_COUNT) {
            return false;
        }
        copyValue(message.addField(tag));
        if (tag < INDEXED_TAG_COUNT && fieldNumbers[tag] == 0) {
            fieldNumbers[tag] = (short) message.getFieldCount();
        }
        return true;
    }

    /** {@link FIXValue#get} is faster than {@link FIXValue#setString}, but cannot cut a value. */
    private void copyValue(FIXValue target) {
        if (value.length() == MAX_VALUE_LENGTH) {
            target.setString(value);
            return;
        }
        try {
            target.get(input.position(value.offset()));
        } catch (FIXValueOverflowException cause) {
            throw new IllegalStateException("a value of " + value.length() + " bytes exceeds its field", cause);
        }
    }

    private static boolean isDataLengthTag(int tag) {
        return tag == FIX42Tags.SignatureLength || (DATA_TAGS.get(tag + 1) && tag + 1 != FIX42Tags.Signature);
    }

    private int parseDataLength(int maxLength) {
        return (int) Math.min(maxLength, Math.max(0, Decimals.parseScaled(value, 0)));
    }
}
