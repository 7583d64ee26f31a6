package com.rakestone.protocol;

import static com.rakestone.protocol.InboundMessageCodec.MAX_ID_LENGTH;
import static com.rakestone.protocol.InboundMessageCodec.MAX_TEXT_LENGTH;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import org.agrona.AsciiSequenceView;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The values of the FIX message that caused an event. An instance is a view of reused bytes, so a handler that keeps one
 * must {@link #copy} it. A text that the message lacks is empty. Event frames and event pages have the same encoding:
 *
 * <pre>
 * 0   int64  transactTimeNs
 * 8   uint8  the lengths of the order ID, the execution ID and the text
 * 11  ASCII  those three; the text of an execution can end with its {@link FillAttributes}
 * </pre>
 */
public final class VenueDetails {
    private static final int LENGTHS_OFFSET = Long.BYTES;
    static final int ORDER_ID_INDEX = 0;
    private static final int EXECUTION_ID_INDEX = 1;
    static final int TEXT_INDEX = 2;
    private static final int STRING_COUNT = 3;
    static final int HEADER_LENGTH = LENGTHS_OFFSET + STRING_COUNT;

    public static final int MAX_LENGTH = HEADER_LENGTH + 2 * MAX_ID_LENGTH + MAX_TEXT_LENGTH;

    private byte[] bytes;
    private int offset;

    /** Creates a view of {@code bytes}, at offset 0. */
    public VenueDetails(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Creates empty details with a buffer of their own. */
    public VenueDetails() {
        this(new byte[MAX_LENGTH]);
    }

    /** Returns OrderID (37), truncated to 64 characters. */
    public String getOrderId() {
        return getString(ORDER_ID_INDEX);
    }

    /** Returns ExecID (17), truncated to 64 characters. */
    public String getExecutionId() {
        return getString(EXECUTION_ID_INDEX);
    }

    /** Returns Text (58), truncated to 200 characters less those of the fill attributes. */
    public String getText() {
        return getString(TEXT_INDEX).substring(0, getPlainTextLength());
    }

    /** Returns {@link FillAttributes#NONE} unless the message is an execution with any. */
    public FillAttributes getFillAttributes() {
        return hasFillAttributes()
                ? FillAttributes.parse(getString(TEXT_INDEX).substring(getPlainTextLength() + 1))
                : FillAttributes.NONE;
    }

    public boolean hasFillAttributes() {
        return getPlainTextLength() < getStringLength(TEXT_INDEX);
    }

    /** Returns the details as a client before protocol version 5 gets them. */
    public VenueDetails withoutFillAttributes() {
        return hasFillAttributes()
                ? new VenueDetails().setValues(getOrderId(), getExecutionId(), getTransactTimeNs(), getText())
                : this;
    }

    /** Follows {@link #setValues}, whose text it truncates if both do not fit. */
    public VenueDetails addFillAttributes(CharSequence encodedValues) {
        int valuesLength = Math.min(FillAttributes.MAX_LENGTH, encodedValues.length());
        int textLength = Math.min(getStringLength(TEXT_INDEX), MAX_TEXT_LENGTH - 1 - valuesLength);
        int separatorOffset = getStringOffset(TEXT_INDEX) + textLength;
        bytes[separatorOffset] = FillAttributes.TEXT_SEPARATOR;
        for (int index = 0; index < valuesLength; index++) {
            bytes[separatorOffset + 1 + index] = (byte) encodedValues.charAt(index);
        }
        bytes[offset + LENGTHS_OFFSET + TEXT_INDEX] = (byte) (textLength + 1 + valuesLength);
        return this;
    }

    /** As {@link #hasFillAttributes()}, for the encoding from {@code startOffset} to {@code endOffset}. */
    static boolean hasFillAttributes(DirectBuffer buffer, int startOffset, int endOffset) {
        int textLength = Byte.toUnsignedInt(buffer.getByte(startOffset + LENGTHS_OFFSET + TEXT_INDEX));
        for (int index = endOffset - textLength; index < endOffset; index++) {
            if (buffer.getByte(index) == FillAttributes.TEXT_SEPARATOR) {
                return true;
            }
        }
        return false;
    }

    private int getPlainTextLength() {
        int textOffset = getStringOffset(TEXT_INDEX);
        int maxLength = getStringLength(TEXT_INDEX);
        int length = 0;
        while (length < maxLength && bytes[textOffset + length] != FillAttributes.TEXT_SEPARATOR) {
            length++;
        }
        return length;
    }

    /** Returns TransactTime (60) as Unix time, or 0 if the message has none. */
    public long getTransactTimeNs() {
        return LittleEndian.getLong(bytes, offset);
    }

    public VenueDetails copy() {
        return new VenueDetails(toByteArray());
    }

    /** Moves the view within its bytes. */
    public VenueDetails setOffset(int offset) {
        this.offset = offset;
        return this;
    }

    /** Overwrites the viewed bytes, and truncates each text to its limit. */
    public VenueDetails setValues(
            CharSequence orderId, CharSequence executionId, long transactTimeNs, CharSequence text) {
        LittleEndian.putLong(bytes, offset, transactTimeNs);
        putString(ORDER_ID_INDEX, orderId, MAX_ID_LENGTH);
        putString(EXECUTION_ID_INDEX, executionId, MAX_ID_LENGTH);
        putString(TEXT_INDEX, text, MAX_TEXT_LENGTH);
        return this;
    }

    public int getEncodedLength() {
        return getEncodedLength(bytes, offset);
    }

    static int getEncodedLength(byte[] bytes, int offset) {
        return HEADER_LENGTH
                + getStringLength(bytes, offset, ORDER_ID_INDEX)
                + getStringLength(bytes, offset, EXECUTION_ID_INDEX)
                + getStringLength(bytes, offset, TEXT_INDEX);
    }

    static boolean hasValidLengths(byte[] bytes, int offset) {
        return getStringLength(bytes, offset, ORDER_ID_INDEX) <= MAX_ID_LENGTH
                && getStringLength(bytes, offset, EXECUTION_ID_INDEX) <= MAX_ID_LENGTH
                && getStringLength(bytes, offset, TEXT_INDEX) <= MAX_TEXT_LENGTH;
    }

    /** Returns whether the {@code length} bytes at {@code offset} are exactly one encoding, all in printable ASCII. */
    public static boolean isPrintableEncoding(DirectBuffer buffer, int offset, int length) {
        if (length < HEADER_LENGTH) {
            return false;
        }
        int encodedLength = HEADER_LENGTH;
        for (int index = 0; index < STRING_COUNT; index++) {
            int stringLength = Byte.toUnsignedInt(buffer.getByte(offset + LENGTHS_OFFSET + index));
            if (stringLength > (index == TEXT_INDEX ? MAX_TEXT_LENGTH : MAX_ID_LENGTH)) {
                return false;
            }
            encodedLength += stringLength;
        }
        boolean isValid = encodedLength == length;
        for (int index = HEADER_LENGTH; isValid && index < length; index++) {
            byte character = buffer.getByte(offset + index);
            isValid = character >= ' ' && character <= '~';
        }
        return isValid;
    }

    /** Replaces the contents of the three builders, without allocating. */
    public void copyStrings(StringBuilder orderId, StringBuilder executionId, StringBuilder text) {
        copyString(ORDER_ID_INDEX, getStringLength(ORDER_ID_INDEX), orderId);
        copyString(EXECUTION_ID_INDEX, getStringLength(EXECUTION_ID_INDEX), executionId);
        copyString(TEXT_INDEX, getPlainTextLength(), text);
    }

    private void copyString(int stringIndex, int length, StringBuilder target) {
        int stringOffset = getStringOffset(stringIndex);
        target.setLength(0);
        for (int index = 0; index < length; index++) {
            target.append((char) bytes[stringOffset + index]);
        }
    }

    /** Makes this a view of other bytes. */
    @SuppressWarnings("ReferenceEquality") // G1's write barrier puts a memory fence after each store of a reference.
    public VenueDetails wrap(byte[] newBytes, int newOffset) {
        if (bytes != newBytes) {
            bytes = newBytes;
        }
        return setOffset(newOffset);
    }

    /** Events and the audit trail have only printable ASCII. */
    public void replaceUnprintableCharacters() {
        int endOffset = offset + getEncodedLength();
        for (int index = offset + HEADER_LENGTH; index < endOffset; index++) {
            if (bytes[index] < ' ' || bytes[index] > '~') {
                bytes[index] = '?';
            }
        }
    }

    /** Writes the encoding at {@code targetOffset}, and returns its length. */
    public int copyTo(byte[] target, int targetOffset) {
        int length = getEncodedLength();
        System.arraycopy(bytes, offset, target, targetOffset, length);
        return length;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof VenueDetails details && Arrays.equals(toByteArray(), details.toByteArray());
    }

    /** Contributes to the state digest. Snapshots store the result, so it must not change. */
    @Override
    public int hashCode() {
        int hash = 1;
        int endOffset = getStringOffset(STRING_COUNT);
        for (int index = offset; index < endOffset; index++) {
            hash = 31 * hash + bytes[index];
        }
        return hash;
    }

    /** Returns the values that are present, under the names of their columns in the audit export. */
    @Override
    public String toString() {
        StringJoiner fields = new StringJoiner(" ");
        addIfSet(fields, "venue_order_id", getOrderId());
        addIfSet(fields, "venue_execution_id", getExecutionId());
        if (getTransactTimeNs() != 0) {
            fields.add("venue_time=" + Instant.EPOCH.plusNanos(getTransactTimeNs()));
        }
        addIfSet(fields, "venue_text", getText());
        List<String> values = getFillAttributes().listValues();
        for (int index = 0; index < values.size(); index++) {
            addIfSet(fields, FillAttributes.COLUMN_NAMES.get(index), values.get(index));
        }
        return fields.toString();
    }

    private static void addIfSet(StringJoiner fields, String fieldName, String value) {
        if (!value.isEmpty()) {
            fields.add(fieldName + "=\"" + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"');
        }
    }

    private byte[] toByteArray() {
        return Arrays.copyOfRange(bytes, offset, offset + getEncodedLength());
    }

    private String getString(int stringIndex) {
        return new String(bytes, getStringOffset(stringIndex), getStringLength(stringIndex), StandardCharsets.US_ASCII);
    }

    /** The strings before {@code stringIndex} must be written first. */
    private void putString(int stringIndex, CharSequence value, int maxLength) {
        int length = Math.min(maxLength, value.length());
        int stringOffset = getStringOffset(stringIndex);
        bytes[offset + LENGTHS_OFFSET + stringIndex] = (byte) length;
        if (length > 0 && value instanceof AsciiSequenceView view) {
            view.buffer().getBytes(view.offset(), bytes, stringOffset, length);
            return;
        }
        for (int index = 0; index < length; index++) {
            bytes[stringOffset + index] = (byte) value.charAt(index);
        }
    }

    private int getStringOffset(int stringIndex) {
        int stringOffset = offset + HEADER_LENGTH;
        for (int index = 0; index < stringIndex; index++) {
            stringOffset += getStringLength(index);
        }
        return stringOffset;
    }

    private int getStringLength(int stringIndex) {
        return getStringLength(bytes, offset, stringIndex);
    }

    static int getStringLength(byte[] bytes, int offset, int stringIndex) {
        return Byte.toUnsignedInt(bytes[offset + LENGTHS_OFFSET + stringIndex]);
    }
}
