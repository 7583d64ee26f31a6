package com.rakestone.acceptor;

import com.rakestone.fix.Framing;
import com.rakestone.fix.GarbledMessageException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Splits a connection's input into messages, and skips garbled ones as the specification requires. */
final class MessageReader {
    private static final byte[] MESSAGE_START = "8=FIX".getBytes(StandardCharsets.US_ASCII);

    /** Each can cost a checksum of the whole input. */
    private static final int MAX_GARBLED_COUNT = 100;

    private final InboundMessage message;
    private final Framing framing;
    private final byte[] beginField;
    private int garbledCount;

    MessageReader(InboundMessage message, String beginString) {
        this.message = message;
        framing = new Framing(beginString);
        beginField = ("8=" + beginString + (char) Framing.SEPARATOR).getBytes(StandardCharsets.US_ASCII);
    }

    /**
     * Consumes and parses the next message of the heap buffer {@code input}. Returns false if none is complete.
     *
     * @throws GarbledMessageException if the session must end
     */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer spans its whole array.
    boolean tryReadMessage(ByteBuffer input) throws GarbledMessageException {
        byte[] bytes = input.array();
        while (input.remaining() >= beginField.length) {
            if (!startsWith(input, beginField) && startsWith(input, MESSAGE_START)) {
                throw new GarbledMessageException("BeginString differs from that of the Logon");
            }
            int bodyLength = 0;
            try {
                bodyLength = framing.findBodyLength(bytes, input.position(), input.limit());
                if (bodyLength == Framing.INCOMPLETE) {
                    return false;
                } else if (bodyLength <= Framing.MAX_BODY_LENGTH) {
                    message.parseBody(bytes, framing.getBodyOffset(), framing.getBodyOffset() + bodyLength);
                    input.position(framing.getEndOffset(bodyLength));
                    return true;
                }
            } catch (GarbledMessageException garbled) {
                if (++garbledCount > MAX_GARBLED_COUNT) {
                    throw new GarbledMessageException(
                            "over " + MAX_GARBLED_COUNT + " garbled messages: " + garbled.getMessage());
                }
                skipToMessageStart(input);
                continue;
            }
            throw new GarbledMessageException("BodyLength " + bodyLength + " exceeds " + Framing.MAX_BODY_LENGTH);
        }
        return false;
    }

    /** A text may contain "8=FIX" too, so only this session's whole field starts a message. */
    private void skipToMessageStart(ByteBuffer input) {
        do {
            input.position(input.position() + 1);
        } while (input.remaining() >= beginField.length && !startsWith(input, beginField));
    }

    @SuppressWarnings("ByteBufferBackingArray")
    private static boolean startsWith(ByteBuffer input, byte[] prefix) {
        return Arrays.equals(
                input.array(), input.position(), input.position() + prefix.length, prefix, 0, prefix.length);
    }
}
