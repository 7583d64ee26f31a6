package com.rakestone.warmup;

import com.rakestone.engine.api.OutboundCursor;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.protocol.AnswerRunWriter;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.TextView;
import com.rakestone.protocol.sbe.AnswerRunEntryEncoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import com.rakestone.protocol.sbe.SessionControlEntryEncoder;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import org.agrona.concurrent.UnsafeBuffer;

/** Logs on, and answers with the entries of the FIX adapter. */
final class FixReplayVenue implements ReplayVenue {
    private static final long LOGON_NUMBER = 1;
    private static final int HEARTBEAT_INTERVAL_MS = 30_000;
    private static final int MAX_BODY_LENGTH = 1024;
    private static final TextView VENUE_ID = TextView.copyOf("1234567890");

    private final WarmUpEngine target;
    private final int sessionId;
    private final OutboundQueue queue;
    private final AnswerRunWriter run;
    private final OutboundCursor cursor = new OutboundCursor(WarmUpEngine.EPOCH, LOGON_NUMBER);
    private final SessionControlEntryEncoder control = new SessionControlEntryEncoder();
    private final OutboundMessage request = new OutboundMessage();
    private final InboundMessage message = new InboundMessage();
    private final InboundMessageCodec codec = new InboundMessageCodec();
    private final UnsafeBuffer body = new UnsafeBuffer(new byte[MAX_BODY_LENGTH]);
    private long lastSequenceNumber;

    FixReplayVenue(WarmUpEngine target, int sessionId) {
        this.target = target;
        this.sessionId = sessionId;
        queue = target.engine.getOutboundQueue(sessionId);
        run = new AnswerRunWriter(sessionId);
        appendControl(SessionControlType.CONNECT);
        target.applyBatch();
        while (cursor.hasNextMessage(queue)) {
            appendAnswers();
            target.applyBatch();
        }
    }

    @Override
    public void appendAnswers() {
        while (cursor.hasNextMessage(queue)) {
            cursor.copyNextMessage(queue, request);
            switch (request.getType()) {
                case LOGON -> appendSessionMessage(InboundType.LOGON, 0);
                case TEST_REQUEST -> appendSessionMessage(InboundType.HEARTBEAT, request.getArgument());
                case NEW_ORDER -> acceptOrder();
                case CANCEL -> confirmAmendment(InboundType.CANCELED);
                case REPLACE -> confirmAmendment(InboundType.REPLACED);
                default -> throw new IllegalStateException("the warm-up's venue got a " + request.getType());
            }
        }
        appendRun();
    }

    @Override
    public void appendTimer() {
        appendControl(SessionControlType.TIMER);
    }

    private void appendControl(SessionControlType type) {
        target.appendEntry(control)
                .logonNumber(LOGON_NUMBER)
                .heartbeatIntervalMs(HEARTBEAT_INTERVAL_MS)
                .sessionId(sessionId)
                .type(type)
                .resetPolicy(SequenceResetPolicy.NEVER);
    }

    private void appendSessionMessage(InboundType type, long argument) {
        message.reset(type, ++lastSequenceNumber, false).argument = argument;
        appendMessage();
    }

    private void acceptOrder() {
        startReport(InboundType.ACCEPTED, 0);
        appendMessage();
        long orderId = message.clientOrderId;
        long filledQuantity = ReplayVenue.isFilledCompletely(orderId) ? message.orderQuantity : getFilledQuantity();
        if (filledQuantity > 0) {
            long attributes = RequestRecord.getAttributes(request.getWords(), request.getOffset());
            startReport(InboundType.FILLED, filledQuantity);
            message.executionId = message.sequenceNumber;
            message.quantity = filledQuantity;
            message.price = message.orderPrice;
            message.side = OrderTerms.getSide(attributes);
            message.accountId = RequestRecord.getAccountId(request.getWords(), request.getOffset());
            message.symbolId = OrderTerms.getSymbolId(attributes);
            message.orderStatus = message.leavesQuantity == 0 ? VenueOrderStatus.FILLED : VenueOrderStatus.WORKING;
            appendMessage();
        } else if (ReplayVenue.isImmediate(orderId)) {
            startReport(InboundType.CANCELED, 0);
            message.reason = Reason.IOC_EXPIRED;
            message.orderStatus = VenueOrderStatus.CANCELED;
            message.leavesQuantity = 0;
            appendMessage();
        }
    }

    private void confirmAmendment(InboundType type) {
        startReport(type, getFilledQuantity());
        message.originalId.setId(message.tradingDay, message.strategyId, request.getArgument());
        if (type == InboundType.CANCELED) {
            message.clientOrderId = request.getArgument();
            message.orderStatus = VenueOrderStatus.CANCELED;
            message.leavesQuantity = 0;
        }
        appendMessage();
    }

    private long getFilledQuantity() {
        return ReplayVenue.getFilledQuantity(RequestRecord.getOrderId(request.getWords(), request.getOffset()));
    }

    private void startReport(InboundType type, long cumulativeQuantity) {
        long[] words = request.getWords();
        int offset = request.getOffset();
        message.resetReport(++lastSequenceNumber, false, VENUE_ID, VENUE_ID, "");
        message.type = type;
        message.transactTimeNs = request.getOriginalSendingTimeNs();
        message.tradingDay = RequestRecord.getTradingDay(words, offset);
        message.strategyId = RequestRecord.getStrategyId(words, offset);
        message.clientOrderId = RequestRecord.getClientOrderId(words, offset);
        message.requestId.setId(message.tradingDay, message.strategyId, message.clientOrderId);
        message.hasOrderState = true;
        message.orderStatus = VenueOrderStatus.WORKING;
        message.orderQuantity = RequestRecord.getQuantity(words, offset);
        message.orderPrice = RequestRecord.getPrice(words, offset);
        message.cumulativeQuantity = cumulativeQuantity;
        message.leavesQuantity = message.orderQuantity - cumulativeQuantity;
        message.averagePrice = cumulativeQuantity == 0 ? 0 : message.orderPrice;
    }

    private void appendMessage() {
        if (AnswerRunWriter.isEncodable(message)) {
            while (!run.tryAppendMessage(message)) {
                appendRun();
            }
            return;
        }
        appendRun();
        codec.encodeBody(sessionId, message, body, 0);
        target.appendEntry(
                InboundMessageCodec.getEntryType(message),
                body.byteArray(),
                InboundMessageCodec.computeBodyLength(message));
    }

    private void appendRun() {
        if (!run.isEmpty()) {
            target.appendEntry(AnswerRunEntryEncoder.TEMPLATE_ID, run.getBytes(), run.getLength());
            run.clear();
        }
    }
}
