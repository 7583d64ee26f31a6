package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.fix42.FIX42MsgTypes;
import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.fix.Decimals;
import com.rakestone.fix.InvalidFieldException;
import com.rakestone.fix.ReceivedFields;
import com.rakestone.fix.TimestampParser;
import com.rakestone.protocol.FillAttributes;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.ShortOrderIds;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.Set;

/** Decodes the messages that name an order, in the codes of FIX 4.2, 4.4 and 5.0. Each method returns the type. */
final class ReportDecoder {
    // ExecType. FIX 4.2 has PARTIAL_FILL and FILL, and states a bust or a correction in ExecTransType.
    private static final char NEW = '0';
    private static final char PARTIAL_FILL = '1';
    private static final char FILL = '2';
    private static final char DONE_FOR_DAY = '3';
    private static final char CANCELED = '4';
    private static final char REPLACED = '5';
    private static final char PENDING_CANCEL = '6';
    private static final char STOPPED = '7';
    private static final char REJECTED = '8';
    private static final char SUSPENDED = '9';
    private static final char PENDING_NEW = 'A';
    private static final char CALCULATED = 'B';
    private static final char EXPIRED = 'C';
    private static final char RESTATED = 'D';
    private static final char PENDING_REPLACE = 'E';
    private static final char TRADE = 'F';
    private static final char TRADE_CORRECT = 'G';
    private static final char TRADE_CANCEL = 'H';
    private static final char ORDER_STATUS = 'I';
    private static final char TRIGGERED = 'L';

    /** In MultiLegReportingType. */
    private static final char INDIVIDUAL_LEG = '2';

    /** In MassCancelResponse. */
    private static final char MASS_CANCEL_REJECTED = '0';

    private static final String TRADE_CAPTURE_REPORT = "AE";

    // OrdRejReason
    private static final int DUPLICATE_ORDER = 6;
    private static final int PRICE_EXCEEDS_BAND = 16;

    // CxlRejReason
    private static final int TOO_LATE_TO_CANCEL = 0;
    private static final int UNKNOWN_ORDER = 1;
    private static final int REPLACE_PRICE_EXCEEDS_BAND = 8;

    /** In ExecRestatementReason. */
    private static final int CANCEL_ON_CONNECTION_LOSS = 12;

    private final ReceivedFields fields;
    private final InboundMessage message;
    private final VenueNames names;
    private final PassThroughTags passThroughTags;
    private final boolean hasConstantAccount;
    private final boolean hasShortIds;
    private final String[] postOnlyTexts;

    /** In the order of the {@link FillAttributes}. */
    private final int[] fillAttributeTags;

    private final Set<String> configuredAccounts;

    /** ClOrdID or BusinessRejectRefID. It is absent unless this gateway can have made it, as is the next. */
    private final FixOrderId requestId = new FixOrderId();

    private final FixOrderId originalId = new FixOrderId();
    private final TimestampParser timestampParser = new TimestampParser();
    private final ReportAmounts amounts;

    ReportDecoder(ReceivedFields fields, InboundMessage message, SessionProfile profile) {
        FixVenueSettings settings = profile.venue();
        configuredAccounts = profile.accounts();
        this.fields = fields;
        this.message = message;
        amounts = new ReportAmounts(fields, message);
        names = new VenueNames(settings);
        passThroughTags = new PassThroughTags(settings);
        fillAttributeTags = new int[] {
            settings.liquidityTag(),
            FIX42Tags.LastMkt,
            FIX42Tags.Commission,
            FIX42Tags.CommType,
            DecodedTags.COMM_CURRENCY
        };
        hasConstantAccount = !settings.sendsAccounts();
        hasShortIds = settings.shortClientOrderIds();
        postOnlyTexts = settings.postOnlyRejectTexts().toArray(String[]::new);
    }

    /** Precedes {@link #decodeExecutionReport} and {@link #decodeCancelReject}. */
    void startReport(long sequenceNumber, boolean isPossibleDuplicate) {
        message.resetReport(
                sequenceNumber,
                isPossibleDuplicate,
                fields.getText(FIX42Tags.OrderID),
                fields.getText(FIX42Tags.ExecID),
                fields.getText(FIX42Tags.Text));
        message.transactTimeNs = timestampParser.parseTimeNs(fields.getText(FIX42Tags.TransactTime));
    }

    InboundType decodeExecutionReport(ReferenceSnapshot referenceData) throws InvalidFieldException {
        decodeOrderState(FIX42Tags.OrdRejReason);
        return switch (getExecutionType()) {
            case NEW -> decodeAcceptance(InboundType.ACCEPTED, referenceData);
            case PENDING_NEW -> decodeAcceptance(InboundType.PENDING, referenceData);
            case REPLACED -> decodeId(InboundType.REPLACED, FIX42Tags.ClOrdID);
            case REJECTED -> decodeReject();
            case CANCELED -> decodeCancel(findCancelReason());
            case EXPIRED, DONE_FOR_DAY -> decodeCancel(isImmediateOrder() ? Reason.IOC_EXPIRED : Reason.DAY_EXPIRED);
            case RESTATED -> decodeRestatement();
            case PARTIAL_FILL, FILL, TRADE -> decodeExecution(InboundType.FILLED, FIX42Tags.ExecRefID, referenceData);
            case TRADE_CANCEL -> decodeExecution(InboundType.BUSTED, FIX42Tags.ExecRefID, referenceData);
            case TRADE_CORRECT -> decodeExecution(InboundType.CORRECTED, FIX42Tags.ExecRefID, referenceData);
            case PENDING_CANCEL, PENDING_REPLACE, ORDER_STATUS, STOPPED, SUSPENDED, CALCULATED, TRIGGERED ->
                decodeStatus();
            default -> throw fields.createError(FIX42Tags.ExecType, "an ExecType that the gateway can book");
        };
    }

    InboundType decodeCancelReject(ReferenceSnapshot referenceData) throws InvalidFieldException {
        decodeOrderState(FIX42Tags.CxlRejReason);
        long reasonCode = fields.findCount(FIX42Tags.CxlRejReason);
        if (reasonCode == UNKNOWN_ORDER) {
            message.reason = Reason.UNKNOWN_ORDER;
        } else if (reasonCode == TOO_LATE_TO_CANCEL) {
            message.reason = Reason.TOO_LATE;
        } else {
            message.reason = reasonCode == REPLACE_PRICE_EXCEEDS_BAND ? Reason.VENUE_PRICE_BAND : findTextReason();
        }
        return switch (fields.getCode(FIX42Tags.CxlRejResponseTo)) {
            case '1' -> decodeId(InboundType.CANCEL_REJECTED, FIX42Tags.OrigClOrdID);
            case '2' -> decodeId(InboundType.REPLACE_REJECTED, FIX42Tags.ClOrdID);
            default -> throw fields.createError(FIX42Tags.CxlRejResponseTo, "1 or 2");
        };
    }

    /** For a BusinessMessageReject without RefSeqNum. A request that it does not identify is left to the report timeout. */
    InboundType decodeBusinessReject() throws InvalidFieldException {
        parseId(requestId, FIX42Tags.BusinessRejectRefID);
        if (!requestId.isStrategyId()) {
            return InboundType.IGNORED;
        }
        message.reason = Reason.VENUE_REJECTED;
        return switch (fields.getCode(FIX42Tags.RefMsgType)) {
            case FIX42MsgTypes.OrderSingle -> decodeId(InboundType.REJECTED, FIX42Tags.BusinessRejectRefID);
            case FIX42MsgTypes.OrderCancelReplaceRequest ->
                decodeId(InboundType.REPLACE_REJECTED, FIX42Tags.BusinessRejectRefID);
            default -> InboundType.IGNORED;
        };
    }

    /** Only a refusal matters, because each canceled order has a report of its own. */
    InboundType decodeMassCancelReport() {
        parseId(requestId, FIX42Tags.ClOrdID);
        if (fields.getCode(DecodedTags.MASS_CANCEL_RESPONSE) != MASS_CANCEL_REJECTED
                || !requestId.isGatewayCancelId()) {
            return InboundType.IGNORED;
        }
        message.argument = FixOrderId.getSequenceNumber(requestId.getClientOrderId());
        return InboundType.MESSAGE_REJECT;
    }

    /** Of the other types, only a TradeCaptureReport that cancels or changes a trade can affect a position. */
    InboundType decodeOtherMessage(ReferenceSnapshot referenceData) throws InvalidFieldException {
        if (!TRADE_CAPTURE_REPORT.contentEquals(fields.getText(FIX42Tags.MsgType)) || isLegReport()) {
            return InboundType.IGNORED;
        }
        char executionType = fields.getCode(FIX42Tags.ExecType);
        if (executionType == TRADE_CANCEL) {
            startReport(message.sequenceNumber, message.isPossibleDuplicate);
            decodeOrderState(FIX42Tags.OrdRejReason);
            boolean hasReference = fields.hasTag(FIX42Tags.ExecRefID);
            return decodeExecution(
                    InboundType.BUSTED, hasReference ? FIX42Tags.ExecRefID : FIX42Tags.ExecID, referenceData);
        }
        if (executionType == TRADE_CORRECT) {
            throw fields.createError(FIX42Tags.ExecType, "supported in a TradeCaptureReport");
        }
        return InboundType.IGNORED;
    }

    /** A leg's report has the spread's ClOrdID, but its own symbol, side and price. The spread gets another report. */
    boolean isLegReport() {
        return fields.getCode(FIX42Tags.MultiLegReportingType) == INDIVIDUAL_LEG;
    }

    /** Returns whether the readable fields are of a TradeCaptureReport, and do not show that it reports a new trade. */
    boolean mayChangeTrade() {
        return TRADE_CAPTURE_REPORT.contentEquals(fields.getText(FIX42Tags.MsgType))
                && fields.getCode(FIX42Tags.ExecType) != TRADE;
    }

    private void decodeOrderState(int rejectCodeTag) {
        parseId(requestId, FIX42Tags.ClOrdID);
        parseId(originalId, FIX42Tags.OrigClOrdID);
        message.hasOrderState = true;
        message.orderStatus = getOrderStatus();
        message.requestId.setId(requestId);
        message.originalId.setId(originalId);
        amounts.decodeOrderAmounts();
        message.rejectCode = (int) Math.min(Integer.MAX_VALUE, findCount(rejectCodeTag));
        message.isPossibleResend = fields.hasFlag(FIX42Tags.PossResend);
    }

    /** OrdStatus has the codes of ExecType, but D is "Accepted for bidding". */
    private VenueOrderStatus getOrderStatus() {
        return switch (fields.getCode(FIX42Tags.OrdStatus)) {
            case PENDING_NEW -> VenueOrderStatus.PENDING_NEW;
            case NEW, PARTIAL_FILL, REPLACED, STOPPED, SUSPENDED, RESTATED -> VenueOrderStatus.WORKING;
            case PENDING_CANCEL -> VenueOrderStatus.PENDING_CANCEL;
            case PENDING_REPLACE -> VenueOrderStatus.PENDING_REPLACE;
            case FILL -> VenueOrderStatus.FILLED;
            case CANCELED -> VenueOrderStatus.CANCELED;
            case EXPIRED, DONE_FOR_DAY, CALCULATED -> VenueOrderStatus.EXPIRED;
            case REJECTED -> VenueOrderStatus.REJECTED;
            default -> VenueOrderStatus.ABSENT;
        };
    }

    private long findCount(int tag) {
        return Math.max(InboundMessage.ABSENT, fields.findCount(tag));
    }

    private InboundType decodeStatus() throws InvalidFieldException {
        message.hasOrderState &= message.requestId.isStrategyId() || message.originalId.isStrategyId();
        return message.hasOrderState ? decodeId(InboundType.STATUS, selectOriginalTag()) : InboundType.IGNORED;
    }

    private char getExecutionType() {
        return switch (fields.getCode(FIX42Tags.ExecTransType)) {
            case '1' -> TRADE_CANCEL;
            case '2' -> TRADE_CORRECT;
            case '3' -> ORDER_STATUS;
            default -> fields.getCode(FIX42Tags.ExecType);
        };
    }

    private InboundType decodeReject() throws InvalidFieldException {
        if (namesEarlierRequest()) {
            // It answers a cancel or a replace. As a reject of the order, it would release the exposure of a live one.
            throw fields.createError(FIX42Tags.OrigClOrdID, "valid in the reject of a new order");
        }
        long reasonCode = fields.findCount(FIX42Tags.OrdRejReason);
        message.reason = reasonCode == PRICE_EXCEEDS_BAND ? Reason.VENUE_PRICE_BAND : findTextReason();
        return decodeId(
                reasonCode == DUPLICATE_ORDER ? InboundType.DUPLICATE_ORDER : InboundType.REJECTED, FIX42Tags.ClOrdID);
    }

    /** FIX has no reject code for a crossing post-only order. */
    private Reason findTextReason() {
        CharSequence text = fields.getText(FIX42Tags.Text);
        for (String expected : postOnlyTexts) {
            for (int start = 0; start + expected.length() <= text.length(); start++) {
                if (hasTextAt(text, start, expected)) {
                    return Reason.VENUE_POST_ONLY;
                }
            }
        }
        return Reason.VENUE_REJECTED;
    }

    private static boolean hasTextAt(CharSequence text, int start, String expected) {
        int index = 0;
        while (index < expected.length() && text.charAt(start + index) == expected.charAt(index)) {
            index++;
        }
        return index == expected.length();
    }

    private InboundType decodeCancel(Reason reason) throws InvalidFieldException {
        message.reason = reason;
        return decodeId(InboundType.CANCELED, selectOriginalTag());
    }

    private int selectOriginalTag() {
        return originalId.isStrategyId() ? FIX42Tags.OrigClOrdID : FIX42Tags.ClOrdID;
    }

    /** Returns {@link Reason#NONE} for the answer to a cancel request. */
    private Reason findCancelReason() {
        long restatementReason = fields.findCount(FIX42Tags.ExecRestatementReason);
        if (restatementReason != Decimals.INVALID) {
            return restatementReason == CANCEL_ON_CONNECTION_LOSS ? Reason.VENUE_DISCONNECT : Reason.VENUE_UNSOLICITED;
        }
        if (namesEarlierRequest() && requestId.isPresent()) {
            return Reason.NONE;
        }
        return isImmediateOrder() ? Reason.IOC_EXPIRED : Reason.VENUE_UNSOLICITED;
    }

    private InboundType decodeRestatement() throws InvalidFieldException {
        if (fields.hasTag(FIX42Tags.OrderQty)) {
            message.quantity = amounts.getQuantity(FIX42Tags.OrderQty);
        } else if (fields.hasTag(FIX42Tags.LeavesQty)) {
            message.quantity = amounts.getQuantity(FIX42Tags.CumQty) + amounts.getQuantity(FIX42Tags.LeavesQty);
        }
        message.price = fields.hasTag(FIX42Tags.Price) ? amounts.getPrice(FIX42Tags.Price) : 0;
        return decodeId(InboundType.RESTATED, selectOrderTag());
    }

    private InboundType decodeExecution(InboundType type, int referenceTag, ReferenceSnapshot referenceData)
            throws InvalidFieldException {
        message.executionId = InboundMessage.toExecutionId(fields.getRequiredText(FIX42Tags.ExecID));
        message.isPossibleResend = fields.hasFlag(FIX42Tags.PossResend);
        if (type != InboundType.FILLED) {
            message.referencedExecutionId = InboundMessage.toExecutionId(fields.getRequiredText(referenceTag));
        }
        if (type != InboundType.BUSTED || fields.hasTag(FIX42Tags.LastShares)) {
            message.quantity = amounts.getQuantity(FIX42Tags.LastShares);
        }
        if (type != InboundType.BUSTED || fields.hasTag(FIX42Tags.LastPx)) {
            message.price = amounts.getPrice(FIX42Tags.LastPx);
        }
        decodeOrderKey(referenceData);
        decodeFillAttributes();
        if (type != InboundType.FILLED && message.hasWorkingQuantity()) {
            message.hasInstructions = passThroughTags.decodeEchoedTags(fields, message.instructions);
        }
        return decodeId(type, selectOrderTag());
    }

    /** No value is invalid, because none may keep an execution from being booked. */
    private void decodeFillAttributes() {
        message.fillAttributes.setLength(0);
        for (int index = 0; index < fillAttributeTags.length; index++) {
            CharSequence value = fields.getText(fillAttributeTags[index]);
            FillAttributes.appendValue(message.fillAttributes, index, value);
            message.hasFillAttributes |= !value.isEmpty();
        }
    }

    private InboundType decodeAcceptance(InboundType type, ReferenceSnapshot referenceData)
            throws InvalidFieldException {
        if (message.hasOrderState && fields.hasFlag(FIX42Tags.PossDupFlag)) {
            decodeOrderKey(referenceData);
            message.hasInstructions = passThroughTags.decodeEchoedTags(fields, message.instructions);
        }
        return decodeId(type, FIX42Tags.ClOrdID);
    }

    private void decodeOrderKey(ReferenceSnapshot referenceData) {
        message.side = switch (fields.getCode(FIX42Tags.Side)) {
            case '1' -> Side.BUY;
            case '2' -> Side.SELL;
            case '5', '6' -> Side.SELL_SHORT;
            default -> Side.NULL_VAL;
        };
        // A constant Account is the same on every order, even if a gateway account has that name.
        if (!hasConstantAccount) {
            message.accountId = names.findAccountId(referenceData, fields.getText(FIX42Tags.Account));
            if (message.accountId == InboundMessage.UNKNOWN_ID
                    && Names.isValid(fields.getText(FIX42Tags.Account))
                    && !isRewrittenAccount(referenceData)) {
                message.unknownAccount = fields.getText(FIX42Tags.Account);
            }
        }
        message.symbolId = names.findSymbolId(referenceData, fields);
        if (message.symbolId == InboundMessage.UNKNOWN_ID) {
            CharSequence symbol = names.translateSymbol(fields);
            message.unknownSymbol = Names.isValid(symbol) ? symbol : "";
        }
    }

    /** A restore adds an account that its backup lacks. The file has every such account, but no name of the venue's own. */
    private boolean isRewrittenAccount(ReferenceSnapshot referenceData) {
        return referenceData.journalGeneration() != 0
                && !configuredAccounts.contains(
                        fields.getText(FIX42Tags.Account).toString());
    }

    /** While a cancel is pending, or after it, some venues put its ID in ClOrdID, and the order's in OrigClOrdID. */
    private int selectOrderTag() {
        char orderStatus = fields.getCode(FIX42Tags.OrdStatus);
        boolean mayNameCancel = orderStatus == PENDING_CANCEL || orderStatus == CANCELED || !requestId.isStrategyId();
        return mayNameCancel && originalId.isStrategyId() ? FIX42Tags.OrigClOrdID : FIX42Tags.ClOrdID;
    }

    private InboundType decodeId(InboundType type, int tag) throws InvalidFieldException {
        FixOrderId id = tag == FIX42Tags.OrigClOrdID ? originalId : requestId;
        FixOrderId selectedId = id.isStrategyId() ? id : selectRemainingId();
        if (!selectedId.isPresent()) {
            throw fields.createError(tag, "the ID of an order of this gateway");
        }
        message.tradingDay = selectedId.getTradingDay();
        message.strategyId = selectedId.getStrategyId();
        message.clientOrderId = selectedId.getClientOrderId();
        return type;
    }

    /** The state machine can also find an order by the ID of its cancel. */
    private FixOrderId selectRemainingId() {
        return message.originalId.isStrategyId() && message.requestId.isGatewayCancelId()
                ? message.originalId
                : message.requestId;
    }

    private void parseId(FixOrderId id, int tag) {
        if (!id.tryParse(fields.getText(tag)) && !(hasShortIds && ShortOrderIds.tryParse(fields.getText(tag), id))) {
            id.setId(0, 0, 0);
        }
    }

    private boolean namesEarlierRequest() {
        return originalId.isPresent()
                && !fields.getText(FIX42Tags.OrigClOrdID).contentEquals(fields.getText(FIX42Tags.ClOrdID));
    }

    private boolean isImmediateOrder() {
        char timeInForce = fields.getCode(FIX42Tags.TimeInForce);
        return timeInForce == '3' || timeInForce == '4';
    }
}
