package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.fix42.FIX42MsgTypes;
import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.fix.BodyFilter;
import com.rakestone.fix.Framing;
import com.rakestone.fix.GarbledMessageException;
import com.rakestone.fix.InvalidFieldException;
import com.rakestone.fix.ReceivedFields;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.TextView;
import com.rakestone.protocol.sbe.InboundType;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns received bytes into {@link InboundMessage}s. It compares no sequence number, and throws for no input. */
final class MessageDecoder {
    private static final long MAX_SEQUENCE_NUMBER = Integer.MAX_VALUE;

    /** The EndSeqNo that meant "no end" before FIX 4.2, which some venues still send. */
    private static final long LEGACY_INFINITY = 999_999;

    private static final Pattern EXPECTED_NUMBER =
            Pattern.compile("too low.*?expect\\D*(\\d{1,9})\\b", Pattern.CASE_INSENSITIVE);

    private static final char ORDER_MASS_CANCEL_REPORT = 'r';

    /** These change orders or sequence numbers. Any other, except a TradeCaptureReport, only consumes its number. */
    private static final String DECODED_TYPES = "01234589Aj";

    private final TextView venueCompId;
    private final TextView ownCompId;
    private final Framing framing;
    private final AnswerTexts answerTexts;
    private final ReceivedFields fields;
    private final BodyFilter filter;
    private final InboundMessage message = new InboundMessage();
    private final ReportDecoder reportDecoder;
    private final boolean isDropCopy;
    private long sequenceNumber;
    private boolean isSkipping;
    private int logonHeartbeatSeconds;
    private long skippedByteCount;

    MessageDecoder(SessionProfile profile, AnswerTexts answerTexts) {
        venueCompId = TextView.copyOf(profile.venue().targetCompId());
        ownCompId = TextView.copyOf(profile.senderCompId());
        this.answerTexts = answerTexts;
        isDropCopy = profile.dropCopy().isPresent();
        framing = new Framing(profile.venue().getBeginString());
        fields = new ReceivedFields(DecodedTags.getTags(profile.venue().liquidityTag()));
        filter = new BodyFilter(fields);
        reportDecoder = new ReportDecoder(fields, message, profile);
    }

    /**
     * Consumes the next message of the heap buffer {@code input}, or returns null if it is incomplete. The result is valid
     * until the next call, or until {@code input} changes. After a {@link InboundType#GARBLED} one, the caller must close the connection.
     */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer spans its whole array.
    @Nullable
    InboundMessage decodeMessage(ByteBuffer input, ReferenceSnapshot referenceData) {
        try {
            if (isSkipping) {
                return skipMessage(input, referenceData);
            }
            int bodyLength = framing.findBodyLength(input.array(), input.position(), input.limit());
            if (bodyLength == Framing.INCOMPLETE) {
                return null;
            }
            isSkipping = bodyLength > Framing.MAX_BODY_LENGTH;
            if (isSkipping) {
                filter.reset();
                return skipMessage(input, referenceData);
            }
            int bodyEndOffset = framing.getBodyOffset() + bodyLength;
            String problem = fields.tryParseBody(input.array(), framing.getBodyOffset(), bodyEndOffset)
                    ? null
                    : filterBody(input, bodyLength);
            decodeHeader();
            input.position(framing.getEndOffset(bodyLength));
            decodeBody(problem, referenceData);
        } catch (GarbledMessageException cause) {
            if (isSkipping) {
                filter.parseFields();
            } else {
                filterBody(input, Framing.MAX_BODY_LENGTH);
            }
            markGarbled(String.valueOf(cause.getMessage()));
        }
        return message;
    }

    /**
     * Takes the unconsumed {@code input} of a connection that has ended or is silent. Returns a garbled message if it
     * awaits the rest of a body that already has a CheckSum, and otherwise null.
     */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer spans its whole array.
    @Nullable
    InboundMessage decodeIncompleteMessage(ByteBuffer input) {
        try {
            if (!isSkipping) {
                if (framing.findBodyLength(input.array(), input.position(), input.limit()) != Framing.INCOMPLETE) {
                    return null;
                }
                filter.reset();
                filter.appendBytes(input.array(), framing.getBodyOffset(), framing.getIncompleteBodyEndOffset());
            }
        } catch (GarbledMessageException cause) {
            // The input is paused, and decodeMessage reports this message when the venue resends it.
            return null;
        }
        if (!filter.hasChecksumField()) {
            return null;
        }
        filter.parseFields();
        markGarbled("the BodyLength of a message extends beyond its CheckSum");
        return message;
    }

    /** Returns the HeartBtInt of the latest Logon, which is not positive if it had none. */
    int getLogonHeartbeatSeconds() {
        return logonHeartbeatSeconds;
    }

    /** Starts another connection's input. */
    void reset() {
        isSkipping = false;
    }

    /** Returns whether so much of an oversized message has arrived that the venue is not silent. */
    boolean pollSkipProgress() {
        boolean hasProgress = skippedByteCount >= Framing.MAX_BODY_LENGTH && !filter.hasChecksumField();
        if (hasProgress) {
            skippedByteCount = 0;
        }
        return hasProgress;
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer spans its whole array.
    private @Nullable String filterBody(ByteBuffer input, int bodyLength) {
        int offset = Math.min(input.limit(), framing.getBodyOffset());
        filter.reset();
        filter.appendBytes(input.array(), offset, offset + Math.min(bodyLength, input.limit() - offset));
        return filter.parseFields();
    }

    private @Nullable InboundMessage skipMessage(ByteBuffer input, ReferenceSnapshot referenceData)
            throws GarbledMessageException {
        int startOffset = input.position();
        if (!framing.trySkipMessage(input, filter)) {
            skippedByteCount += input.position() - startOffset;
            return null;
        }
        String problem = filter.parseFields();
        decodeHeader();
        isSkipping = false;
        decodeBody(problem, referenceData);
        return message;
    }

    /** The state machine skips a number whose message is garbled at every resend, so it gets what the header shows. */
    private void markGarbled(String problem) {
        message.reset(InboundType.GARBLED, Math.max(0, fields.findCount(FIX42Tags.MsgSeqNum)), false).text = problem;
        message.argument = isIgnoredType() ? 1 : 0;
        isSkipping = false;
    }

    private boolean isIgnoredType() {
        if (reportDecoder.mayChangeTrade()) {
            return false;
        }
        return fields.getText(FIX42Tags.MsgType).length() > 0
                && DECODED_TYPES.indexOf(fields.getCode(FIX42Tags.MsgType)) < 0;
    }

    private void decodeHeader() throws GarbledMessageException {
        try {
            requireCompId(FIX42Tags.SenderCompID, venueCompId);
            requireCompId(FIX42Tags.TargetCompID, ownCompId);
            fields.getRequiredText(FIX42Tags.MsgType);
            sequenceNumber = getSequenceNumber(FIX42Tags.MsgSeqNum);
        } catch (InvalidFieldException cause) {
            throw new GarbledMessageException("in the header, " + cause.getMessage());
        }
    }

    private void requireCompId(int tag, TextView expected) throws InvalidFieldException {
        if (!fields.getRequiredText(tag).contentEquals(expected)) {
            throw fields.createError(tag, expected.toString());
        }
    }

    private void decodeBody(@Nullable String parseProblem, ReferenceSnapshot referenceData) {
        char messageType = fields.getCode(FIX42Tags.MsgType);
        boolean isPossibleDuplicate = fields.hasFlag(FIX42Tags.PossDupFlag);
        if (parseProblem != null) {
            message.reset(InboundType.IGNORED, sequenceNumber, isPossibleDuplicate);
            if (!isIgnoredType()) {
                markInvalid(parseProblem);
            }
            return;
        }
        if (messageType == FIX42MsgTypes.ExecutionReport && reportDecoder.isLegReport()) {
            message.reset(InboundType.IGNORED, sequenceNumber, isPossibleDuplicate);
            return;
        }
        if (messageType == FIX42MsgTypes.ExecutionReport || messageType == FIX42MsgTypes.OrderCancelReject) {
            reportDecoder.startReport(sequenceNumber, isPossibleDuplicate);
        } else {
            message.reset(InboundType.IGNORED, sequenceNumber, isPossibleDuplicate).text =
                    fields.getText(FIX42Tags.Text);
        }
        try {
            message.type = decodeFields(messageType, referenceData);
            if (isDropCopy && message.isReport() && !message.isExecution()) {
                message.reset(InboundType.IGNORED, sequenceNumber, isPossibleDuplicate);
            }
        } catch (InvalidFieldException cause) {
            if (isDropCopy && isUnsupportedField(cause.getTag())) {
                // A drop copy may have the orders of the firm's other systems.
                message.reset(InboundType.IGNORED, sequenceNumber, isPossibleDuplicate);
            } else if (isUnsupportedField(cause.getTag())) {
                markUnexpected(String.valueOf(cause.getMessage()));
            } else {
                markInvalid(String.valueOf(cause.getMessage()));
            }
        }
    }

    private InboundType decodeFields(char messageType, ReferenceSnapshot referenceData) throws InvalidFieldException {
        return switch (messageType) {
            case FIX42MsgTypes.ExecutionReport -> reportDecoder.decodeExecutionReport(referenceData);
            case FIX42MsgTypes.OrderCancelReject -> reportDecoder.decodeCancelReject(referenceData);
            case FIX42MsgTypes.Logon -> {
                logonHeartbeatSeconds = (int) Math.min(Integer.MAX_VALUE, fields.findCount(FIX42Tags.HeartBtInt));
                yield setArgument(InboundType.LOGON, fields.hasFlag(FIX42Tags.ResetSeqNumFlag) ? 1 : 0);
            }
            case FIX42MsgTypes.Logout -> setArgument(InboundType.LOGOUT, findExpectedNumber());
            case FIX42MsgTypes.Heartbeat ->
                setArgument(InboundType.HEARTBEAT, Math.max(0, fields.findCount(FIX42Tags.TestReqID)));
            case FIX42MsgTypes.TestRequest -> {
                answerTexts.putText(message.sequenceNumber, fields.getRequiredText(FIX42Tags.TestReqID));
                yield InboundType.TEST_REQUEST;
            }
            case FIX42MsgTypes.ResendRequest -> {
                long endNumber = fields.findCount(FIX42Tags.EndSeqNo);
                boolean hasEnd = endNumber > 0 && endNumber <= MAX_SEQUENCE_NUMBER && endNumber != LEGACY_INFINITY;
                message.resendEndNumber = hasEnd ? endNumber : 0;
                yield setArgument(InboundType.RESEND_REQUEST, getSequenceNumber(FIX42Tags.BeginSeqNo));
            }
            case FIX42MsgTypes.SequenceReset ->
                setArgument(
                        fields.hasFlag(FIX42Tags.GapFillFlag) ? InboundType.GAP_FILL : InboundType.SEQUENCE_RESET,
                        getSequenceNumber(FIX42Tags.NewSeqNo));
            case FIX42MsgTypes.Reject -> setArgument(InboundType.MESSAGE_REJECT, fields.getCount(FIX42Tags.RefSeqNum));
            case FIX42MsgTypes.BusinessMessageReject ->
                fields.findCount(FIX42Tags.RefSeqNum) > 0
                        ? setArgument(InboundType.MESSAGE_REJECT, fields.getCount(FIX42Tags.RefSeqNum))
                        : reportDecoder.decodeBusinessReject();
            case ORDER_MASS_CANCEL_REPORT -> reportDecoder.decodeMassCancelReport();
            default -> reportDecoder.decodeOtherMessage(referenceData);
        };
    }

    private InboundType setArgument(InboundType type, long argument) {
        message.argument = argument;
        return type;
    }

    private long getSequenceNumber(int tag) throws InvalidFieldException {
        long number = fields.findCount(tag);
        if (number < 1 || number > MAX_SEQUENCE_NUMBER) {
            throw fields.createError(tag, "a sequence number from 1 to " + MAX_SEQUENCE_NUMBER);
        }
        return number;
    }

    /** Returns the N of the standard text "MsgSeqNum too low, expecting N but received M", or 0. */
    private long findExpectedNumber() {
        Matcher matcher = EXPECTED_NUMBER.matcher(message.text);
        return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    }

    /** The report of a foreign order, or with a venue's own ExecType, is valid FIX, although it cannot be booked. */
    private boolean isUnsupportedField(int tag) {
        return tag == FIX42Tags.ClOrdID
                || tag == FIX42Tags.OrigClOrdID
                || tag == FIX42Tags.BusinessRejectRefID
                || (tag == FIX42Tags.ExecType && fields.hasTag(tag));
    }

    /** The state machine answers it with a Reject. */
    private void markInvalid(String problem) {
        markUnexpected(problem);
        message.argument = 1;
        answerTexts.putText(message.sequenceNumber, problem.replaceAll("[^ -~]", "?"));
    }

    private void markUnexpected(String problem) {
        message.reset(InboundType.UNEXPECTED, message.sequenceNumber, message.isPossibleDuplicate);
        message.venueOrderId = fields.getText(FIX42Tags.OrderID);
        message.venueExecutionId = fields.getText(FIX42Tags.ExecID);
        message.text = "35=" + fields.getText(FIX42Tags.MsgType) + ": " + problem;
    }
}
