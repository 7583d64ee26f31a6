package com.rakestone.ouchvenue;

import java.nio.ByteBuffer;

/** The last decoded inbound message. A field that its type lacks keeps an earlier value. */
final class Request {
    static final byte ENTER = 'O';
    static final byte REPLACE = 'U';
    static final byte CANCEL = 'X';
    static final byte MODIFY = 'M';
    static final byte MASS_CANCEL = 'C';
    static final byte ACCOUNT_QUERY = 'Q';

    static final byte IOC = '3';

    final ClOrdId clOrdId = new ClOrdId();
    final Appendage options = new Appendage();
    byte type;

    /** The number that the request introduces, or 0 for a cancel, a modify or a query. */
    long userRefNum;

    /** The order that a replace, cancel or modify names. */
    long targetUserRefNum;

    /** The day that the connection has announced, or 0. */
    int tradingDay;

    byte side;
    long quantity;
    long symbol;
    long price;
    byte timeInForce;
    byte display;
    byte capacity;
    byte sweepEligibility;
    byte crossType;
    int firm;

    /** Decodes the remaining bytes of {@code message}, without moving its position. */
    void decode(ByteBuffer message) throws MalformedInputException {
        if (!message.hasRemaining()) {
            throw new MalformedInputException("an OUCH message is empty");
        }
        int start = message.position();
        type = message.get(start);
        userRefNum = 0;
        switch (type) {
            case ENTER -> decodeEnter(message, start);
            case REPLACE -> decodeReplace(message, start);
            case CANCEL -> {
                requireLength(message, 9, false);
                targetUserRefNum = getUnsignedInt(message, start + 1);
                quantity = getUnsignedInt(message, start + 5);
            }
            case MODIFY -> {
                requireLength(message, 10, false);
                targetUserRefNum = getUnsignedInt(message, start + 1);
                side = message.get(start + 5);
                quantity = getUnsignedInt(message, start + 6);
            }
            case MASS_CANCEL -> decodeMassCancel(message, start);
            case ACCOUNT_QUERY -> requireLength(message, 1, false);
            default -> throw new MalformedInputException("unknown OUCH message type " + Byte.toUnsignedInt(type));
        }
    }

    static long getUnsignedInt(ByteBuffer message, int offset) {
        return Integer.toUnsignedLong(message.getInt(offset));
    }

    private void decodeEnter(ByteBuffer message, int start) throws MalformedInputException {
        requireLength(message, 47, true);
        userRefNum = getUnsignedInt(message, start + 1);
        side = message.get(start + 5);
        quantity = getUnsignedInt(message, start + 6);
        symbol = message.getLong(start + 10);
        price = message.getLong(start + 18);
        timeInForce = message.get(start + 26);
        display = message.get(start + 27);
        capacity = message.get(start + 28);
        sweepEligibility = message.get(start + 29);
        crossType = message.get(start + 30);
        clOrdId.decode(message, start + 31, userRefNum);
        options.decode(message, start + 45, Appendage.ENTER_TAGS);
    }

    private void decodeReplace(ByteBuffer message, int start) throws MalformedInputException {
        requireLength(message, 40, true);
        targetUserRefNum = getUnsignedInt(message, start + 1);
        userRefNum = getUnsignedInt(message, start + 5);
        quantity = getUnsignedInt(message, start + 9);
        price = message.getLong(start + 13);
        timeInForce = message.get(start + 21);
        display = message.get(start + 22);
        sweepEligibility = message.get(start + 23);
        clOrdId.decode(message, start + 24, userRefNum);
        options.decode(message, start + 38, Appendage.REPLACE_TAGS);
    }

    private void decodeMassCancel(ByteBuffer message, int start) throws MalformedInputException {
        requireLength(message, 19, true);
        userRefNum = getUnsignedInt(message, start + 1);
        firm = message.getInt(start + 5);
        symbol = message.getLong(start + 9);
        options.decode(message, start + 17, Appendage.MASS_CANCEL_TAGS);
        if (options.hasInvalidOption()) {
            throw new MalformedInputException("a Mass Cancel has an option other than one Group ID");
        }
    }

    private void requireLength(ByteBuffer message, int fixedLength, boolean hasAppendage)
            throws MalformedInputException {
        if (message.remaining() < fixedLength || (message.remaining() > fixedLength && !hasAppendage)) {
            throw new MalformedInputException("OUCH message '" + (char) type + "' has " + message.remaining()
                    + " bytes; expected " + fixedLength);
        }
    }
}
