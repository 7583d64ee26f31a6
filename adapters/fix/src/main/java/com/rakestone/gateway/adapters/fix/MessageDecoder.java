package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.fix42.FIX42MsgTypes;
import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns received bytes into {@link InboundMessage}s. It compares no sequence number, and throws for no input. */
final class MessageDecoder {
    private static final long MAX_SEQUENCE_NUMBER = Integer.MAX_VALUE;
    private static final Pattern EXPECTED_NUMBER =
            Pattern.compile("too low.*?expect\\D*(\\d{1,9})\\b", Pattern.CASE_INSENSITIVE);

    /** These change orders or sequence numbers. Any other type only consumes its number, however long it is. */
    private static final String DECODED_TYPES = "01234589Aj";

    private final SessionProfile profile;
    private final Framing framing;
    private final TestRequestIds testRequestIds;
    private final ReceivedFields fields = new ReceivedFields();
    private final InboundMessage message = new InboundMessage();
    private final ReportDecoder reportDecoder;

    MessageDecoder(SessionProfile profile, TestRequestIds testRequestIds) {
        this.profile = profile;
        this.testRequestIds = testRequestIds;
        framing = new Framing(profile.venue().getBeginString());
        reportDecoder = new ReportDecoder(fields, message, profile.venue());
    }

    /**
     * Consumes the next message of the heap buffer {@code input}, or returns null if it is incomplete. The result is valid
     * until the next call. After a {@link InboundType#GARBLED} one, the caller must close the connection.
     */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer spans its whole array.
    @Nullable
    InboundMessage decodeMessage(ByteBuffer input, ReferenceSnapshot referenceData) {
        try {
            int limit = input.limit();
            int bodyLength = framing.findBodyLength(input.array(), input.position(), limit);
            if (bodyLength == Framing.INCOMPLETE) {
                return null;
            }
            int bodyOffset = framing.getBodyOffset();
            String problem =
                    fields.parseBody(input.limit(bodyOffset + bodyLength).position(bodyOffset));
            input.limit(limit).position(framing.getEndOffset(bodyLength));
            decodeHeader();
            decodeBody(problem, referenceData);
        } catch (GarbledMessageException cause) {
            message.reset(InboundType.GARBLED, 0, false).text = String.valueOf(cause.getMessage());
        }
        return message;
    }

    private void decodeHeader() throws GarbledMessageException {
        try {
            requireCompId(FIX42Tags.SenderCompID, profile.venue().targetCompId());
            requireCompId(FIX42Tags.TargetCompID, profile.senderCompId());
            fields.getRequiredText(FIX42Tags.MsgType);
            message.reset(
                    InboundType.IGNORED, getSequenceNumber(FIX42Tags.MsgSeqNum), fields.hasFlag(FIX42Tags.PossDupFlag));
        } catch (InvalidFieldException cause) {
            throw new GarbledMessageException("in the header, " + cause.getMessage());
        }
    }

    private void requireCompId(int tag, String expected) throws InvalidFieldException {
        if (!fields.getRequiredText(tag).contentEquals(expected)) {
            throw fields.createError(tag, expected);
        }
    }

    private void decodeBody(@Nullable String parseProblem, ReferenceSnapshot referenceData) {
        char messageType = fields.getCode(FIX42Tags.MsgType);
        if (parseProblem != null) {
            if (DECODED_TYPES.indexOf(messageType) >= 0) {
                markUnexpected(parseProblem);
            }
            return;
        }
        try {
            message.text = fields.getText(FIX42Tags.Text);
            message.type = decodeFields(messageType, referenceData);
        } catch (InvalidFieldException cause) {
            markUnexpected(String.valueOf(cause.getMessage()));
        }
    }

    private InboundType decodeFields(char messageType, ReferenceSnapshot referenceData) throws InvalidFieldException {
        return switch (messageType) {
            case FIX42MsgTypes.ExecutionReport -> reportDecoder.decodeExecutionReport(referenceData);
            case FIX42MsgTypes.OrderCancelReject -> reportDecoder.decodeCancelReject(referenceData);
            case FIX42MsgTypes.Logon -> InboundType.LOGON;
            case FIX42MsgTypes.Logout -> setArgument(InboundType.LOGOUT, findExpectedNumber());
            case FIX42MsgTypes.Heartbeat ->
                setArgument(InboundType.HEARTBEAT, Math.max(0, fields.findCount(FIX42Tags.TestReqID)));
            case FIX42MsgTypes.TestRequest -> {
                testRequestIds.putId(message.sequenceNumber, fields.getRequiredText(FIX42Tags.TestReqID));
                yield InboundType.TEST_REQUEST;
            }
            case FIX42MsgTypes.ResendRequest ->
                setArgument(InboundType.RESEND_REQUEST, getSequenceNumber(FIX42Tags.BeginSeqNo));
            case FIX42MsgTypes.SequenceReset ->
                setArgument(
                        fields.hasFlag(FIX42Tags.GapFillFlag) ? InboundType.GAP_FILL : InboundType.SEQUENCE_RESET,
                        getSequenceNumber(FIX42Tags.NewSeqNo));
            case FIX42MsgTypes.Reject -> setArgument(InboundType.MESSAGE_REJECT, fields.getCount(FIX42Tags.RefSeqNum));
            case FIX42MsgTypes.BusinessMessageReject ->
                fields.findCount(FIX42Tags.RefSeqNum) > 0
                        ? setArgument(InboundType.MESSAGE_REJECT, fields.getCount(FIX42Tags.RefSeqNum))
                        : reportDecoder.decodeBusinessReject();
            default -> InboundType.IGNORED;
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

    private void markUnexpected(String problem) {
        message.reset(InboundType.UNEXPECTED, message.sequenceNumber, message.isPossibleDuplicate);
        message.venueOrderId = fields.getText(FIX42Tags.OrderID);
        message.venueExecutionId = fields.getText(FIX42Tags.ExecID);
        message.text = "35=" + fields.getText(FIX42Tags.MsgType) + ": " + problem;
    }
}
