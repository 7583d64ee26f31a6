package com.rakestone.gateway.pipeline;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * A record from the event stage to a strategy stage: a header, then a frame of the strategy protocol.
 *
 * <pre>
 * bytes 0-5  logon token: the strategy ID in the low 16 bits, then the serial of a logon attempt (0 for an event)
 * bytes 6-7  logon number, in LogonAccepted only
 * </pre>
 */
public final class Notification {
    public static final int HEADER_LENGTH = Long.BYTES;

    /** The type of an empty frame that follows each part of a state image but the last. No strategy receives it. */
    public static final int IMAGE_PART_END = 110;

    /** The token of an empty frame that marks the position of a {@link RoleChange}. No strategy has ID 0. */
    public static final long ROLE_CHANGE_TOKEN = 0;

    private static final int LOGON_NUMBER_SHIFT = 48;

    private Notification() {}

    public static long createToken(int strategyId, int logonSerial) {
        return (Integer.toUnsignedLong(logonSerial) << Short.SIZE) | strategyId;
    }

    public static int getStrategyId(long token) {
        return (int) token & 0xFFFF;
    }

    /** Writes a header and returns the offset of the frame. */
    public static int putHeader(MutableDirectBuffer buffer, int offset, long token, int logonNumber) {
        buffer.putLong(offset, ((long) logonNumber << LOGON_NUMBER_SHIFT) | token);
        return offset + HEADER_LENGTH;
    }

    public static long getToken(DirectBuffer buffer, int offset) {
        return buffer.getLong(offset) & ((1L << LOGON_NUMBER_SHIFT) - 1);
    }

    public static int getLogonNumber(DirectBuffer buffer, int offset) {
        return (int) (buffer.getLong(offset) >>> LOGON_NUMBER_SHIFT);
    }
}
