package com.rakestone.ouchvenue;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/** Inbound messages and packets, with the offsets of the specifications' tables. */
final class Requests {
    private static final String DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

    private Requests() {}

    static String formatClOrdId(long clientOrderId) {
        StringBuilder text = new StringBuilder("009");
        for (long rest = clientOrderId; text.length() < 14; rest /= 62) {
            text.insert(3, DIGITS.charAt((int) (rest % 62)));
        }
        return text.toString();
    }

    /** Returns a day order for 100 shares at 99.90, which nothing reaches. */
    static byte[] encodeRestingBuy(long userRefNum) {
        return encodeEnter(userRefNum, 'B', 100, -10, '0', "");
    }

    /** The symbol is ABC, and the client order ID is 100 + {@code userRefNum}. {@code tickCount} is relative to the reference price. */
    static byte[] encodeEnter(
            long userRefNum, char side, int quantity, int tickCount, char timeInForce, String optionsHex) {
        return allocateMessage('O', 45, optionsHex)
                .putInt(1, (int) userRefNum)
                .put(5, (byte) side)
                .putInt(6, quantity)
                .put(10, "ABC     ".getBytes(US_ASCII))
                .putLong(18, 1_000_000 + 100L * tickCount)
                .put(26, (timeInForce + "YANN").getBytes(US_ASCII))
                .put(31, formatClOrdId(100 + userRefNum).getBytes(US_ASCII))
                .array();
    }

    static byte[] encodeReplace(long origUserRefNum, long userRefNum, int quantity, int tickCount) {
        return encodeReplace(origUserRefNum, userRefNum, quantity, tickCount, '0', "");
    }

    static byte[] encodeReplace(
            long origUserRefNum, long userRefNum, int quantity, int tickCount, char timeInForce, String optionsHex) {
        return allocateMessage('U', 38, optionsHex)
                .putInt(1, (int) origUserRefNum)
                .putInt(5, (int) userRefNum)
                .putInt(9, quantity)
                .putLong(13, 1_000_000 + 100L * tickCount)
                .put(21, (timeInForce + "YN").getBytes(US_ASCII))
                .put(24, formatClOrdId(100 + userRefNum).getBytes(US_ASCII))
                .array();
    }

    static byte[] encodeCancel(long userRefNum, int quantity) {
        return ByteBuffer.allocate(9)
                .put(0, (byte) 'X')
                .putInt(1, (int) userRefNum)
                .putInt(5, quantity)
                .array();
    }

    static byte[] encodeModify(long userRefNum, char side, int quantity) {
        return ByteBuffer.allocate(10)
                .put(0, (byte) 'M')
                .putInt(1, (int) userRefNum)
                .put(5, (byte) side)
                .putInt(6, quantity)
                .array();
    }

    static byte[] encodeMassCancel(long userRefNum, String firm, String symbol, String optionsHex) {
        return allocateMessage('C', 17, optionsHex)
                .putInt(1, (int) userRefNum)
                .put(5, "%-4s%-8s".formatted(firm, symbol).getBytes(US_ASCII))
                .array();
    }

    static byte[] encodeQuery() {
        return new byte[] {'Q'};
    }

    static byte[] encodeLogin(String username, String password, String session, Object sequence) {
        return encodePacket(
                'L',
                "%-6s%-10s%10s%20s"
                        .formatted(username, password, session, sequence)
                        .getBytes(US_ASCII));
    }

    static byte[] encodePacket(char type, byte... payload) {
        return ByteBuffer.allocate(3 + payload.length)
                .putShort((short) (1 + payload.length))
                .put((byte) type)
                .put(payload)
                .array();
    }

    private static ByteBuffer allocateMessage(char type, int appendageLengthOffset, String optionsHex) {
        byte[] options = HexFormat.of().parseHex(optionsHex.replace(" ", ""));
        return ByteBuffer.allocate(appendageLengthOffset + 2 + options.length)
                .put(0, (byte) type)
                .putShort(appendageLengthOffset, (short) options.length)
                .put(appendageLengthOffset + 2, options);
    }
}
