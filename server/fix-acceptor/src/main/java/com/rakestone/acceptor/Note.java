package com.rakestone.acceptor;

import com.rakestone.protocol.VenueDetails;
import java.util.Arrays;

/**
 * What the acceptor commits for a client's request, or before it sends a session message. An instance is reused. As an event,
 * it has its quantity, price, time and two IDs in fields of their own, and this text, in which a zero is empty:
 *
 * <pre>kind|nextInboundNumber|flags|side|orderType|timeInForce|account|symbol|scaleCode|stopPrice|orderId|termsHash|reasonCode|text</pre>
 *
 * The four fields of a {@link #COPY} precede its text, which is the trading day.
 */
final class Note {
    static final int MAX_ID_LENGTH = 64;
    static final char SEPARATOR = '|';

    /** The kind of another strategy's execution, for a drop copy. Its orderType is its ExecType, and its IDs are the venue's. */
    static final char COPY = 'X';

    /** The kind of a request that is refused for lack of memory, and not stored. Its orderType and quantity are its MsgType and MsgSeqNum. */
    static final char REFUSAL = 'Y';

    /** The native request, whose ID is one less than the note's, follows the note. */
    static final int SUBMITTED = 1;

    /** The request has PossDupFlag or PossResend, or a restore may have lost an earlier COPY of the execution. */
    static final int RESENT = 2;

    /** The Logon has ResetSeqNumFlag. */
    static final int RESET = 4;

    /** A restore may have lost an earlier use of the request's ClOrdID, so the request is not a first use. */
    static final int MAY_BE_LOST = 8;

    /** The COPY's order is of an earlier trading day. */
    static final int EARLIER_DAY = 16;

    /** The MsgType of the request, or of the session message to send. */
    char kind;

    long nextInboundNumber;
    int flags;

    // As in FIX, or 0.
    char side;
    char orderType;
    char timeInForce;

    int scaleCode;

    /** In a session message: HeartBtInt, BeginSeqNo or RefSeqNum. */
    long quantity;

    /** In a Logon, the journal generation. In a Reject, RefTagID. */
    long price;

    long stopPrice;

    /** The native ID of the order that a cancel or replace names. */
    long orderId;

    /** Its low 16 bits are a new order's venue ID. The others cover the instructions that have no field here. */
    long termsHash;

    /** The Reason of a request that is not submitted, or that of a Reject or BusinessMessageReject. */
    int reasonCode;

    /** Unix time. */
    long timeNs;

    // Of a COPY.
    int sourceStrategyId;
    long sourceSequence;
    long executionId;
    long executionTimeNs;

    /** ClOrdID. In a Reject, RefMsgType. */
    final StringBuilder clientId = new StringBuilder();

    /** OrigClOrdID. In a status request, OrdStatusReqID. In a BusinessMessageReject, the message's ClOrdID. */
    final StringBuilder originalId = new StringBuilder();

    final StringBuilder account = new StringBuilder();
    final StringBuilder symbol = new StringBuilder();

    /** Text or TestReqID. The encoding truncates it. */
    final StringBuilder text = new StringBuilder();

    private final StringBuilder fields = new StringBuilder();
    private int readIndex;

    Note reset(char newKind) {
        kind = newKind;
        nextInboundNumber = 0;
        flags = 0;
        side = 0;
        orderType = 0;
        timeInForce = 0;
        scaleCode = 0;
        quantity = 0;
        price = 0;
        stopPrice = 0;
        orderId = 0;
        termsHash = 0;
        reasonCode = 0;
        timeNs = 0;
        clientId.setLength(0);
        originalId.setLength(0);
        account.setLength(0);
        symbol.setLength(0);
        text.setLength(0);
        return this;
    }

    boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }

    int getVenueId() {
        return Short.toUnsignedInt((short) termsHash);
    }

    boolean hasSameTerms(Note other) {
        return kind == other.kind
                && side == other.side
                && orderType == other.orderType
                && timeInForce == other.timeInForce
                && quantity == other.quantity
                && price == other.price
                && stopPrice == other.stopPrice
                && termsHash == other.termsHash
                && originalId.compareTo(other.originalId) == 0
                && account.compareTo(other.account) == 0
                && symbol.compareTo(other.symbol) == 0;
    }

    /** Covers the values in the TradeReportID of a COPY. */
    long computeExecutionHash() {
        return Arrays.hashCode(new long[] {sourceStrategyId, orderId, executionId, orderType});
    }

    /** The account and the symbol must not contain {@link #SEPARATOR}. */
    void encodeTexts(VenueDetails target) {
        fields.setLength(0);
        putCode(kind);
        putNumber(nextInboundNumber);
        putNumber(flags);
        putCode(side);
        putCode(orderType);
        putCode(timeInForce);
        fields.append(account).append(SEPARATOR).append(symbol).append(SEPARATOR);
        putNumber(scaleCode);
        putNumber(stopPrice);
        putNumber(orderId);
        putNumber(termsHash);
        putNumber(reasonCode);
        if (kind == COPY) {
            putNumber(sourceStrategyId);
            putNumber(sourceSequence);
            putNumber(executionId);
            putNumber(executionTimeNs);
        }
        target.setValues(clientId, originalId, timeNs, fields.append(text)).replaceUnprintableCharacters();
    }

    /** Throws for no input, because a native client with the strategy's key can store any note. */
    Note decode(long newQuantity, long newPrice, VenueDetails texts) {
        quantity = newQuantity;
        price = newPrice;
        timeNs = texts.getTransactTimeNs();
        texts.copyStrings(clientId, originalId, fields);
        readIndex = 0;
        kind = readCode();
        nextInboundNumber = readNumber();
        flags = (int) readNumber();
        side = readCode();
        orderType = readCode();
        timeInForce = readCode();
        readText(account, findSeparator());
        readText(symbol, findSeparator());
        scaleCode = (int) readNumber();
        stopPrice = readNumber();
        orderId = readNumber();
        termsHash = readNumber();
        reasonCode = (int) readNumber();
        if (kind == COPY) {
            sourceStrategyId = (int) readNumber();
            sourceSequence = readNumber();
            executionId = readNumber();
            executionTimeNs = readNumber();
        }
        readText(text, fields.length());
        return this;
    }

    private void putCode(char code) {
        (code == 0 ? fields : fields.append(code)).append(SEPARATOR);
    }

    private void putNumber(long value) {
        (value == 0 ? fields : fields.append(value)).append(SEPARATOR);
    }

    private int findSeparator() {
        int index = readIndex;
        while (index < fields.length() && fields.charAt(index) != SEPARATOR) {
            index++;
        }
        return index;
    }

    private char readCode() {
        int endIndex = findSeparator();
        char code = endIndex > readIndex ? fields.charAt(readIndex) : 0;
        readIndex = endIndex + 1;
        return code;
    }

    private long readNumber() {
        int endIndex = findSeparator();
        boolean isNegative = endIndex > readIndex && fields.charAt(readIndex) == '-';
        long value = 0;
        for (int index = isNegative ? readIndex + 1 : readIndex; index < endIndex; index++) {
            value = 10 * value + fields.charAt(index) - '0';
        }
        readIndex = endIndex + 1;
        return isNegative ? -value : value;
    }

    private void readText(StringBuilder target, int endIndex) {
        target.setLength(0);
        for (int index = readIndex; index < endIndex; index++) {
            target.append(fields.charAt(index));
        }
        readIndex = endIndex + 1;
    }
}
