package com.rakestone.gateway.adapters.ouch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.OuchReport;
import java.util.Arrays;

/**
 * The ClOrdID of a request: 3 base-62 digits for its strategy ID, then 11 for its client order ID. A Broken Trade names its
 * order by it, long after the state machine has forgotten the UserRefNum.
 */
public final class ClientOrderIds {
    static final int LENGTH = 14;

    /** Its spaces are no digits, so no request has this ID. */
    static final byte[] VOID_ID = Wire.encodeAlpha("VOID", LENGTH);

    private static final int STRATEGY_LENGTH = 3;
    private static final int RADIX = 62;
    private static final int PAIR_RADIX = RADIX * RADIX;
    private static final long ZERO_DIGITS = 0x3030_3030_3030_3030L;
    private static final byte[] DIGITS =
            "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz".getBytes(US_ASCII);

    /** -1 for a byte that is no digit. */
    private static final byte[] VALUES = new byte[1 << Byte.SIZE];

    static {
        Arrays.fill(VALUES, (byte) -1);
        for (int value = 0; value < RADIX; value++) {
            VALUES[DIGITS[value]] = (byte) value;
        }
    }

    private ClientOrderIds() {}

    /** Returns the {@link FixOrderId} that an import takes for {@code text} on {@code tradingDay}, or {@code text} if it is no request's ID. */
    public static String toFixOrderId(String text, int tradingDay) {
        OuchReport report = new OuchReport();
        if (text.length() == LENGTH) {
            decodeId(text.getBytes(ISO_8859_1), 0, report);
        }
        return report.strategyId == 0 ? text : FixOrderId.format(tradingDay, report.strategyId, report.clientOrderId);
    }

    /** {@code clientOrderId} must not be negative. */
    static void encodeId(byte[] bytes, int offset, int strategyId, long clientOrderId) {
        Wire.putLong(bytes, offset, ZERO_DIGITS);
        Wire.putLong(bytes, offset + LENGTH - Long.BYTES, ZERO_DIGITS);
        bytes[offset] = DIGITS[strategyId / PAIR_RADIX];
        bytes[offset + 1] = DIGITS[strategyId / RADIX % RADIX];
        bytes[offset + 2] = DIGITS[strategyId % RADIX];
        int digitOffset = offset + LENGTH;
        for (long rest = clientOrderId; rest != 0; rest /= RADIX) {
            bytes[--digitOffset] = DIGITS[(int) (rest % RADIX)];
        }
    }

    /** Sets the report's strategy ID and client order ID. */
    static void decodeId(byte[] bytes, int offset, OuchReport report) {
        long strategyId = parseDigits(bytes, offset, STRATEGY_LENGTH);
        // Ten digits cannot overflow.
        long high = parseDigits(bytes, offset + STRATEGY_LENGTH, LENGTH - STRATEGY_LENGTH - 1);
        long low = VALUES[bytes[offset + LENGTH - 1] & 0xFF];
        long id = high * RADIX + low;
        if (strategyId > 0
                && strategyId <= Character.MAX_VALUE
                && (high | low) >= 0
                && high <= Long.MAX_VALUE / RADIX
                && id > 0) {
            report.strategyId = (int) strategyId;
            report.clientOrderId = id;
        } else {
            boolean isVoid = Arrays.equals(bytes, offset, offset + LENGTH, VOID_ID, 0, LENGTH);
            report.strategyId = 0;
            report.clientOrderId = isVoid ? OuchReport.VOID_ID : OuchReport.FOREIGN_ID;
        }
    }

    /** Returns -1 if a byte is no digit. */
    private static long parseDigits(byte[] bytes, int offset, int length) {
        long value = 0;
        int signs = 0;
        for (int index = 0; index < length; index++) {
            int digit = VALUES[bytes[offset + index] & 0xFF];
            signs |= digit;
            value = value * RADIX + digit;
        }
        return signs < 0 ? -1 : value;
    }
}
