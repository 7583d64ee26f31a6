package com.rakestone.protocol;

import com.rakestone.protocol.sbe.OrderInstructionsDecoder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;

/**
 * The optional terms of a new order, as an immutable copy of the composite in types.xml. A gateway copies and hashes its
 * bytes without decoding them, and an order without instructions has none of these bytes in any message.
 */
public final class OrderInstructions {
    public static final int LENGTH = OrderInstructionsDecoder.ENCODED_LENGTH;
    public static final int WORD_COUNT = LENGTH / Long.BYTES;
    public static final OrderInstructions NONE = new OrderInstructions(new byte[LENGTH]);
    public static final List<Field> FIELDS = List.of(Field.values());

    public static final int SCALE_OFFSET = OrderInstructionsDecoder.scaleEncodingOffset();
    /** The names of the values of {@link #formatTypeFields}. */
    public static final List<String> TYPE_COLUMN_NAMES =
            List.of("order_type", "stop_price", "unprotected", "peg", "peg_offset", "display_quantity", "extra_fields");

    private static final byte[] DEFINED_BITS = computeDefinedBits();

    /** The fields of the composite other than the {@link OrderTypeFields}. The audit export has a column for each. */
    public enum Field {
        TRADER_TAG(OrderInstructionsDecoder.traderTagEncodingOffset(), OrderInstructionsDecoder.traderTagLength()),
        ALGORITHM_TAG(
                OrderInstructionsDecoder.algorithmTagEncodingOffset(), OrderInstructionsDecoder.algorithmTagLength()),
        USER_TAG(OrderInstructionsDecoder.userTagEncodingOffset(), OrderInstructionsDecoder.userTagLength()),
        POST_ONLY(OrderInstructionsDecoder.flagsEncodingOffset(), OrderInstructionsDecoder.flagsEncodingLength());

        private final int offset;
        private final int length;

        Field(int offset, int length) {
            this.offset = offset;
            this.length = length;
        }

        public String getColumnName() {
            return name().toLowerCase(Locale.ROOT);
        }

        /** A flag is the lowest bit of its byte. Every other field is a tag: text that is padded with NUL. */
        public boolean isFlag() {
            return length == 1;
        }

        /** Writes a flag to the composite in {@code bytes}. */
        public void putFlag(byte[] bytes, boolean isSet) {
            requireKind(true);
            bytes[offset] = (byte) ((bytes[offset] & ~1) | (isSet ? 1 : 0));
        }

        /** Reads a flag from the composite in {@code bytes}. */
        public boolean isSet(byte[] bytes) {
            requireKind(true);
            return (bytes[offset] & 1) != 0;
        }

        /** Appends a tag from the composite in {@code bytes}. An unprintable byte becomes a question mark. */
        public void appendText(byte[] bytes, StringBuilder text) {
            requireKind(false);
            int endOffset = offset + length;
            while (endOffset > offset && bytes[endOffset - 1] == 0) {
                endOffset--;
            }
            for (int index = offset; index < endOffset; index++) {
                text.append(bytes[index] >= ' ' && bytes[index] <= '~' ? (char) bytes[index] : '?');
            }
        }

        private void requireKind(boolean isFlagExpected) {
            if (isFlag() != isFlagExpected) {
                throw new IllegalArgumentException("field " + this + " is not a " + (isFlagExpected ? "flag" : "tag"));
            }
        }

        public boolean isValidText(CharSequence text) {
            return text.length() == 0 || (text.length() <= length && Names.isValid(text));
        }

        public String describeInvalidText(CharSequence text) {
            return "'" + text + "' must have at most " + length + " printable ASCII characters";
        }

        /** Writes {@code text} to the composite in {@code bytes}, or throws {@link IllegalArgumentException}. */
        public void putText(byte[] bytes, CharSequence text) {
            requireKind(false);
            if (!isValidText(text)) {
                throw new IllegalArgumentException(getColumnName() + " " + describeInvalidText(text));
            }
            for (int index = 0; index < length; index++) {
                bytes[offset + index] = index < text.length() ? (byte) text.charAt(index) : 0;
            }
        }
    }

    private final byte[] bytes;

    /** The encoded {@link ExtraFields}, which follow the composite. */
    private final byte[] extraBytes;

    private OrderInstructions(byte[] bytes) {
        this(bytes, new byte[0]);
    }

    private OrderInstructions(byte[] bytes, byte[] extraBytes) {
        this.bytes = bytes;
        this.extraBytes = extraBytes;
    }

    public static OrderInstructions copyOf(DirectBuffer buffer, int offset) {
        byte[] bytes = new byte[LENGTH];
        buffer.getBytes(offset, bytes);
        return new OrderInstructions(bytes);
    }

    public static OrderInstructions copyOf(byte[] bytes, int offset) {
        return new OrderInstructions(Arrays.copyOfRange(bytes, offset, offset + LENGTH));
    }

    /** Returns the instructions after the first {@code blockLength} bytes of a body, or {@link #NONE}. */
    public static OrderInstructions decodeSuffix(DirectBuffer buffer, int bodyOffset, int bodyLength, int blockLength) {
        if (bodyLength < blockLength + LENGTH) {
            return NONE;
        }
        byte[] extraBytes = new byte[Math.min(ExtraFields.MAX_LENGTH, bodyLength - blockLength - LENGTH)];
        buffer.getBytes(bodyOffset + blockLength + LENGTH, extraBytes);
        return new OrderInstructions(copyOf(buffer, bodyOffset + blockLength).bytes, extraBytes);
    }

    /** Returns whether the composite in {@code bytes} has only defaults. */
    public static boolean isDefault(byte[] bytes) {
        return Arrays.equals(bytes, NONE.bytes);
    }

    /** Returns false if the composite in {@code bytes} has a field that this build does not know. */
    public static boolean hasOnlyDefinedBits(byte[] bytes) {
        long undefinedBits = 0;
        for (int offset = 0; offset < LENGTH; offset += Long.BYTES) {
            undefinedBits |= LittleEndian.getLong(bytes, offset) & ~LittleEndian.getLong(DEFINED_BITS, offset);
        }
        return undefinedBits == 0;
    }

    /** Returns a copy with one changed field; see {@link Field#putText}. */
    public OrderInstructions withText(Field field, CharSequence text) {
        return withChange(copy -> field.putText(copy, text));
    }

    /** Returns a copy with one changed flag. */
    public OrderInstructions withFlag(Field field, boolean isSet) {
        return withChange(copy -> field.putFlag(copy, isSet));
    }

    /** See {@link OrderTypeFields#putOrderType}. */
    public OrderInstructions withOrderType(OrderType type) {
        return withChange(copy -> OrderTypeFields.putOrderType(copy, type));
    }

    public OrderInstructions withStopPrice(long stopPrice) {
        return withChange(copy -> OrderTypeFields.putStopPrice(copy, stopPrice));
    }

    public OrderInstructions withUnprotected(boolean isUnprotected) {
        return withChange(copy -> OrderTypeFields.putUnprotected(copy, isUnprotected));
    }

    public OrderInstructions withPeg(PegType type, long pegOffset) {
        return withChange(copy -> {
            OrderTypeFields.putPegType(copy, type);
            OrderTypeFields.putPegOffset(copy, pegOffset);
        });
    }

    public OrderInstructions withDisplayQuantity(long displayQuantity) {
        return withChange(copy -> OrderTypeFields.putDisplayQuantity(copy, displayQuantity));
    }

    private OrderInstructions withChange(Consumer<byte[]> change) {
        byte[] changedBytes = bytes.clone();
        change.accept(changedBytes);
        return new OrderInstructions(changedBytes, extraBytes);
    }

    public OrderInstructions withExtraFields(ExtraFields fields) {
        return new OrderInstructions(bytes, Arrays.copyOf(fields.getBytes(), fields.getLength()));
    }

    /** Returns a copy. The instructions in a state image have none. */
    public ExtraFields getExtraFields() {
        return copyExtraFields(new ExtraFields());
    }

    public ExtraFields copyExtraFields(ExtraFields target) {
        return target.setBytes(extraBytes, 0, extraBytes.length);
    }

    public boolean hasExtraFields() {
        return extraBytes.length > 0;
    }

    public OrderInstructions withScale(Scale scale) {
        return withChange(copy -> copy[SCALE_OFFSET] = (byte) scale.getCode());
    }

    /** Returns the scale of the order's prices and quantities. */
    public Scale getScale() {
        return Scale.ofCode(bytes[SCALE_OFFSET]);
    }

    public OrderType getOrderType() {
        return OrderTypeFields.getOrderType(bytes);
    }

    /** Is meaningful only if the type has a stop price. */
    public long getStopPrice() {
        return OrderTypeFields.getStopPrice(bytes);
    }

    public boolean isUnprotected() {
        return OrderTypeFields.isUnprotected(bytes);
    }

    public PegType getPegType() {
        return OrderTypeFields.getPegType(bytes);
    }

    public long getPegOffset() {
        return OrderTypeFields.getPegOffset(bytes);
    }

    /** Returns 0 if the whole order is displayed. */
    public long getDisplayQuantity() {
        return OrderTypeFields.getDisplayQuantity(bytes);
    }

    /** Returns the text of each of the {@link #TYPE_COLUMN_NAMES}, which is empty for a default. */
    public List<String> formatTypeFields() {
        return List.of(
                getOrderType() == OrderType.LIMIT ? "" : getOrderType().name(),
                OrderTypeFields.hasStopPrice(bytes) ? getScale().formatPrice(getStopPrice()) : "",
                isUnprotected() ? "true" : "",
                getPegType() == PegType.NONE ? "" : getPegType().name(),
                getPegOffset() == 0 ? "" : getScale().formatPrice(getPegOffset()),
                getDisplayQuantity() == 0 ? "" : getScale().formatQuantity(getDisplayQuantity()),
                hasExtraFields() ? getExtraFields().toString() : "");
    }

    /** Returns the fields that differ from their defaults, by their column names. */
    public Map<String, String> formatFields() {
        Map<String, String> textsByName = new LinkedHashMap<>();
        List<String> typeTexts = formatTypeFields();
        for (int index = 0; index < typeTexts.size(); index++) {
            textsByName.put(TYPE_COLUMN_NAMES.get(index), typeTexts.get(index));
        }
        FIELDS.forEach(field -> textsByName.put(field.getColumnName(), getText(field)));
        textsByName.values().removeIf(String::isEmpty);
        return textsByName;
    }

    public boolean hasFlag(Field field) {
        return field.isSet(bytes);
    }

    /** Returns an empty string for a default, and "true" for a set flag. An unprintable byte becomes a question mark. */
    public String getText(Field field) {
        if (field.isFlag()) {
            return hasFlag(field) ? "true" : "";
        }
        StringBuilder text = new StringBuilder();
        field.appendText(bytes, text);
        return text.toString();
    }

    public boolean isEmpty() {
        return isDefault(bytes) && !hasExtraFields();
    }

    /** Copies the composite, without any extra fields. */
    public void copyTo(byte[] target, int offset) {
        System.arraycopy(bytes, 0, target, offset, LENGTH);
    }

    /** Returns the encoding, with any extra fields. */
    public String formatHex() {
        return HexFormat.of().formatHex(bytes) + HexFormat.of().formatHex(extraBytes);
    }

    /** Reverses {@link #formatHex}. */
    public static OrderInstructions parseHex(String text) {
        byte[] encoded = HexFormat.of().parseHex(text);
        return new OrderInstructions(
                Arrays.copyOf(encoded, LENGTH), Arrays.copyOfRange(encoded, LENGTH, encoded.length));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof OrderInstructions instructions
                && Arrays.equals(bytes, instructions.bytes)
                && Arrays.equals(extraBytes, instructions.extraBytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    /** Lists the fields that differ from their defaults. */
    @Override
    public String toString() {
        return formatFields().entrySet().stream()
                .map(field -> field.getKey() + "=" + field.getValue())
                .collect(Collectors.joining(" "));
    }

    private static byte[] computeDefinedBits() {
        byte[] bits = new byte[LENGTH];
        for (Field field : FIELDS) {
            Arrays.fill(bits, field.offset, field.offset + field.length, (byte) (field.isFlag() ? 1 : -1));
        }
        bits[SCALE_OFFSET] = -1;
        OrderTypeFields.markDefinedBits(bits);
        return bits;
    }
}
