package com.rakestone.legacy.v4.protocol;

/** A message that the state machine has numbered for a sequenced session, in no wire encoding. Instances are reused. */
public final class OutboundMessage {
    private final long[] words = RequestRecord.allocateRecords(1);

    private Type type = Type.GAP_FILL;
    private boolean hasRequest;
    private long sequenceNumber;
    private long argument;
    private long resendEndNumber;
    private long resetCount;
    private long nextSequenceNumber;
    private long originalSendingTimeNs;
    private boolean isResent;

    /** Starts another message. The record of a request is written separately. */
    public void reset(Type type, long sequenceNumber, long argument, long originalSendingTimeNs, boolean isResent) {
        this.type = type;
        this.sequenceNumber = sequenceNumber;
        this.argument = argument;
        resendEndNumber = 0;
        resetCount = 0;
        this.originalSendingTimeNs = originalSendingTimeNs;
        this.isResent = isResent;
        nextSequenceNumber = type == Type.GAP_FILL ? Math.max(argument, sequenceNumber + 1) : sequenceNumber + 1;
        hasRequest =
                type == Type.NEW_ORDER || type == Type.CANCEL || type == Type.REPLACE || type == Type.STATUS_REQUEST;
    }

    public Type getType() {
        return type;
    }

    public boolean isPossibleDuplicate() {
        return isResent || type == Type.GAP_FILL;
    }

    /** Returns whether {@link #getWords} has a {@link RequestRecord}. It still does after {@link #convertToGapFill}. */
    public boolean hasRequest() {
        return hasRequest;
    }

    public long[] getWords() {
        return words;
    }

    /** Returns the offset of the {@link RequestRecord} in {@link #getWords}. */
    public int getOffset() {
        return 0;
    }

    /** Snapshots store the ordinals. */
    public enum Type {
        /** Skips its own number, and any further ones below the argument. */
        GAP_FILL,
        /** The argument is 1 if the Logon has ResetSeqNumFlag. */
        LOGON,
        LOGOUT,
        /** The argument is the number of the venue's TestRequest that it answers, or 0. */
        HEARTBEAT,
        /** The argument is the TestReqID. */
        TEST_REQUEST,
        /** The argument is the BeginSeqNo. The range has no end. */
        RESEND_REQUEST,
        NEW_ORDER,
        /** The argument is the client order ID of the order's previous version. */
        CANCEL,
        /** The argument is that of a {@link #CANCEL}. */
        REPLACE,
        /** An OrderStatusRequest. The argument is the client order ID of the order's version. */
        STATUS_REQUEST
    }
}
