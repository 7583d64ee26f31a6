package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.OutboundCursor;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.protocol.AnswerRunWriter;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.SlotRecord;
import com.rakestone.protocol.sbe.AnswerRunEntryEncoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.OrderWithheldEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import com.rakestone.protocol.sbe.SessionControlEntryEncoder;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/** The primary's end of a sequenced session: it journals connections and inbound messages, and reads the output. */
final class SequencedLink {
    static final int SESSION_ID = 1;
    static final int REPORT_TIMEOUT_MS = 2000;

    final EngineFixture fixture;
    final int sessionId;
    final OutboundQueue queue;
    SequenceResetPolicy resetPolicy = SequenceResetPolicy.NEVER;
    int maxRequestsPerSecond;
    boolean sendsOrderIds;
    int tradingDay = EngineFixture.FIRST_DAY;

    /** The number of the next message of {@link #receive}. */
    long nextInboundNumber = 1;

    private OutboundCursor cursor = new OutboundCursor(0, 0);
    private long logonNumber;

    SequencedLink(EngineFixture fixture) {
        this(fixture, SESSION_ID);
    }

    SequencedLink(EngineFixture fixture, int sessionId) {
        this.sessionId = sessionId;
        this.fixture = fixture;
        queue = fixture.engine.getOutboundQueue(sessionId);
    }

    /** Returns text such as {@code 3 NEW_ORDER 7} or {@code 4 CANCEL 8 of 7 resent}. */
    static String describeMessage(OutboundMessage message) {
        String detail = switch (message.getType()) {
            case GAP_FILL, LOGOUT, TEST_REQUEST -> "";
            case NEW_ORDER -> " " + RequestRecord.getClientOrderId(message.getWords(), 0);
            case CANCEL, REPLACE ->
                " " + RequestRecord.getClientOrderId(message.getWords(), 0) + " of " + message.getArgument();
            default -> message.getArgument() == 0 ? "" : " " + message.getArgument();
        };
        boolean isResent = message.isPossibleDuplicate() && message.getType() != OutboundMessage.Type.GAP_FILL;
        return message.getSequenceNumber() + " " + message.getType() + detail + (isResent ? " resent" : "");
    }

    void connect() {
        cursor = new OutboundCursor(fixture.epoch, ++logonNumber);
        applyControl(SessionControlType.CONNECT);
        if (sendsOrderIds) {
            applyControl(SessionControlType.ORDER_IDS);
        }
    }

    /** Connects to a venue that has no gap, and discards the output. */
    void logOn() {
        connect();
        receive(InboundType.LOGON, 0);
        confirmSlots();
        takeMessages();
    }

    /** Answers the TestRequest in the last slot. */
    void confirmSlots() {
        receive(InboundType.HEARTBEAT, queue.getNextSlot() - 1);
    }

    List<Event> applyControl(SessionControlType type) {
        return fixture.applyEntry(new SessionControlEntryEncoder()
                .wrap(fixture.body, 0)
                .logonNumber(logonNumber)
                .heartbeatIntervalMs(1000)
                .reportTimeoutMs(REPORT_TIMEOUT_MS)
                .maxRequestsPerSecond(maxRequestsPerSecond)
                .sessionId(sessionId)
                .type(type)
                .resetPolicy(resetPolicy));
    }

    List<Event> fireTimer(long elapsedMs) {
        fixture.advanceTime(TimeUnit.MILLISECONDS.toNanos(elapsedMs));
        return applyControl(SessionControlType.TIMER);
    }

    /** Returns what an adapter would write now. A withheld request becomes a gap fill, which is journaled. */
    List<OutboundMessage> takeOutput() {
        List<OutboundMessage> messages = new ArrayList<>();
        while (cursor.hasNextMessage(queue)) {
            OutboundMessage message = new OutboundMessage();
            copyNextMessage(message);
            messages.add(message);
            if (message.hasRequest() && RequestRecord.isWithheld(message.getWords(), 0, fixture.wallClockNs)) {
                message.convertToGapFill();
                fixture.applyEntry(new OrderWithheldEntryEncoder()
                        .wrap(fixture.body, 0)
                        .sessionId(sessionId)
                        .requestNumber(RequestRecord.getNumber(message.getWords(), 0)));
            }
        }
        return messages;
    }

    /** A slot's record must have the values of its general form. */
    private void copyNextMessage(OutboundMessage target) {
        long[] record = new long[SlotRecord.WORD_COUNT];
        if (cursor.copyNextRecords(queue, 1, record) == 0) {
            cursor.copyNextMessage(queue, target);
            return;
        }
        SlotRecord.decodeMessage(record, 0, target);
        OutboundMessage expected = new OutboundMessage();
        queue.copySlot(target.getSequenceNumber(), false, expected);
        assertThat(target.getWords()).isEqualTo(expected.getWords());
        assertThat(listValues(target)).isEqualTo(listValues(expected));
    }

    private static List<Object> listValues(OutboundMessage message) {
        return List.of(
                message.getType(),
                message.getArgument(),
                message.getOriginalSendingTimeNs(),
                message.getResetCount(),
                message.findExtraFields() == null,
                message.appendVenueOrderId(new StringBuilder()).toString());
    }

    List<String> takeMessages() {
        return takeOutput().stream().map(SequencedLink::describeMessage).toList();
    }

    List<Event> applyMessage(InboundMessage message) {
        return fixture.applyFrame(encodeEntry(sessionId, message));
    }

    /** Returns the entry that a gateway journals for {@code message} alone. */
    static byte[] encodeEntry(int sessionId, InboundMessage message) {
        AnswerRunWriter run = new AnswerRunWriter(sessionId);
        if (AnswerRunWriter.isEncodable(message) && run.tryAppendMessage(message)) {
            return encodeRun(run);
        }
        int bodyLength = InboundMessageCodec.computeBodyLength(message);
        UnsafeBuffer frame = new UnsafeBuffer(new byte[Frame.HEADER_LENGTH + bodyLength]);
        int bodyOffset = Frame.putHeader(frame, 0, InboundMessageCodec.getEntryType(message), bodyLength);
        new InboundMessageCodec().encodeBody(sessionId, message, frame, bodyOffset);
        return frame.byteArray();
    }

    static byte[] encodeRun(AnswerRunWriter run) {
        UnsafeBuffer frame = new UnsafeBuffer(new byte[Frame.HEADER_LENGTH + run.getLength()]);
        frame.putBytes(
                Frame.putHeader(frame, 0, AnswerRunEntryEncoder.TEMPLATE_ID, run.getLength()),
                run.getBytes(),
                0,
                run.getLength());
        return frame.byteArray();
    }

    /** {@code argument} is the client order ID of strategy 1 if {@code type} names an order. */
    List<Event> receive(InboundType type, long argument, Consumer<InboundMessage> modifier) {
        InboundMessage message = new InboundMessage().reset(type, nextInboundNumber++, false);
        message.argument = argument;
        message.clientOrderId = argument;
        message.tradingDay = tradingDay;
        message.strategyId = 1;
        modifier.accept(message);
        return applyMessage(message);
    }

    List<Event> receive(InboundType type, long argument) {
        return receive(type, argument, message -> {});
    }

    List<Event> receive(InboundType type, long argument, Reason reason) {
        return receive(type, argument, message -> message.reason = reason);
    }

    /** Receives a PossDup message with the number {@code sequenceNumber}. */
    List<Event> receiveResent(long sequenceNumber, InboundType type, long argument) {
        nextInboundNumber--;
        return receive(type, argument, message -> {
            message.sequenceNumber = sequenceNumber;
            message.isPossibleDuplicate = true;
        });
    }

    /** Receives an execution of a buy of XYZ for MAIN at the price 20. */
    List<Event> receiveExecution(InboundType type, long orderId, long executionId, long referencedId, long quantity) {
        return receive(type, orderId, message -> {
            message.executionId = executionId;
            message.referencedExecutionId = referencedId;
            message.quantity = quantity;
            message.price = 20;
            message.side = Side.BUY;
            message.accountId = fixture.output.referenceData.accounts().findId("MAIN");
            message.symbolId = fixture.output.referenceData.symbols().findId("XYZ");
        });
    }
}
