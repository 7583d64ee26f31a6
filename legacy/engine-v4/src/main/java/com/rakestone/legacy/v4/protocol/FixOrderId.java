package com.rakestone.legacy.v4.protocol;

import java.nio.charset.StandardCharsets;

/**
 * The ClOrdID of a FIX request: 6 base-36 digits for its trading day and strategy ID, then 13 for its client order ID.
 * The encoding is reversible, so a report names its request without a table. An instance holds the last parsed ID.
 */
public final class FixOrderId {
    public static final int LENGTH = 19;

    /** In the ID of a cancel that the gateway made itself, whose client order ID is only a unique number. */
    public static final int GATEWAY_STRATEGY_ID = 0;

    private static final int PREFIX_LENGTH = 6;
    private static final int RADIX = 36;
    private static final byte[] DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ".getBytes(StandardCharsets.US_ASCII);
    private static final long MAX_QUOTIENT = Long.divideUnsigned(-1L, RADIX);

    /** Years are encoded modulo {@link #YEAR_COUNT}, and parsed as the range that starts here. */
    private static final int FIRST_YEAR = 2000;

    private static final int YEAR_COUNT = 89;
    private static final int DAYS_PER_MONTH = 31;
    private static final int DAYS_PER_YEAR = 12 * DAYS_PER_MONTH;
    private static final int RESET_COUNT_LIMIT = 1 << 14;

    private int tradingDay;
    private int strategyId;
    private long clientOrderId;

    public static String format(int tradingDay, int strategyId, long clientOrderId) {
        byte[] bytes = new byte[LENGTH];
        encode(bytes, 0, tradingDay, strategyId, clientOrderId);
        return new String(bytes, StandardCharsets.US_ASCII);
    }

    /** A gateway's own cancel has its session ID above its MsgSeqNum, since several sessions may share an ID space. */
    public static long computeGatewayCancelId(int sessionId, long sequenceNumber) {
        return (long) sessionId << Integer.SIZE | sequenceNumber;
    }

    /** As {@link #computeGatewayCancelId(int, long)}, after {@code resetCount} restarts of the numbers within a day. */
    public static long computeGatewayCancelId(int sessionId, long sequenceNumber, long resetCount) {
        return resetCount % RESET_COUNT_LIMIT << (Integer.SIZE + Short.SIZE)
                | computeGatewayCancelId(sessionId, sequenceNumber);
    }

    /** Writes {@value #LENGTH} bytes. {@code tradingDay} has the form YYYYMMDD. */
    public static void encode(byte[] bytes, int offset, int tradingDay, int strategyId, long clientOrderId) {
        int dayIndex = Math.floorMod(tradingDay / 10_000 - FIRST_YEAR, YEAR_COUNT) * DAYS_PER_YEAR
                + (tradingDay / 100 % 100 - 1) * DAYS_PER_MONTH
                + (tradingDay % 100 - 1);
        putDigits(bytes, offset, PREFIX_LENGTH, (long) dayIndex << Short.SIZE | strategyId);
        long quotient = (clientOrderId >>> 1) / (RADIX / 2);
        putDigits(bytes, offset + PREFIX_LENGTH, LENGTH - PREFIX_LENGTH - 1, quotient);
        bytes[offset + LENGTH - 1] = DIGITS[(int) (clientOrderId - quotient * RADIX)];
    }

    /** A {@code tradingDay} of 0 stands for no ID. */
    public void setId(int tradingDay, int strategyId, long clientOrderId) {
        this.tradingDay = tradingDay;
        this.strategyId = strategyId;
        this.clientOrderId = clientOrderId;
    }

    public boolean isPresent() {
        return tradingDay != 0;
    }

    public boolean isStrategyId() {
        return isPresent() && strategyId != GATEWAY_STRATEGY_ID;
    }

    public boolean isGatewayCancelId() {
        return isPresent() && strategyId == GATEWAY_STRATEGY_ID;
    }

    public int getTradingDay() {
        return tradingDay;
    }

    public int getStrategyId() {
        return strategyId;
    }

    public long getClientOrderId() {
        return clientOrderId;
    }

    private static void putDigits(byte[] bytes, int offset, int digitCount, long value) {
        long remainder = value;
        for (int index = offset + digitCount - 1; index >= offset; index--) {
            long quotient = remainder / RADIX;
            bytes[index] = DIGITS[(int) (remainder - quotient * RADIX)];
            remainder = quotient;
        }
    }
}
