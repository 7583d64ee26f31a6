package com.rakestone.acceptor;

import com.rakestone.protocol.VarintReader;
import com.rakestone.protocol.Varints;
import com.rakestone.protocol.VenueDetails;

/** An outbound message: the values that its notes lack. An instance is reused. */
final class Message {
    private static final int NUMBER_COUNT = 20;

    /** MsgType. */
    char type;

    char executionType;
    char orderStatus;
    int reasonCode;
    boolean isPossibleResend;

    /** The note that has ClOrdID, or the fields of a session message. */
    int requestNote;

    /** The note whose ClOrdID is OrigClOrdID. If none, that is the request's own. */
    int originalNote;

    /** The note of the new order. */
    int orderNote;

    /** Unix time, or 0 before the day's first note. */
    long timeNs;

    /** 0 for none. */
    long orderId;

    /** The current trading day minus the order's, both as YYYYMMDD. An unknown day counts as 0. */
    int dayDifference;

    long quantity;
    long price;
    long netQuantity;
    long openQuantity;
    double averagePrice;
    long lastQuantity;
    long lastPrice;
    long executionId;

    /** The number of earlier executions whose ExecID or TradeReportID is otherwise the same. */
    long executionIndex;

    private final byte[] detailBytes = new byte[VenueDetails.MAX_LENGTH];

    /** The venue's IDs and Text. */
    final VenueDetails details = new VenueDetails(detailBytes);

    final byte[] bytes = new byte[NUMBER_COUNT * Varints.MAX_LENGTH + VenueDetails.MAX_LENGTH];

    private final VarintReader reader = new VarintReader(bytes);
    private final VenueDetails storedDetails = new VenueDetails(bytes);
    private int length;

    Message reset(char newType, int newRequestNote) {
        type = newType;
        requestNote = newRequestNote;
        executionType = 0;
        orderStatus = 0;
        reasonCode = 0;
        isPossibleResend = false;
        originalNote = Arena.NONE;
        orderNote = Arena.NONE;
        timeNs = 0;
        orderId = 0;
        dayDifference = 0;
        quantity = 0;
        price = 0;
        netQuantity = 0;
        openQuantity = 0;
        averagePrice = 0;
        lastQuantity = 0;
        lastPrice = 0;
        executionId = 0;
        executionIndex = 0;
        details.setValues("", "", 0, "");
        return this;
    }

    /** Returns whether a resend repeats it. A SequenceReset stands for any other. */
    boolean isResent() {
        return switch (type) {
            case Fix.HEARTBEAT, Fix.TEST_REQUEST, Fix.RESEND_REQUEST, Fix.LOGON, Fix.LOGOUT -> false;
            default -> true;
        };
    }

    /** Writes {@link #bytes}, and returns their length. */
    int encode() {
        length = 0;
        putNumber(type);
        putNumber(executionType);
        putNumber(orderStatus);
        putNumber(reasonCode);
        putNumber(isPossibleResend ? 1 : 0);
        putNumber(requestNote);
        putNumber(originalNote);
        putNumber(orderNote);
        putNumber(timeNs);
        putNumber(orderId);
        putNumber(dayDifference);
        putNumber(quantity);
        putNumber(price);
        putNumber(netQuantity);
        putNumber(openQuantity);
        putNumber(Double.doubleToRawLongBits(averagePrice));
        putNumber(lastQuantity);
        putNumber(lastPrice);
        putNumber(executionId);
        putNumber(executionIndex);
        return length + details.copyTo(bytes, length);
    }

    /** Reads {@link #bytes}. */
    Message decode() {
        reader.setOffset(0);
        type = (char) reader.readSigned();
        executionType = (char) reader.readSigned();
        orderStatus = (char) reader.readSigned();
        reasonCode = (int) reader.readSigned();
        isPossibleResend = reader.readSigned() != 0;
        requestNote = (int) reader.readSigned();
        originalNote = (int) reader.readSigned();
        orderNote = (int) reader.readSigned();
        timeNs = reader.readSigned();
        orderId = reader.readSigned();
        dayDifference = (int) reader.readSigned();
        quantity = reader.readSigned();
        price = reader.readSigned();
        netQuantity = reader.readSigned();
        openQuantity = reader.readSigned();
        averagePrice = Double.longBitsToDouble(reader.readSigned());
        lastQuantity = reader.readSigned();
        lastPrice = reader.readSigned();
        executionId = reader.readSigned();
        executionIndex = reader.readSigned();
        setDetails(storedDetails.setOffset(reader.getOffset()));
        return this;
    }

    void setDetails(VenueDetails source) {
        source.copyTo(detailBytes, 0);
    }

    private void putNumber(long value) {
        length = Varints.putSigned(bytes, length, value);
    }
}
