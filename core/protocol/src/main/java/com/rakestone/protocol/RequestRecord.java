package com.rakestone.protocol;

/**
 * A venue request in no venue's encoding: nine words of a {@code long[]}.
 *
 * <pre>
 * 0    request number, which the state machine assigns consecutively in each session
 * 1    bits 0-7 kind, 8 withheld flag, 16-31 strategy ID, 32-63 order handle
 * 2    order ID
 * 3    the request's own client order ID; 0 for one that the gateway made itself
 * 4-6  {@link OrderTerms}; for a replace, the requested ones
 * 7    bits 0-31 trading day, 32-63 account ID
 * 8    send deadline as Unix time; 0 for none
 * </pre>
 *
 * The {@link OrderInstructions} of a new order are half the array's length after its record, so that other requests do
 * not load their cache lines.
 */
public final class RequestRecord {
    public static final int WORD_COUNT = 9;

    // The kinds. Snapshots store these values.
    public static final int NEW = 2;
    public static final int CANCEL = 3;
    public static final int REPLACE = 4;
    public static final int END_OF_DAY = 7;

    private static final int HEADER = 1;
    private static final int ORDER_ID = 2;
    private static final int CLIENT_ORDER_ID = 3;
    private static final int QUANTITY = 4;
    private static final int PRICE = 5;
    private static final int ATTRIBUTES = 6;
    private static final int ACCOUNT_AND_DAY = 7;
    private static final int SEND_DEADLINE = 8;
    private static final long WITHHELD_FLAG = 1 << 8;

    private RequestRecord() {}

    /** Returns an array for records at the first {@code recordCount} multiples of {@link #WORD_COUNT}. */
    public static long[] allocateRecords(int recordCount) {
        return new long[2 * recordCount * WORD_COUNT];
    }

    /** Copies the first {@code recordCount} records of {@code source}, with their instructions. */
    public static void copyRecords(long[] source, int recordCount, long[] target, int targetOffset) {
        System.arraycopy(source, 0, target, targetOffset, recordCount * WORD_COUNT);
        for (int offset = 0; offset < recordCount * WORD_COUNT; offset += WORD_COUNT) {
            if (OrderTerms.hasInstructions(getAttributes(source, offset))) {
                System.arraycopy(
                        source,
                        getInstructionsOffset(source, offset),
                        target,
                        getInstructionsOffset(target, targetOffset + offset),
                        OrderInstructions.WORD_COUNT);
            }
        }
    }

    /** The words there are valid only if {@link OrderTerms#hasInstructions} holds, in a NEW request or a sequenced amendment. */
    public static int getInstructionsOffset(long[] words, int offset) {
        return words.length / 2 + offset;
    }

    /** Writes the instructions of a NEW request, and returns their length: 0 if it has none. */
    public static int copyInstructions(long[] words, int offset, byte[] target, int targetOffset) {
        if (!OrderTerms.hasInstructions(getAttributes(words, offset))) {
            return 0;
        }
        for (int index = 0; index < OrderInstructions.WORD_COUNT; index++) {
            LittleEndian.putLong(
                    target, targetOffset + index * Long.BYTES, words[getInstructionsOffset(words, offset) + index]);
        }
        return OrderInstructions.LENGTH;
    }

    public static void putHeader(long[] words, int offset, long number, int kind, int strategyId, int orderHandle) {
        words[offset] = number;
        words[offset + HEADER] = kind | (long) strategyId << Short.SIZE | (long) orderHandle << Integer.SIZE;
    }

    public static void putIds(
            long[] words, int offset, long orderId, long clientOrderId, int accountId, int tradingDay) {
        words[offset + ORDER_ID] = orderId;
        words[offset + CLIENT_ORDER_ID] = clientOrderId;
        words[offset + ACCOUNT_AND_DAY] = (long) accountId << Integer.SIZE | Integer.toUnsignedLong(tradingDay);
    }

    /** Replaces the order ID, for a venue that names a request and its target by 32-bit numbers instead. */
    public static void putVenueNumbers(long[] words, int offset, long venueNumber, long targetVenueNumber) {
        words[offset + ORDER_ID] = venueNumber << Integer.SIZE | targetVenueNumber;
    }

    public static long getVenueNumber(long[] words, int offset) {
        return words[offset + ORDER_ID] >>> Integer.SIZE;
    }

    public static long getTargetVenueNumber(long[] words, int offset) {
        return Integer.toUnsignedLong((int) words[offset + ORDER_ID]);
    }

    public static void clearClientOrderId(long[] words, int offset) {
        words[offset + CLIENT_ORDER_ID] = 0;
    }

    public static void putTerms(long[] words, int offset, long quantity, long price, long attributes) {
        words[offset + QUANTITY] = quantity;
        words[offset + PRICE] = price;
        words[offset + ATTRIBUTES] = attributes;
    }

    public static void putSendDeadline(long[] words, int offset, long sendDeadlineNs) {
        words[offset + SEND_DEADLINE] = sendDeadlineNs;
    }

    public static void markWithheld(long[] words, int offset) {
        words[offset + HEADER] |= WITHHELD_FLAG;
    }

    /** Returns whether the request is marked as withheld, or is past its send deadline at this Unix time. */
    public static boolean isWithheld(long[] words, int offset, long wallClockNs) {
        return (words[offset + HEADER] & WITHHELD_FLAG) != 0 || isExpired(words[offset + SEND_DEADLINE], wallClockNs);
    }

    /** A {@code sendDeadlineNs} of 0 never expires. */
    public static boolean isExpired(long sendDeadlineNs, long wallClockNs) {
        return sendDeadlineNs != 0 && wallClockNs > sendDeadlineNs;
    }

    public static long getNumber(long[] words, int offset) {
        return words[offset];
    }

    public static int getKind(long[] words, int offset) {
        return (int) words[offset + HEADER] & 0xFF;
    }

    public static int getStrategyId(long[] words, int offset) {
        return (int) words[offset + HEADER] >>> Short.SIZE;
    }

    /** Returns a small index that an order's requests share. It is reused only from a later NEW request on. */
    public static int getOrderHandle(long[] words, int offset) {
        return (int) (words[offset + HEADER] >>> Integer.SIZE);
    }

    public static long getOrderId(long[] words, int offset) {
        return words[offset + ORDER_ID];
    }

    /** Returns the request's own ID; 0 for one that the gateway made itself. */
    public static long getClientOrderId(long[] words, int offset) {
        return words[offset + CLIENT_ORDER_ID];
    }

    public static long getQuantity(long[] words, int offset) {
        return words[offset + QUANTITY];
    }

    public static long getPrice(long[] words, int offset) {
        return words[offset + PRICE];
    }

    public static long getAttributes(long[] words, int offset) {
        return words[offset + ATTRIBUTES];
    }

    public static int getAccountId(long[] words, int offset) {
        return (int) (words[offset + ACCOUNT_AND_DAY] >>> Integer.SIZE);
    }

    public static int getTradingDay(long[] words, int offset) {
        return (int) words[offset + ACCOUNT_AND_DAY];
    }
}
