package com.rakestone.ouchvenue;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/** Reads SoupBinTCP packets and OUCH requests for the tools that watch or delay a connection. */
public final class OuchFrames {
    public static final int INCOMPLETE = -1;

    /** The length and the type of a packet. */
    public static final int HEADER_LENGTH = 3;

    /** The terms of an Enter Order or a Replace Order. {@code strategyId} is 0 for a ClOrdID of another format. */
    public record OrderRequest(long userRefNum, int strategyId, long clientOrderId, long quantity, long price) {}

    private OuchFrames() {}

    /** Returns the length of the packet at {@code offset}, with its header, or {@link #INCOMPLETE}. */
    public static int getPacketLength(DirectBuffer buffer, int offset, int limit) {
        if (limit - offset < HEADER_LENGTH) {
            return INCOMPLETE;
        }
        int length = Short.BYTES + buffer.getChar(offset, ByteOrder.BIG_ENDIAN);
        return limit - offset < length ? INCOMPLETE : length;
    }

    public static int getPacketType(DirectBuffer buffer, int offset) {
        return buffer.getByte(offset + Short.BYTES);
    }

    /** Formats the type, the numbers, the quantity and the ID of the OUCH message at {@code offset}, for a trace. */
    public static String formatMessage(DirectBuffer buffer, int offset, int length, boolean isReport) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        ByteBuffer message = ByteBuffer.wrap(bytes);
        char type = (char) bytes[0];
        return type
                + switch ((isReport ? "<" : ">") + type) {
                    case ">O" ->
                        " #%d quantity=%d %s".formatted(message.getInt(1), message.getInt(6), formatId(message, 31));
                    case ">U" ->
                        " #%d to #%d quantity=%d %s"
                                .formatted(
                                        message.getInt(1), message.getInt(5), message.getInt(9), formatId(message, 24));
                    case ">X" -> " #" + message.getInt(1);
                    case ">Q" -> "";
                    case "<S" -> " " + (char) bytes[9];
                    case "<A" ->
                        " #%d quantity=%d state=%c".formatted(message.getInt(9), message.getInt(14), bytes[47]);
                    case "<U" ->
                        " #%d to #%d open=%d state=%c"
                                .formatted(message.getInt(9), message.getInt(13), message.getInt(18), bytes[51]);
                    case "<C", "<D", "<E" -> " #%d quantity=%d".formatted(message.getInt(9), message.getInt(13));
                    default -> " #" + message.getInt(isReport ? 9 : 1);
                };
    }

    private static String formatId(ByteBuffer message, int offset) {
        ClOrdId id = new ClOrdId();
        id.decode(message, offset, 0);
        return "id=" + id.clientOrderId;
    }

    /** Decodes the Enter Order or Replace Order in the payload of a packet. */
    public static OrderRequest decodeOrder(DirectBuffer buffer, int offset, int length) throws MalformedInputException {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        Request request = new Request();
        request.decode(ByteBuffer.wrap(bytes));
        return new OrderRequest(
                request.userRefNum,
                request.clOrdId.strategyId,
                request.clOrdId.clientOrderId,
                request.quantity,
                request.price);
    }
}
