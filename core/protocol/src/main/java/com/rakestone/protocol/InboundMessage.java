package com.rakestone.protocol;

import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.VenueOrderStatus;

/** A message from the venue of a sequenced session, in no wire encoding. One instance is reused. */
public final class InboundMessage {
    /** An account or a symbol that the message omits, or that the journal lacks. */
    public static final int UNKNOWN_ID = -1;

    /** A quantity, price or code of the order's state that the report omits, or that is not valid. */
    public static final int ABSENT = -1;

    private static final int MAX_DECIMAL_LENGTH = 18;
    private static final long FNV_OFFSET_BASIS = 0xCBF29CE484222325L;
    private static final long FNV_PRIME = 0x100000001B3L;

    /** Above every number of {@link #MAX_DECIMAL_LENGTH} digits. */
    private static final long HASHED_ID_FLAG = 1L << 62;

    public InboundType type = InboundType.IGNORED;

    /** The MsgSeqNum; 0 for {@link InboundType#GARBLED} input that shows none. */
    public long sequenceNumber;

    public boolean isPossibleDuplicate;

    /** The venue may have sent this report before, under another number. */
    public boolean isPossibleResend;

    /** The one value of a session message; see {@link InboundType}. */
    public long argument;

    /** The EndSeqNo of a {@link InboundType#RESEND_REQUEST}, or 0 for no end. */
    public long resendEndNumber;

    public int tradingDay;
    public int strategyId;

    /**
     * The ID of the answered replace, or else any ID of the order's chain. With {@link #hasOrderState}, it is that of
     * a gateway's cancel if the report has no ID of a strategy.
     */
    public long clientOrderId;

    public Reason reason = Reason.NONE;

    /** A result of {@link #toExecutionId}. */
    public long executionId;

    /** The execution that is busted or corrected. */
    public long referencedExecutionId;

    /** Of the execution, or of the restated order. 0 if the message omits it, as is {@link #price}. */
    public long quantity;

    public long price;
    /** The code of the {@link Scale} of every price and quantity. Only a report with an order state has another than the default. */
    public int scaleCode;

    public int accountId;
    public int symbolId;
    public Side side = Side.NULL_VAL;

    /** The venue's Unix time; 0 if the message has none. */
    public long transactTimeNs;

    /** If {@link #mayHaveInstructions}: whether {@link #instructions} has header tags of its order that the venue has echoed. */
    public boolean hasInstructions;

    public final byte[] instructions = new byte[OrderInstructions.LENGTH];

    public CharSequence venueOrderId = "";
    public CharSequence venueExecutionId = "";
    public CharSequence text = "";

    /** Whether the message is an execution with {@link #fillAttributes}. */
    public boolean hasFillAttributes;

    /** Encoded {@link FillAttributes}. */
    public final StringBuilder fillAttributes = new StringBuilder();

    /** The execution's account if {@link #accountId} is {@link #UNKNOWN_ID}; empty unless it is a valid name. */
    public CharSequence unknownAccount = "";

    /** As {@link #unknownAccount}, for {@link #symbolId}. It is the gateway's name of the venue's symbol. */
    public CharSequence unknownSymbol = "";

    /** Whether the message is a report with the following fields. Otherwise they are all absent. */
    public boolean hasOrderState;

    /** The ClOrdID. An ID that this gateway cannot have made counts as absent. */
    public final FixOrderId requestId = new FixOrderId();

    /** The OrigClOrdID. */
    public final FixOrderId originalId = new FixOrderId();

    public VenueOrderStatus orderStatus = VenueOrderStatus.ABSENT;
    public long orderQuantity = ABSENT;
    public long orderPrice = ABSENT;
    public long cumulativeQuantity = ABSENT;
    public long leavesQuantity = ABSENT;
    public long averagePrice = ABSENT;

    /** The CxlRejReason of a cancel reject, or the OrdRejReason of an execution report. */
    public int rejectCode = ABSENT;

    /** Returns the value of a positive decimal ID without leading zeros, and a 62-bit hash of any other. */
    public static long toExecutionId(CharSequence text) {
        boolean isDecimal = text.length() > 0 && text.length() <= MAX_DECIMAL_LENGTH && text.charAt(0) != '0';
        long value = 0;
        long hash = FNV_OFFSET_BASIS;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            isDecimal &= character >= '0' && character <= '9';
            value = 10 * value + character - '0';
            hash = (hash ^ character) * FNV_PRIME;
        }
        return isDecimal ? value : HASHED_ID_FLAG | (hash & (HASHED_ID_FLAG - 1));
    }

    /** Starts another message, and clears every other field. */
    public InboundMessage reset(InboundType type, long sequenceNumber, boolean isPossibleDuplicate) {
        resetNumbers(sequenceNumber, isPossibleDuplicate);
        setEnums(type, Reason.NONE, Side.NULL_VAL, VenueOrderStatus.ABSENT);
        setTexts("", "", "", "", "");
        return this;
    }

    /**
     * As {@link #reset}, with the texts that the message has. The caller must set {@link #type}, and {@link #orderStatus}
     * even if it is absent: resetting a reference and then setting it would cost two write barriers.
     */
    public void resetReport(
            long sequenceNumber,
            boolean isPossibleDuplicate,
            CharSequence venueOrderId,
            CharSequence venueExecutionId,
            CharSequence text) {
        resetNumbers(sequenceNumber, isPossibleDuplicate);
        setEnums(type, Reason.NONE, Side.NULL_VAL, orderStatus);
        setTexts(venueOrderId, venueExecutionId, text, "", "");
    }

    /** Skips the unchanged references, because G1's write barrier puts a memory fence after each store. */
    void setEnums(InboundType type, Reason reason, Side side, VenueOrderStatus orderStatus) {
        if (this.type != type) {
            this.type = type;
        }
        if (this.reason != reason) {
            this.reason = reason;
        }
        if (this.side != side) {
            this.side = side;
        }
        if (this.orderStatus != orderStatus) {
            this.orderStatus = orderStatus;
        }
    }

    /** Skips the unchanged references, as {@link #setEnums} does. */
    @SuppressWarnings("ReferenceEquality")
    void setTexts(
            CharSequence venueOrderId,
            CharSequence venueExecutionId,
            CharSequence text,
            CharSequence unknownAccount,
            CharSequence unknownSymbol) {
        if (this.venueOrderId != venueOrderId) {
            this.venueOrderId = venueOrderId;
        }
        if (this.venueExecutionId != venueExecutionId) {
            this.venueExecutionId = venueExecutionId;
        }
        if (this.text != text) {
            this.text = text;
        }
        if (this.unknownAccount != unknownAccount) {
            this.unknownAccount = unknownAccount;
        }
        if (this.unknownSymbol != unknownSymbol) {
            this.unknownSymbol = unknownSymbol;
        }
    }

    /** As {@link #reset}, but leaves the fields of {@link #setEnums} and {@link #setTexts}. */
    void resetNumbers(long sequenceNumber, boolean isPossibleDuplicate) {
        this.sequenceNumber = sequenceNumber;
        this.isPossibleDuplicate = isPossibleDuplicate;
        isPossibleResend = false;
        argument = 0;
        resendEndNumber = 0;
        tradingDay = 0;
        strategyId = 0;
        clientOrderId = 0;
        executionId = 0;
        referencedExecutionId = 0;
        quantity = 0;
        price = 0;
        scaleCode = Scale.DEFAULT_CODE;
        accountId = UNKNOWN_ID;
        symbolId = UNKNOWN_ID;
        transactTimeNs = 0;
        hasInstructions = false;
        hasFillAttributes = false;
        hasOrderState = false;
        requestId.setId(0, 0, 0);
        originalId.setId(0, 0, 0);
        orderQuantity = ABSENT;
        orderPrice = ABSENT;
        cumulativeQuantity = ABSENT;
        leavesQuantity = ABSENT;
        averagePrice = ABSENT;
        rejectCode = ABSENT;
    }

    public void copyDetails(VenueDetails target) {
        target.setValues(venueOrderId, venueExecutionId, transactTimeNs, text);
        if (hasFillAttributes) {
            target.addFillAttributes(fillAttributes);
        }
    }

    public FillAttributes getFillAttributes() {
        return hasFillAttributes ? FillAttributes.parse(fillAttributes) : FillAttributes.NONE;
    }

    /** Returns whether the message names an order. */
    public boolean isReport() {
        return (type.value() >= InboundType.PENDING.value() && type.value() <= InboundType.CORRECTED.value())
                || (type == InboundType.STATUS && hasOrderState);
    }

    /** Returns whether {@link #orderStatus} says that the order can still fill. */
    public boolean hasOpenStatus() {
        return isOpenStatus(orderStatus);
    }

    static boolean isOpenStatus(VenueOrderStatus status) {
        return switch (status) {
            case PENDING_NEW, WORKING, PENDING_CANCEL, PENDING_REPLACE -> true;
            default -> false;
        };
    }

    /** Rejected does not count, because some venues put it in every reject of a cancel. */
    public boolean hasFinishedStatus() {
        return switch (orderStatus) {
            case FILLED, CANCELED, EXPIRED -> true;
            default -> false;
        };
    }

    /** Returns whether both the status and the quantity say that the order can still fill. */
    public boolean hasWorkingQuantity() {
        return hasOpenStatus() && leavesQuantity > 0;
    }

    /** Returns whether the venue made this report before its order had fills of {@code filledQuantity}. */
    public boolean precedesFills(long filledQuantity) {
        return cumulativeQuantity != ABSENT && cumulativeQuantity < filledQuantity;
    }

    /** Returns whether a cancel reject says that the venue has no such open order, and its status does not deny that. */
    public boolean claimsOrderEnd() {
        return !hasOpenStatus() && (hasFinishedStatus() || reason == Reason.UNKNOWN_ORDER || reason == Reason.TOO_LATE);
    }

    /** As {@link #claimsOrderEnd}, but "too late" needs a status, because it also describes an order in an auction. */
    public boolean provesOrderEnd() {
        return claimsOrderEnd() && !(reason == Reason.TOO_LATE && orderStatus == VenueOrderStatus.REJECTED);
    }

    /** Such a report has the order's account, symbol and side, because a restore may have to cancel that order. */
    public boolean isResentAcceptance() {
        return (type == InboundType.ACCEPTED || type == InboundType.PENDING) && isPossibleDuplicate && hasOrderState;
    }

    /** Returns whether the message can show a working order that the state machine has no record of. */
    public boolean mayHaveInstructions() {
        return isResentAcceptance() || (hasOrderState && changesEarlierFill() && leavesQuantity > 0);
    }

    public boolean changesEarlierFill() {
        return type == InboundType.BUSTED || type == InboundType.CORRECTED;
    }

    public boolean isExecution() {
        return type == InboundType.FILLED || type == InboundType.BUSTED || type == InboundType.CORRECTED;
    }
}
