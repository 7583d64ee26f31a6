package com.rakestone.ouchvenue;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** The options of one message, by tag. An instance is reused. A set of tags is a mask with one bit for each. */
final class Appendage {
    static final int SECONDARY_ORDER_REFERENCE = 1;
    static final int FIRM = 2;
    static final int MIN_QUANTITY = 3;
    static final int CUSTOMER_TYPE = 4;
    static final int MAX_FLOOR = 5;
    static final int PRICE_TYPE = 6;
    static final int PEG_OFFSET = 7;
    static final int DISCRETION_PRICE = 9;
    static final int DISCRETION_PRICE_TYPE = 10;
    static final int DISCRETION_PEG_OFFSET = 11;
    static final int POST_ONLY = 12;
    static final int RANDOM_RESERVES = 13;
    static final int ROUTE = 14;
    static final int EXPIRE_TIME = 15;
    static final int TRADE_NOW = 16;
    static final int HANDLE_INSTRUCTION = 17;
    static final int BBO_WEIGHT = 18;
    static final int DISPLAY_QUANTITY = 22;
    static final int DISPLAY_PRICE = 23;
    static final int GROUP_ID = 24;
    static final int SHARES_LOCATED = 25;

    private static final int ECHOED_TAGS =
            createMask(MIN_QUANTITY, MAX_FLOOR, PRICE_TYPE, POST_ONLY, EXPIRE_TIME, TRADE_NOW, HANDLE_INSTRUCTION);

    static final int REPLACE_TAGS = ECHOED_TAGS
            | createMask(
                    RANDOM_RESERVES,
                    PEG_OFFSET,
                    DISCRETION_PRICE,
                    DISCRETION_PRICE_TYPE,
                    DISCRETION_PEG_OFFSET,
                    CUSTOMER_TYPE,
                    GROUP_ID,
                    SHARES_LOCATED);
    static final int ENTER_TAGS = REPLACE_TAGS | createMask(FIRM, ROUTE);
    static final int MASS_CANCEL_TAGS = createMask(GROUP_ID);
    static final int REPLACED_TAGS = ECHOED_TAGS | createMask(FIRM, BBO_WEIGHT);
    static final int ALL_TAGS = -1;

    /** Four spaces, which select the account's default firm. */
    static final int DEFAULT_FIRM = 0x20202020;

    /** By tag. */
    private static final byte[] VALUE_LENGTHS = {
        0, 8, 4, 4, 1, 4, 1, 4, 0, 8, 1, 4, 1, 4, 4, 4, 1, 1, 1, 0, 0, 0, 4, 8, 2, 1
    };

    private final long[] values = new long[VALUE_LENGTHS.length];
    private int presentTags;
    private boolean hasInvalidOption;

    /** Reads the Appendage Length at {@code offset}, and the options up to the limit of {@code source}. */
    void decode(ByteBuffer source, int offset, int permittedTags) throws MalformedInputException {
        clear();
        int index = offset + Short.BYTES;
        if (source.getChar(offset) != source.limit() - index) {
            throw new MalformedInputException("Appendage Length is " + (int) source.getChar(offset) + ", but "
                    + (source.limit() - index) + " bytes follow");
        }
        while (index < source.limit()) {
            int length = Byte.toUnsignedInt(source.get(index++));
            if (length == 0 || length > source.limit() - index) {
                throw new MalformedInputException(
                        "a TagValue has length " + length + ", with " + (source.limit() - index) + " bytes remaining");
            }
            int tag = Byte.toUnsignedInt(source.get(index));
            if (tag < values.length
                    && (permittedTags & ~presentTags & (1 << tag)) != 0
                    && length == 1 + VALUE_LENGTHS[tag]) {
                long value = 0;
                for (int byteIndex = 1; byteIndex < length; byteIndex++) {
                    value = (value << Byte.SIZE) | Byte.toUnsignedInt(source.get(index + byteIndex));
                }
                setValue(tag, value);
            } else {
                hasInvalidOption = true;
            }
            index += length;
        }
    }

    /** Writes the Appendage Length, then the options among {@code tags} in ascending order. */
    void encode(ByteBuffer destination, int tags) {
        int lengthOffset = destination.position();
        destination.putShort((short) 0);
        for (int mask = presentTags & tags; mask != 0; mask &= mask - 1) {
            int tag = Integer.numberOfTrailingZeros(mask);
            destination.put((byte) (1 + VALUE_LENGTHS[tag])).put((byte) tag);
            for (int byteIndex = VALUE_LENGTHS[tag] - 1; byteIndex >= 0; byteIndex--) {
                destination.put((byte) (values[tag] >>> (byteIndex * Byte.SIZE)));
            }
        }
        destination.putShort(lengthOffset, (short) (destination.position() - lengthOffset - Short.BYTES));
    }

    /** Returns whether an option was repeated, had the wrong length, or does not belong in its message. */
    boolean hasInvalidOption() {
        return hasInvalidOption;
    }

    boolean hasTag(int tag) {
        return (presentTags & (1 << tag)) != 0;
    }

    long getValue(int tag, long defaultValue) {
        return hasTag(tag) ? values[tag] : defaultValue;
    }

    void setValue(int tag, long value) {
        presentTags |= 1 << tag;
        values[tag] = value;
    }

    void clear() {
        presentTags = 0;
        hasInvalidOption = false;
    }

    private static int createMask(int... tags) {
        return IntStream.of(tags).map(tag -> 1 << tag).sum();
    }
}
