package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/** Finds the messages in a received stream, and skips garbled bytes as QuickFIX/J's decoder does. */
final class MessageFramer {
    static final int MAX_MESSAGE_LENGTH = 32 * 1024;

    /** A question mark matches any byte. */
    private static final byte[] HEADER_PATTERN = "8=FIX.?.?\u00019=".getBytes(ISO_8859_1);

    private static final byte[] TRAILER_PATTERN = "\u000110=???\u0001".getBytes(ISO_8859_1);
    private static final String LOGON_FIELD = "\u000135=A\u0001";

    /** Receives what the framer finds. Each method returns false to discard the rest of the stream. */
    interface Handler {
        boolean onMessage(byte[] bytes, int startOffset, int endOffset);

        /** The BodyLength of these bytes does not end at a CheckSum. */
        boolean onGarbledMessage(byte[] bytes, int startOffset, int endOffset);

        /** BodyLength exceeds {@link #MAX_MESSAGE_LENGTH}. */
        void onOversizedMessage();
    }

    private MessageFramer() {}

    /** Returns the offset of the incomplete message that remains before {@code limit}, or {@code limit}. */
    static int splitMessages(byte[] bytes, int limit, Handler handler) {
        int offset = 0;
        while (offset + HEADER_PATTERN.length < limit) {
            if (!matchesPattern(bytes, offset, HEADER_PATTERN)) {
                offset++;
                continue;
            }
            int position = offset + HEADER_PATTERN.length;
            int bodyLength = 0;
            while (position < limit && bytes[position] >= '0' && bytes[position] <= '9') {
                bodyLength = bodyLength * 10 + bytes[position++] - '0';
                if (position - offset + bodyLength + TRAILER_PATTERN.length > MAX_MESSAGE_LENGTH) {
                    handler.onOversizedMessage();
                    return limit;
                }
            }
            int endOffset = position + bodyLength + TRAILER_PATTERN.length;
            if (position < limit && (bodyLength == 0 || bytes[position] != FieldWriter.SEPARATOR)) {
                offset = position + 1;
            } else if (endOffset > limit) {
                break;
            } else if (matchesPattern(bytes, position + bodyLength, TRAILER_PATTERN)) {
                offset = handler.onMessage(bytes, offset, endOffset) ? endOffset : limit;
            } else {
                offset = handler.onGarbledMessage(bytes, offset, endOffset) ? position + bodyLength + 2 : limit;
            }
        }
        return offset;
    }

    /** Returns the offset after the BodyLength of the complete message at {@code startOffset}. */
    static int findBodyOffset(byte[] bytes, int startOffset) {
        int offset = startOffset + HEADER_PATTERN.length;
        while (bytes[offset] != FieldWriter.SEPARATOR) {
            offset++;
        }
        return offset + 1;
    }

    static boolean isLogon(byte[] bytes, int startOffset, int endOffset) {
        return new String(bytes, startOffset, endOffset - startOffset, ISO_8859_1).contains(LOGON_FIELD);
    }

    private static boolean matchesPattern(byte[] bytes, int offset, byte[] pattern) {
        for (int index = 0; index < pattern.length; index++) {
            if (pattern[index] != bytes[offset + index] && pattern[index] != '?') {
                return false;
            }
        }
        return true;
    }
}
