package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.fix42.FIX42MsgTypes;
import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.config.FixField;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.fix.MessageWriter;
import com.rakestone.fix.Timestamp;
import com.rakestone.protocol.OutboundMessage;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes an {@link OutboundMessage} as FIX. */
final class MessageEncoder {
    /** Above the longest message that the configuration's limits on constant fields and credentials allow. */
    static final int MAX_MESSAGE_LENGTH = 16 * 1024;

    private static final char ORDER_MASS_CANCEL_REQUEST = 'q';

    private final int heartbeatIntervalSeconds;
    private final SkipSelector skipSelector;
    private final boolean flagsResentRequests;
    private final MessageWriter writer;
    private final RequestEncoder requestEncoder;
    private final AnswerTexts answerTexts;
    private final byte[] headerFields;
    private final byte[] logonFields;
    private final @Nullable LogonSigner logonSigner;
    private final Timestamp sendingTime;
    private final Timestamp originalSendingTime;

    /** A Heartbeat with PossDupFlag consumes exactly its own number, as a GapFill of one slot does. */
    private boolean skipsWithHeartbeat;

    MessageEncoder(int sessionId, SessionProfile profile, AnswerTexts answerTexts) {
        FixVenueSettings venue = profile.venue();
        this.answerTexts = answerTexts;
        heartbeatIntervalSeconds = venue.heartbeatIntervalSeconds();
        skipSelector = new SkipSelector(venue.maxGapFillNumber());
        flagsResentRequests = venue.possibleDuplicates() != FixVenueSettings.PossibleDuplicates.RESEND_UNFLAGGED;
        writer = new MessageWriter(venue.getBeginString());
        requestEncoder = new RequestEncoder(sessionId, venue, writer);
        headerFields = FixField.encodeFields(Stream.concat(
                Stream.of(
                        new FixField(FIX42Tags.SenderCompID, profile.senderCompId()),
                        new FixField(FIX42Tags.TargetCompID, venue.targetCompId())),
                venue.headerTags().stream().map(FixField::parse)));
        logonFields = FixField.encodeFields(Stream.of(
                        venue.findApplicationVersion().stream(),
                        venue.logonTags().stream().map(FixField::parse),
                        profile.credentials().stream())
                .flatMap(Function.identity()));
        logonSigner = profile.logonSigner();
        int fractionDigitCount = switch (venue.timestampPrecision()) {
            case MILLISECONDS -> Timestamp.MILLISECOND_DIGIT_COUNT;
            case MICROSECONDS -> Timestamp.MICROSECOND_DIGIT_COUNT;
        };
        sendingTime = new Timestamp(fractionDigitCount);
        originalSendingTime = new Timestamp(fractionDigitCount);
    }

    SkipSelector getSkipSelector() {
        return skipSelector;
    }

    /** Appends at most {@link #MAX_MESSAGE_LENGTH} bytes to the heap buffer {@code target}. */
    void encodeMessage(OutboundMessage message, ReferenceSnapshot referenceData, long wallClockNs, ByteBuffer target) {
        if (!requestEncoder.canEncode(message, referenceData)) {
            message.convertToGapFill();
        }
        skipsWithHeartbeat = message.getType() == OutboundMessage.Type.GAP_FILL
                && message.getNextSequenceNumber() == message.getSequenceNumber() + 1
                && skipSelector.selectHeartbeat(message.getSequenceNumber(), wallClockNs);
        writer.startMessage(target);
        putHeader(message, wallClockNs);
        putBody(message, referenceData);
        writer.finishMessage(target);
    }

    private void putHeader(OutboundMessage message, long wallClockNs) {
        sendingTime.setTime(wallClockNs);
        writer.putCode(FIX42Tags.MsgType, getMessageType(message));
        writer.putCount(FIX42Tags.MsgSeqNum, message.getSequenceNumber());
        writer.putTimestamp(FIX42Tags.SendingTime, sendingTime);
        if (message.isPossibleDuplicate()) {
            originalSendingTime.setTime(message.getOriginalSendingTimeNs());
            if (flagsResentRequests || message.getType() == OutboundMessage.Type.GAP_FILL) {
                writer.putCode(FIX42Tags.PossDupFlag, 'Y');
                writer.putTimestamp(FIX42Tags.OrigSendingTime, originalSendingTime);
            }
        }
        writer.putFields(headerFields);
    }

    private void putBody(OutboundMessage message, ReferenceSnapshot referenceData) {
        switch (message.getType()) {
            case LOGON -> putLogon(message.getSequenceNumber(), message.getArgument() != 0);
            case LOGOUT -> {}
            case HEARTBEAT -> putAnswerText(FIX42Tags.TestReqID, message.getArgument());
            case REJECT -> {
                writer.putCount(FIX42Tags.RefSeqNum, message.getArgument());
                putAnswerText(FIX42Tags.Text, message.getArgument());
            }
            case TEST_REQUEST -> writer.putCount(FIX42Tags.TestReqID, message.getArgument());
            case RESEND_REQUEST -> {
                writer.putCount(FIX42Tags.BeginSeqNo, message.getArgument());
                writer.putCount(FIX42Tags.EndSeqNo, message.getResendEndNumber());
            }
            case GAP_FILL -> {
                if (!skipsWithHeartbeat) {
                    writer.putCode(FIX42Tags.GapFillFlag, 'Y');
                    writer.putCount(FIX42Tags.NewSeqNo, message.getNextSequenceNumber());
                }
            }
            case STATUS_REQUEST -> requestEncoder.putStatusFields(message, referenceData);
            case MASS_CANCEL -> requestEncoder.putMassCancelFields(message, referenceData, sendingTime);
            case NEW_ORDER, CANCEL, REPLACE -> putRequest(message, referenceData);
        }
    }

    private void putLogon(long sequenceNumber, boolean resetsNumbers) {
        writer.putCount(FIX42Tags.EncryptMethod, 0);
        writer.putCount(FIX42Tags.HeartBtInt, heartbeatIntervalSeconds);
        if (resetsNumbers) {
            writer.putCode(FIX42Tags.ResetSeqNumFlag, 'Y');
        }
        writer.putFields(logonFields);
        if (logonSigner != null) {
            logonSigner.putSignature(writer, sequenceNumber, sendingTime);
        }
    }

    private void putAnswerText(int tag, long inboundNumber) {
        String text = answerTexts.removeText(inboundNumber);
        if (text != null) {
            writer.putText(tag, text);
        }
    }

    private void putRequest(OutboundMessage message, ReferenceSnapshot referenceData) {
        Timestamp transactTime = message.isPossibleDuplicate() ? originalSendingTime : sendingTime;
        requestEncoder.putFields(message, referenceData, transactTime);
    }

    private char getMessageType(OutboundMessage message) {
        return switch (message.getType()) {
            case LOGON -> FIX42MsgTypes.Logon;
            case LOGOUT -> FIX42MsgTypes.Logout;
            case HEARTBEAT -> FIX42MsgTypes.Heartbeat;
            case TEST_REQUEST -> FIX42MsgTypes.TestRequest;
            case REJECT -> FIX42MsgTypes.Reject;
            case RESEND_REQUEST -> FIX42MsgTypes.ResendRequest;
            case GAP_FILL -> skipsWithHeartbeat ? FIX42MsgTypes.Heartbeat : FIX42MsgTypes.SequenceReset;
            case NEW_ORDER -> FIX42MsgTypes.OrderSingle;
            case CANCEL -> FIX42MsgTypes.OrderCancelRequest;
            case REPLACE -> FIX42MsgTypes.OrderCancelReplaceRequest;
            case STATUS_REQUEST -> FIX42MsgTypes.OrderStatusRequest;
            case MASS_CANCEL -> ORDER_MASS_CANCEL_REQUEST;
        };
    }
}
