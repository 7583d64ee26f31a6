package com.rakestone.protocol;

import static com.rakestone.protocol.LittleEndian.getInt;
import static com.rakestone.protocol.LittleEndian.getLong;
import static com.rakestone.protocol.LittleEndian.getUnsignedShort;
import static com.rakestone.protocol.LittleEndian.putInt;
import static com.rakestone.protocol.LittleEndian.putLong;
import static com.rakestone.protocol.LittleEndian.putShort;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What the state machine needs of one sequenced OUCH message. One instance is reused, and only the fields of its type are
 * valid. A record of an OuchReportRunEntry has those fields in this order:
 *
 * <pre>
 * uint8 type, uint8 code, uint32 userRefNum, uint32 shares, uint32 price, uint16 strategyId and int64 clientOrderId,
 * uint32 originalUserRefNum, int64 matchNumber, {@link VenueDetails}
 * </pre>
 */
public final class OuchReport {
    // The types are those of the specification. AIQ Canceled is a CANCELED.
    public static final int ACCEPTED = 'A';
    public static final int REPLACED = 'U';
    public static final int CANCELED = 'C';
    public static final int EXECUTED = 'E';
    public static final int BROKEN_TRADE = 'B';
    public static final int REJECTED = 'J';
    public static final int CANCEL_PENDING = 'P';
    public static final int CANCEL_REJECTED = 'I';
    public static final int PRIORITY_UPDATE = 'T';
    public static final int MODIFIED = 'M';
    public static final int RESTATED = 'R';
    public static final int SYSTEM_EVENT = 'S';
    public static final int QUERY_RESPONSE = 'Q';

    /** The {@link #code} of an acceptance or a replace that has also ended its order. */
    public static final int DEAD = 'D';

    /** With the strategy ID 0: the ClOrdID of a void order, which only consumes its number. */
    public static final long VOID_ID = 0;

    /** With the strategy ID 0: a ClOrdID that no gateway has made. */
    public static final long FOREIGN_ID = -1;

    static final int HEADER_LENGTH = 6;
    private static final int ID_LENGTH = Short.BYTES + Long.BYTES;

    private static final int IS_DEFINED = 1;
    private static final int HAS_SHARES = 2;
    private static final int HAS_PRICE = 4;
    private static final int HAS_ID = 8;
    private static final int HAS_ORIGINAL = 16;
    private static final int HAS_MATCH = 32;
    private static final int HAS_DETAILS = 64;
    private static final byte[] FIELDS_BY_TYPE = new byte[1 << Byte.SIZE];

    /** Without the details; 0 for an undefined type. */
    private static final byte[] LENGTHS_BY_TYPE = new byte[1 << Byte.SIZE];

    static {
        defineType(ACCEPTED, HAS_SHARES | HAS_PRICE | HAS_ID | HAS_DETAILS);
        defineType(REPLACED, HAS_SHARES | HAS_PRICE | HAS_ID | HAS_ORIGINAL | HAS_DETAILS);
        defineType(CANCELED, HAS_SHARES | HAS_DETAILS);
        defineType(EXECUTED, HAS_SHARES | HAS_PRICE | HAS_MATCH | HAS_DETAILS);
        defineType(BROKEN_TRADE, HAS_ID | HAS_MATCH | HAS_DETAILS);
        defineType(REJECTED, HAS_ID | HAS_DETAILS);
        defineType(CANCEL_PENDING, 0);
        defineType(CANCEL_REJECTED, HAS_DETAILS);
        defineType(PRIORITY_UPDATE, HAS_PRICE);
        defineType(MODIFIED, HAS_SHARES | HAS_DETAILS);
        defineType(RESTATED, 0);
        defineType(SYSTEM_EVENT, 0);
        defineType(QUERY_RESPONSE, 0);
    }

    public int type;

    /** The value of a {@code Reason} in a cancel or a rejection. Otherwise the message's order state, liquidity flag, reason or event. */
    public int code;

    /** In a query's response, the next one that the venue would take. */
    public long userRefNum;

    /** The open shares, or in a cancel or an execution their decrement. */
    public long shares;

    /** Has 4 decimal places. */
    public long price;

    public int strategyId;
    public long clientOrderId;
    public long originalUserRefNum;
    public long matchNumber;

    /** Where the details are, in the array of the last {@link #decodeRecord}. */
    public int detailsOffset;

    public boolean hasDetails() {
        return (FIELDS_BY_TYPE[type] & HAS_DETAILS) != 0;
    }

    int computeLength(VenueDetails details) {
        return LENGTHS_BY_TYPE[type] + (hasDetails() ? details.getEncodedLength() : 0);
    }

    void encodeRecord(VenueDetails details, byte[] bytes, int startOffset) {
        int fields = FIELDS_BY_TYPE[type];
        putShort(bytes, startOffset, type | code << Byte.SIZE);
        putInt(bytes, startOffset + Short.BYTES, (int) userRefNum);
        int offset = startOffset + HEADER_LENGTH;
        if ((fields & HAS_SHARES) != 0) {
            putInt(bytes, offset, (int) shares);
            offset += Integer.BYTES;
        }
        if ((fields & HAS_PRICE) != 0) {
            putInt(bytes, offset, (int) price);
            offset += Integer.BYTES;
        }
        if ((fields & HAS_ID) != 0) {
            putShort(bytes, offset, strategyId);
            putLong(bytes, offset + Short.BYTES, clientOrderId);
            offset += ID_LENGTH;
        }
        if ((fields & HAS_ORIGINAL) != 0) {
            putInt(bytes, offset, (int) originalUserRefNum);
            offset += Integer.BYTES;
        }
        if ((fields & HAS_MATCH) != 0) {
            putLong(bytes, offset, matchNumber);
            offset += Long.BYTES;
        }
        if ((fields & HAS_DETAILS) != 0) {
            details.copyTo(bytes, offset);
        }
    }

    /** Returns the offset after the record, or -1 if it is invalid or passes {@code endOffset}, which must be above {@code startOffset}. */
    int decodeRecord(byte[] bytes, int startOffset, int endOffset) {
        type = bytes[startOffset] & 0xFF;
        int fields = FIELDS_BY_TYPE[type];
        detailsOffset = startOffset + LENGTHS_BY_TYPE[type];
        boolean hasDetails = (fields & HAS_DETAILS) != 0;
        if (fields == 0 || detailsOffset + (hasDetails ? VenueDetails.HEADER_LENGTH : 0) > endOffset) {
            return -1;
        }
        code = bytes[startOffset + 1] & 0xFF;
        userRefNum = getUnsignedInt(bytes, startOffset + Short.BYTES);
        int offset = startOffset + HEADER_LENGTH;
        if ((fields & HAS_SHARES) != 0) {
            shares = getUnsignedInt(bytes, offset);
            offset += Integer.BYTES;
        }
        if ((fields & HAS_PRICE) != 0) {
            price = getUnsignedInt(bytes, offset);
            offset += Integer.BYTES;
        }
        if ((fields & HAS_ID) != 0) {
            strategyId = getUnsignedShort(bytes, offset);
            clientOrderId = getLong(bytes, offset + Short.BYTES);
            offset += ID_LENGTH;
        }
        if ((fields & HAS_ORIGINAL) != 0) {
            originalUserRefNum = getUnsignedInt(bytes, offset);
        } else if ((fields & HAS_MATCH) != 0) {
            matchNumber = getLong(bytes, offset);
        }
        if (!hasDetails) {
            return detailsOffset;
        }
        int nextOffset = detailsOffset + VenueDetails.getEncodedLength(bytes, detailsOffset);
        return nextOffset <= endOffset && VenueDetails.hasValidLengths(bytes, detailsOffset) ? nextOffset : -1;
    }

    /** {@code bytes} is the array of the last {@link #decodeRecord}. */
    Map<String, Object> describeFields(byte[] bytes) {
        int fields = FIELDS_BY_TYPE[type];
        Map<String, Object> values = new LinkedHashMap<>();
        values.put("type", String.valueOf((char) type));
        values.put("code", code);
        values.put("userRefNum", userRefNum);
        putIf(values, fields & HAS_SHARES, "shares", shares);
        putIf(values, fields & HAS_PRICE, "price", price);
        putIf(values, fields & HAS_ID, "strategyId", strategyId);
        putIf(values, fields & HAS_ID, "clientOrderId", clientOrderId);
        putIf(values, fields & HAS_ORIGINAL, "originalUserRefNum", originalUserRefNum);
        putIf(values, fields & HAS_MATCH, "matchNumber", matchNumber);
        if (hasDetails()) {
            values.put(
                    "details", new VenueDetails(bytes).setOffset(detailsOffset).toString());
        }
        return values;
    }

    private static void putIf(Map<String, Object> values, int flag, String name, long value) {
        if (flag != 0) {
            values.put(name, value);
        }
    }

    private static long getUnsignedInt(byte[] bytes, int offset) {
        return Integer.toUnsignedLong(getInt(bytes, offset));
    }

    private static void defineType(int type, int fields) {
        FIELDS_BY_TYPE[type] = (byte) (IS_DEFINED | fields);
        LENGTHS_BY_TYPE[type] = (byte) (HEADER_LENGTH
                + Integer.BYTES * Integer.bitCount(fields & (HAS_SHARES | HAS_PRICE | HAS_ORIGINAL))
                + ((fields & HAS_ID) != 0 ? ID_LENGTH : 0)
                + ((fields & HAS_MATCH) != 0 ? Long.BYTES : 0));
    }
}
