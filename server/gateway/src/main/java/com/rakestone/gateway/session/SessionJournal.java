package com.rakestone.gateway.session;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.gateway.metrics.SessionTraffic;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.protocol.AnswerRunWriter;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.ReportRunWriter;
import com.rakestone.protocol.VenueFeatures;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.AnswerRunEntryEncoder;
import com.rakestone.protocol.sbe.ExecutionReportEntryEncoder;
import com.rakestone.protocol.sbe.OrderWithheldEntryEncoder;
import com.rakestone.protocol.sbe.ReportRunEntryEncoder;
import com.rakestone.protocol.sbe.VenueFeaturesEntryEncoder;
import java.util.function.LongSupplier;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * An adapter's access to the state machine. It reads the session's committed requests and replicated state, and changes
 * that state only by appending entries, which are journaled in the order of the calls.
 */
public final class SessionJournal {
    public final SessionTraffic traffic;

    private final int sessionId;
    private final ChunkQueue entries;
    private final long maxUnappliedReports;
    private final FencingModel fencingModel;
    private final Runnable engineWakeup;
    private final SessionChannel channel;
    private final LongSupplier logonNumbers;
    private final ReportRunWriter run;
    private final AnswerRunWriter answerRun;
    private final OrderWithheldEntryEncoder withheldEntry = new OrderWithheldEntryEncoder();
    private final InboundMessageCodec messageCodec = new InboundMessageCodec();
    private ReplicatedSessionState state = ReplicatedSessionState.INITIAL;

    SessionJournal(
            int sessionId,
            SessionContext context,
            VenueProtocol protocol,
            Runnable engineWakeup,
            SessionChannel channel,
            LongSupplier logonNumbers) {
        this.sessionId = sessionId;
        this.engineWakeup = engineWakeup;
        this.channel = channel;
        this.logonNumbers = logonNumbers;
        traffic = new SessionTraffic(context.transport().clock());
        entries = context.entries();
        maxUnappliedReports = context.maxUnappliedReports();
        fencingModel = protocol.fencingModel();
        answerRun = new AnswerRunWriter(sessionId);
        run = new ReportRunWriter(sessionId, protocol.hasOrderedAnswers());
    }

    public int getSessionId() {
        return sessionId;
    }

    public ReplicatedSessionState getState() {
        return state;
    }

    /** Returns whether a sequenced session is down while the trading day is open or closing. It works on a standby too. */
    public boolean isDownDuringDay() {
        return channel.isDownDuringDay;
    }

    /** No connection of this or an earlier primary has sent a request with a higher number. */
    public long getLastRequestNumber() {
        return channel.lastRequestNumber.getAcquire();
    }

    /** Returns the sequence of the last report applied. */
    public long getLastReportSequence() {
        return channel.lastReportSequence.getAcquire();
    }

    /** The result has the names of every request below an earlier result of {@link RequestStream#getTail}. */
    public ReferenceSnapshot getReferenceData() {
        return channel.referenceData;
    }

    /** Returns a number above that of every earlier logon of this session in this process. */
    public long allocateLogonNumber() {
        return logonNumbers.getAsLong();
    }

    /** Starts to read the unanswered requests above {@code previousNumber}. The previous stream is no longer filled. */
    public RequestStream openRequestStream(long previousNumber, int preferredCapacity) {
        RequestStream stream = new RequestStream(previousNumber, preferredCapacity, engineWakeup);
        channel.stream = stream;
        engineWakeup.run();
        return stream;
    }

    /** No append fails, but the adapter takes no new input while this is false. */
    public boolean hasCapacity() {
        return entries.hasCapacity();
    }

    /** Returns how many reports may follow {@code lastAppendedSequence} before the state machine applies more. */
    public long pollReportWindow(long lastAppendedSequence) {
        long unappliedCount = Math.max(0, lastAppendedSequence - getLastReportSequence());
        boolean isFull = unappliedCount >= maxUnappliedReports;
        if (channel.isReportWindowFull != isFull) {
            channel.isReportWindowFull = isFull;
            // The engine stage may have applied the reports before it could see the flag.
            return pollReportWindow(lastAppendedSequence);
        }
        return isFull ? 0 : maxUnappliedReports - unappliedCount;
    }

    /** Appends a report that is not an execution. */
    public void appendOrderReport(VenueReport report) {
        traffic.recordReport(report.getType());
        appendToRun(report);
    }

    /** Appends an execution whose encoded account and symbol names are at the given offsets of {@code names}. */
    public void appendExecution(VenueReport report, byte[] names, int accountOffset, int symbolOffset) {
        ReferenceSnapshot referenceData = getReferenceData();
        report.accountId = referenceData.accounts().findId(names, accountOffset);
        report.symbolId = referenceData.symbols().findId(names, symbolOffset);
        if (ReportRunWriter.isEncodable(report)) {
            appendToRun(report);
            return;
        }
        claimEntry(new ExecutionReportEntryEncoder())
                .sessionId(sessionId)
                .sequence(report.sequence)
                .orderId(report.orderId)
                .clientOrderId(report.clientOrderId)
                .executionId(report.executionId)
                .quantity(report.quantity)
                .price(report.price)
                .putAccount(names, accountOffset)
                .putSymbol(names, symbolOffset)
                .tradingDay(report.tradingDay)
                .strategyId(report.strategyId)
                .type(report.getType())
                .side(report.getSide());
    }

    /** Records that a request was not sent, which ends a new order or replace. Only {@link FencingModel#EPOCH} can prove that. */
    public void appendOmission(long requestNumber) {
        if (fencingModel != FencingModel.EPOCH) {
            throw new IllegalStateException(
                    "fencingModel " + fencingModel + " cannot prove requestNumber " + requestNumber + " unsent");
        }
        appendWithheldRequest(requestNumber);
    }

    /** Appends an entry that changes the session's replicated state, and wraps {@code encoder} around its body. */
    public <T extends MessageEncoderFlyweight> T claimEntry(T encoder) {
        flushReports();
        return entries.claimMessage(encoder);
    }

    /** As {@link #claimEntry}, for an entry whose body is already encoded. */
    public void appendEntry(int type, byte[] body, int length) {
        flushReports();
        copyEntry(type, body, length);
    }

    /** Until an adapter has declared its venue's features, an order with any is denied. */
    public void appendFeatures(VenueFeatures features) {
        features.encodeFields(claimEntry(new VenueFeaturesEntryEncoder())).sessionId(sessionId);
    }

    void appendWithheldRequest(long requestNumber) {
        claimEntry(withheldEntry).sessionId(sessionId).requestNumber(requestNumber);
    }

    void appendMessage(InboundMessage message) {
        if (AnswerRunWriter.isEncodable(message)) {
            while (!answerRun.tryAppendMessage(message)) {
                flushReports();
            }
            return;
        }
        flushReports();
        int offset = entries.claimFrame(
                InboundMessageCodec.getEntryType(message), InboundMessageCodec.computeBodyLength(message));
        messageCodec.encodeBody(sessionId, message, entries.getBuffer(), offset);
    }

    boolean isStandingBy() {
        return channel.isStandingBy;
    }

    boolean isInputPaused() {
        return channel.isInputPaused;
    }

    boolean hasUnansweredCancel() {
        return channel.hasUnansweredCancel;
    }

    boolean mayConnect() {
        return channel.mayConnect;
    }

    OutboundStream openOutboundStream(long epoch, long logonNumber, boolean hasThrottle) {
        OutboundStream stream = new OutboundStream(epoch, logonNumber, hasThrottle, engineWakeup);
        channel.outboundStream = stream;
        return stream;
    }

    void closeOutboundStream() {
        traffic.discardSample();
        channel.outboundStream = null;
    }

    /** Ends the open run of reports. */
    void flushReports() {
        if (!run.isEmpty()) {
            copyEntry(ReportRunEntryEncoder.TEMPLATE_ID, run.getBytes(), run.getLength());
            run.clear();
        }
        if (!answerRun.isEmpty()) {
            copyEntry(AnswerRunEntryEncoder.TEMPLATE_ID, answerRun.getBytes(), answerRun.getLength());
            answerRun.clear();
        }
    }

    void setState(ReplicatedSessionState newState) {
        state = newState;
    }

    private void copyEntry(int type, byte[] body, int length) {
        int offset = entries.claimFrame(type, length);
        System.arraycopy(body, 0, entries.getBytes(), offset, length);
    }

    private void appendToRun(VenueReport report) {
        while (!run.tryAppendReport(report)) {
            flushReports();
        }
    }
}
