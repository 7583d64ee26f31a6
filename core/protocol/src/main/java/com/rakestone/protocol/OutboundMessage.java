package com.rakestone.protocol;

import org.jspecify.annotations.Nullable;

/** A message that the state machine has numbered for a sequenced session, in no wire encoding. Instances are reused. */
public final class OutboundMessage {
    /** FIX's OrderID of an order that the venue has not identified. */
    public static final String UNKNOWN_ORDER_ID = "NONE";

    private static final byte[] NO_BYTES = {};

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
    private boolean hasVenueOrderId;

    /** Is allocated for the first ID, because few sessions send any. */
    private byte[] venueOrderId = NO_BYTES;

    /** Is allocated for the first order that has any. */
    private @Nullable ExtraFields extraFields;

    private boolean hasExtraFields;

    /** Starts another message. The record of a request is written separately. */
    public void reset(Type type, long sequenceNumber, long argument, long originalSendingTimeNs, boolean isResent) {
        this.type = type;
        this.sequenceNumber = sequenceNumber;
        this.argument = argument;
        resendEndNumber = 0;
        resetCount = 0;
        hasVenueOrderId = false;
        hasExtraFields = false;
        this.originalSendingTimeNs = originalSendingTimeNs;
        this.isResent = isResent;
        nextSequenceNumber = type == Type.GAP_FILL ? Math.max(argument, sequenceNumber + 1) : sequenceNumber + 1;
        hasRequest =
                type == Type.NEW_ORDER || type == Type.CANCEL || type == Type.REPLACE || type == Type.STATUS_REQUEST;
    }

    public Type getType() {
        return type;
    }

    /** Returns the next message's MsgSeqNum, which is the NewSeqNo of a gap fill. */
    public long getNextSequenceNumber() {
        return nextSequenceNumber;
    }

    /** Returns the MsgSeqNum. */
    public long getSequenceNumber() {
        return sequenceNumber;
    }

    public boolean isResent() {
        return isResent;
    }

    public boolean isPossibleDuplicate() {
        return isResent || type == Type.GAP_FILL;
    }

    public long getOriginalSendingTimeNs() {
        return originalSendingTimeNs;
    }

    /** A venue rejects an OrigSendingTime after the SendingTime, and an earlier primary's clock may have been ahead. */
    public void clampOriginalSendingTime(long wallClockNs) {
        if (originalSendingTimeNs == 0 || originalSendingTimeNs > wallClockNs) {
            originalSendingTimeNs = wallClockNs;
        }
    }

    /** See {@link Type}. */
    public long getArgument() {
        return argument;
    }

    /** Returns the last number of a RESEND_REQUEST, or 0 for no end. Only the connection knows what it already has. */
    public long getResendEndNumber() {
        return resendEndNumber;
    }

    /** Returns the part of the ID of a gateway's own cancel that tells a day's numberings apart. */
    public long getResetCount() {
        return resetCount;
    }

    public void setResetCount(long count) {
        resetCount = count;
    }

    public void setResendEndNumber(long number) {
        resendEndNumber = number;
    }

    /** Returns the array for the venue's OrderID, which the caller pads with zeros. */
    public byte[] claimVenueOrderId() {
        if (venueOrderId.length == 0) {
            venueOrderId = new byte[InboundMessageCodec.MAX_ID_LENGTH];
        }
        hasVenueOrderId = true;
        return venueOrderId;
    }

    /** Appends the OrderID of the order that the message names, or {@link #UNKNOWN_ORDER_ID}. */
    public StringBuilder appendVenueOrderId(StringBuilder target) {
        if (!hasVenueOrderId) {
            return target.append(UNKNOWN_ORDER_ID);
        }
        for (int index = 0; index < venueOrderId.length && venueOrderId[index] != 0; index++) {
            target.append((char) Byte.toUnsignedInt(venueOrderId[index]));
        }
        return target;
    }

    /** Returns the extra fields of a new order or a replace, which the caller sets. */
    public ExtraFields claimExtraFields() {
        if (extraFields == null) {
            extraFields = new ExtraFields();
        }
        hasExtraFields = true;
        return extraFields;
    }

    public @Nullable ExtraFields findExtraFields() {
        return hasExtraFields ? extraFields : null;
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

    /** Skips the number instead of sending the request. The state machine then cancels the request's order. */
    public void convertToGapFill() {
        type = Type.GAP_FILL;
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
        /** The argument is the BeginSeqNo. */
        RESEND_REQUEST,
        NEW_ORDER,
        /** The argument is the client order ID of the order's previous version. */
        CANCEL,
        /** The argument is that of a {@link #CANCEL}. */
        REPLACE,
        /** An OrderStatusRequest. The argument is the client order ID of the order's version. */
        STATUS_REQUEST,
        /** A session Reject. The argument is the RefSeqNum. */
        REJECT,
        /** An OrderMassCancelRequest. The argument is the symbol ID plus 1, or 0 for all symbols. The record has only the trading day. */
        MASS_CANCEL;

        /** {@code kind} is that of a {@link RequestRecord} of an order. */
        public static Type ofRequestKind(int kind) {
            return kind == RequestRecord.NEW ? NEW_ORDER : kind == RequestRecord.CANCEL ? CANCEL : REPLACE;
        }
    }
}
