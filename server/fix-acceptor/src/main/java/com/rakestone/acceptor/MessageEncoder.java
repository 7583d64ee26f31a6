package com.rakestone.acceptor;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.config.FixClientSettings;
import com.rakestone.config.FixField;
import com.rakestone.fix.MessageWriter;
import com.rakestone.fix.Timestamp;
import java.nio.ByteBuffer;
import java.util.stream.Stream;

/** Writes a stored message with its header. Only SendingTime and the marks of a resend differ between two writes. */
final class MessageEncoder {
    static final int MAX_MESSAGE_LENGTH = 2048;

    private final MessageWriter writer;
    private final ReportEncoder reports;
    private final boolean isFix42;
    private final byte[] compIdFields;
    private final Timestamp sendingTime = new Timestamp(Timestamp.MILLISECOND_DIGIT_COUNT);
    private final Timestamp originalTime = new Timestamp(Timestamp.MILLISECOND_DIGIT_COUNT);
    private final Note note = new Note();

    MessageEncoder(FixClientSettings settings) {
        writer = new MessageWriter(settings.beginString());
        isFix42 = settings.beginString().equals(FixClientSettings.FIX_42);
        reports = new ReportEncoder(writer, isFix42);
        compIdFields = FixField.encodeFields(Stream.of(
                new FixField(FIX42Tags.SenderCompID, settings.gatewayCompId()),
                new FixField(FIX42Tags.TargetCompID, settings.clientCompId())));
    }

    void setSendingTime(long wallClockNs) {
        sendingTime.setTime(wallClockNs);
    }

    void encodeMessage(Message message, long number, boolean isResent, SessionState state, ByteBuffer output) {
        startMessage(message.type, number, output);
        if (isResent) {
            putResendFields(message.timeNs);
        }
        if (message.isPossibleResend) {
            writer.putCode(FIX42Tags.PossResend, 'Y');
        }
        if (message.requestNote != Arena.NONE) {
            state.notes.loadNote(message.requestNote, note);
        }
        switch (message.type) {
            case Note.REFUSAL -> putRefusalFields(message);
            case Fix.EXECUTION_REPORT -> reports.putExecutionReport(message, note, state);
            case Fix.CANCEL_REJECT -> reports.putCancelReject(message, note, state);
            case Fix.MASS_CANCEL_REPORT -> reports.putMassCancelReport(message, note, state);
            case Note.COPY -> reports.putTradeCaptureReport(message, note, state);
            default -> putSessionFields();
        }
        writer.finishMessage(output);
    }

    /** {@code timeNs} is that of the first message that it stands for. */
    void encodeGapFill(long number, long nextNumber, long timeNs, ByteBuffer output) {
        startMessage(Fix.SEQUENCE_RESET, number, output);
        putResendFields(timeNs);
        writer.putCode(FIX42Tags.GapFillFlag, 'Y');
        writer.putCount(FIX42Tags.NewSeqNo, nextNumber);
        writer.finishMessage(output);
    }

    private void startMessage(char type, long number, ByteBuffer output) {
        writer.startMessage(output);
        if (type == Note.COPY) {
            writer.putText(FIX42Tags.MsgType, Fix.TRADE_CAPTURE_REPORT);
        } else {
            writer.putCode(FIX42Tags.MsgType, type == Note.REFUSAL ? Fix.BUSINESS_REJECT : type);
        }
        writer.putCount(FIX42Tags.MsgSeqNum, number);
        writer.putFields(compIdFields);
        writer.putTimestamp(FIX42Tags.SendingTime, sendingTime);
    }

    /** A client logs out at an OrigSendingTime after SendingTime, which another replica's clock could cause. */
    private void putResendFields(long timeNs) {
        originalTime.setTime(timeNs == 0 ? sendingTime.getTimeNs() : Math.min(timeNs, sendingTime.getTimeNs()));
        writer.putCode(FIX42Tags.PossDupFlag, 'Y');
        writer.putTimestamp(FIX42Tags.OrigSendingTime, originalTime);
    }

    private void putSessionFields() {
        switch (note.kind) {
            case Fix.LOGON -> {
                writer.putCount(FIX42Tags.EncryptMethod, 0);
                writer.putCount(FIX42Tags.HeartBtInt, note.quantity);
                if (note.hasFlag(Note.RESET)) {
                    writer.putCode(FIX42Tags.ResetSeqNumFlag, 'Y');
                }
            }
            case Fix.RESEND_REQUEST -> {
                writer.putCount(FIX42Tags.BeginSeqNo, note.quantity);
                writer.putCount(FIX42Tags.EndSeqNo, 0);
            }
            case Fix.REJECT, Fix.BUSINESS_REJECT -> putRejectFields();
            default -> {}
        }
        boolean hasTestId = note.kind == Fix.HEARTBEAT || note.kind == Fix.TEST_REQUEST;
        reports.putOptionalText(hasTestId ? FIX42Tags.TestReqID : FIX42Tags.Text, note.text);
    }

    private void putRefusalFields(Message refusal) {
        writer.putCount(FIX42Tags.RefSeqNum, refusal.quantity);
        writer.putCode(FIX42Tags.RefMsgType, refusal.executionType);
        writer.putCount(FIX42Tags.BusinessRejectReason, Fix.APPLICATION_NOT_AVAILABLE);
        writer.putText(FIX42Tags.Text, "CAPACITY: " + SessionOptions.FULL_TEXT);
    }

    private void putRejectFields() {
        writer.putCount(FIX42Tags.RefSeqNum, note.quantity);
        reports.putOptionalText(FIX42Tags.RefMsgType, note.clientId);
        if (note.kind == Fix.BUSINESS_REJECT) {
            reports.putOptionalText(FIX42Tags.BusinessRejectRefID, note.originalId);
            writer.putCount(FIX42Tags.BusinessRejectReason, note.reasonCode);
            return;
        }
        if (note.price > 0) {
            writer.putCount(FIX42Tags.RefTagID, note.price);
        }
        if (!isFix42 || note.reasonCode <= Fix.INVALID_MSG_TYPE) {
            writer.putCount(FIX42Tags.SessionRejectReason, note.reasonCode);
        }
    }
}
