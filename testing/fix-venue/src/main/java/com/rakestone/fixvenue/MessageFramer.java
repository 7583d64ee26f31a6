package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rakestone.protocol.LittleEndian;

/** Finds the messages in a received stream, and skips garbled bytes as QuickFIX/J's decoder does. */
final class MessageFramer {
    static final int MAX_MESSAGE_LENGTH = 32 * 1024;

    private static final Pattern HEADER_START = new Pattern("8=FIX.?.");
    private static final Pattern HEADER_END = new Pattern("X.?.?\u00019=");
    private static final int HEADER_LENGTH = "8=FIX.4.4|9=".length();
    private static final Pattern TRAILER = new Pattern("\u000110=???\u0001");
    private static final int TRAILER_LENGTH = Long.BYTES;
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
        while (offset + HEADER_LENGTH < limit) {
            if (!HEADER_START.matches(bytes, offset)
                    || !HEADER_END.matches(bytes, offset + HEADER_LENGTH - Long.BYTES)) {
                offset++;
                continue;
            }
            int position = offset + HEADER_LENGTH;
            int bodyLength = 0;
            while (position < limit && bytes[position] >= '0' && bytes[position] <= '9') {
                bodyLength = bodyLength * 10 + bytes[position++] - '0';
                if (position - offset + bodyLength + TRAILER_LENGTH > MAX_MESSAGE_LENGTH) {
                    handler.onOversizedMessage();
                    return limit;
                }
            }
            int endOffset = position + bodyLength + TRAILER_LENGTH;
            if (position < limit && (bodyLength == 0 || bytes[position] != FieldWriter.SEPARATOR)) {
                offset = position + 1;
            } else if (endOffset > limit) {
                break;
            } else if (TRAILER.matches(bytes, position + bodyLength)) {
                offset = handler.onMessage(bytes, offset, endOffset) ? endOffset : limit;
            } else {
                offset = handler.onGarbledMessage(bytes, offset, endOffset) ? position + bodyLength + 2 : limit;
            }
        }
        return offset;
    }

    /** Returns the offset after the BodyLength of the complete message at {@code startOffset}. */
    static int findBodyOffset(byte[] bytes, int startOffset) {
        int offset = startOffset + HEADER_LENGTH;
        while (bytes[offset] != FieldWriter.SEPARATOR) {
            offset++;
        }
        return offset + 1;
    }

    static boolean isLogon(byte[] bytes, int startOffset, int endOffset) {
        return new String(bytes, startOffset, endOffset - startOffset, ISO_8859_1).contains(LOGON_FIELD);
    }

    /** Eight bytes, of which a question mark matches any. */
    private record Pattern(long expectedBits, long mask) {
        Pattern(String text) {
            this(
                    packWord(text.replace('?', '\0')),
                    packWord(text.replaceAll("[^?]", "\u00ff").replace('?', '\0')));
        }

        boolean matches(byte[] bytes, int offset) {
            return (LittleEndian.getLong(bytes, offset) & mask) == expectedBits;
        }

        private static long packWord(String text) {
            return LittleEndian.getLong(text.getBytes(ISO_8859_1), 0);
        }
    }
}
