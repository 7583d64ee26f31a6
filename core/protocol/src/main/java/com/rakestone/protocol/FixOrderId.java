package com.rakestone.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Locale;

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
    private static final int PAIR_RADIX = RADIX * RADIX;
    private static final int QUAD_RADIX = PAIR_RADIX * PAIR_RADIX;
    private static final long WORD_RADIX = (long) QUAD_RADIX * QUAD_RADIX;

    /** The last eight digits of the client order ID are one word, and the five before them another. */
    private static final int LOW_WORD_INDEX = LENGTH - Long.BYTES;

    private static final int HIGH_LENGTH = LOW_WORD_INDEX - PREFIX_LENGTH;
    private static final long MAX_HIGH_WORD = Long.divideUnsigned(-1L, WORD_RADIX);

    /** The two characters of each number below {@link #PAIR_RADIX}. */
    private static final char[] DIGIT_PAIRS = computeDigitPairs();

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

    /** Returns the session ID in a result of {@link #computeGatewayCancelId}. */
    public static int getSessionId(long gatewayCancelId) {
        return (char) (gatewayCancelId >>> Integer.SIZE);
    }

    /** Returns the MsgSeqNum in a result of {@link #computeGatewayCancelId}. */
    public static long getSequenceNumber(long gatewayCancelId) {
        return Integer.toUnsignedLong((int) gatewayCancelId);
    }

    /** Writes {@value #LENGTH} bytes. {@code tradingDay} has the form YYYYMMDD. */
    public static void encode(byte[] bytes, int offset, int tradingDay, int strategyId, long clientOrderId) {
        long prefix = computePrefix(tradingDay, strategyId);
        int high = (int) ((clientOrderId >>> 1) / (WORD_RADIX / 2));
        long low = clientOrderId - high * WORD_RADIX;
        // Each store overwrites the unused end of the previous one.
        LittleEndian.putLong(bytes, offset, formatWord(prefix) >>> (Byte.SIZE * (Long.BYTES - PREFIX_LENGTH)));
        LittleEndian.putLong(
                bytes, offset + PREFIX_LENGTH, formatWord(high) >>> (Byte.SIZE * (Long.BYTES - HIGH_LENGTH)));
        LittleEndian.putLong(bytes, offset + LOW_WORD_INDEX, formatWord(low));
    }

    static long computePrefix(int tradingDay, int strategyId) {
        int dayIndex = Math.floorMod(tradingDay / 10_000 - FIRST_YEAR, YEAR_COUNT) * DAYS_PER_YEAR
                + (tradingDay / 100 % 100 - 1) * DAYS_PER_MONTH
                + (tradingDay % 100 - 1);
        return (long) dayIndex << Short.SIZE | strategyId;
    }

    /** Returns false, and keeps the previous ID, unless {@code text} is an ID that {@link #encode} can write. */
    public boolean tryParse(CharSequence text) {
        if (text.length() != LENGTH) {
            return false;
        }
        long prefix = parseWord(getWord(text, 0), PREFIX_LENGTH);
        long high = parseWord(getWord(text, PREFIX_LENGTH), HIGH_LENGTH);
        long low = parseWord(getWord(text, LOW_WORD_INDEX), Long.BYTES);
        long id = high * WORD_RADIX + low;
        if ((prefix | high | low) < 0 || high > MAX_HIGH_WORD || (high == MAX_HIGH_WORD && id >= 0)) {
            return false;
        }
        return trySetId(prefix, id);
    }

    /** Returns false, and keeps the previous ID, unless {@link #computePrefix} can return {@code prefix}. */
    boolean trySetId(long prefix, long id) {
        int dayIndex = (int) (prefix >> Short.SIZE);
        if (dayIndex >= YEAR_COUNT * DAYS_PER_YEAR) {
            return false;
        }
        tradingDay = (FIRST_YEAR + dayIndex / DAYS_PER_YEAR) * 10_000
                + (dayIndex % DAYS_PER_YEAR / DAYS_PER_MONTH + 1) * 100
                + (dayIndex % DAYS_PER_MONTH + 1);
        strategyId = (char) prefix;
        clientOrderId = id;
        return true;
    }

    /** A {@code tradingDay} of 0 stands for no ID. */
    public void setId(int tradingDay, int strategyId, long clientOrderId) {
        this.tradingDay = tradingDay;
        this.strategyId = strategyId;
        this.clientOrderId = clientOrderId;
    }

    public void setId(FixOrderId id) {
        setId(id.tradingDay, id.strategyId, id.clientOrderId);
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

    private static char[] computeDigitPairs() {
        char[] pairs = new char[PAIR_RADIX];
        for (int value = 0; value < PAIR_RADIX; value++) {
            String text = Integer.toString(PAIR_RADIX + value, RADIX).toUpperCase(Locale.ROOT);
            pairs[value] = (char) AsciiWords.packText(text, 1);
        }
        return pairs;
    }

    /** Returns the eight digits of a {@code value} below {@link #WORD_RADIX}. */
    private static long formatWord(long value) {
        return formatQuad((int) (value / QUAD_RADIX)) | formatQuad((int) (value % QUAD_RADIX)) << Integer.SIZE;
    }

    private static long formatQuad(int value) {
        return DIGIT_PAIRS[value / PAIR_RADIX] | (long) DIGIT_PAIRS[value % PAIR_RADIX] << Short.SIZE;
    }

    private static long getWord(CharSequence text, int index) {
        return text instanceof TextView view ? view.getWord(index) : AsciiWords.packText(text, index);
    }

    /** Returns the value of the first {@code length} characters, or -1 if one of them is not a digit. */
    private static long parseWord(long word, int length) {
        long letterBits = AsciiWords.findBytesInRange(word, 'A', 'Z');
        long invalidBits = (letterBits | AsciiWords.findBytesInRange(word, '0', '9')) ^ AsciiWords.HIGH_BITS;
        int shift = Byte.SIZE * (Long.BYTES - length);
        long digits = (word - AsciiWords.ZERO_DIGITS - ('A' - '9' - 1) * (letterBits >>> 7)) << shift;
        long pairs = (digits & AsciiWords.EVEN_BYTES) * RADIX + ((digits >>> Byte.SIZE) & AsciiWords.EVEN_BYTES);
        long quads = (pairs & AsciiWords.EVEN_SHORTS) * PAIR_RADIX + ((pairs >>> Short.SIZE) & AsciiWords.EVEN_SHORTS);
        return invalidBits << shift != 0 ? -1 : (long) (int) quads * QUAD_RADIX + (quads >>> Integer.SIZE);
    }
}
