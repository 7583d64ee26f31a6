package com.rakestone.fixvenue;

import org.agrona.DirectBuffer;

/** Splits a stream of well-formed FIX 4.2 or 4.4 messages, for tools that observe or delay them. */
public final class FixFrames {
    public static final int INCOMPLETE = -1;

    private static final int BODY_LENGTH_OFFSET = "8=FIX.4.4|9=".length();
    private static final int TRANSPORT_LETTER_OFFSET = "8=FIX".length();
    private static final int TRAILER_LENGTH = "10=000|".length();
    private static final byte SEPARATOR = 1;

    private FixFrames() {}

    /** Returns the length of the message at {@code offset}, or {@link #INCOMPLETE} if it ends after {@code limit}. */
    public static int getMessageLength(DirectBuffer buffer, int offset, int limit) {
        int bodyOffset = findBodyOffset(buffer, offset, limit);
        if (bodyOffset > limit) {
            return INCOMPLETE;
        }
        int digitOffset = findDigitOffset(buffer, offset, limit);
        int endOffset =
                bodyOffset + buffer.parseNaturalIntAscii(digitOffset, bodyOffset - 1 - digitOffset) + TRAILER_LENGTH;
        return endOffset <= limit ? endOffset - offset : INCOMPLETE;
    }

    /** Returns whether the complete message at {@code offset} is a new order, a cancel or a replace. */
    public static boolean isRequest(DirectBuffer buffer, int offset) {
        int type = getType(buffer, offset);
        return type == 'D' || type == 'F' || type == 'G';
    }

    /** Returns whether the complete message at {@code offset} is an ExecutionReport or an OrderCancelReject. */
    static boolean isReport(DirectBuffer buffer, int offset) {
        int type = getType(buffer, offset);
        return type == '8' || type == '9';
    }

    /** Returns the first character of the MsgType of the complete message at {@code offset}. */
    public static int getType(DirectBuffer buffer, int offset) {
        return buffer.getByte(findBodyOffset(buffer, offset, buffer.capacity()) + "35=".length());
    }

    /** The BeginString FIXT.1.1 has one more character than the others. */
    private static int findDigitOffset(DirectBuffer buffer, int offset, int limit) {
        int letterOffset = offset + TRANSPORT_LETTER_OFFSET;
        return offset + BODY_LENGTH_OFFSET + (letterOffset < limit && buffer.getByte(letterOffset) == 'T' ? 1 : 0);
    }

    private static int findBodyOffset(DirectBuffer buffer, int offset, int limit) {
        int index = findDigitOffset(buffer, offset, limit);
        while (index < limit && buffer.getByte(index) != SEPARATOR) {
            index++;
        }
        return index + 1;
    }
}
