package com.rakestone.venue;

import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.protocol.sbe.VenueCancelOrderEncoder;
import com.rakestone.protocol.sbe.VenueDirectCancelEncoder;
import com.rakestone.protocol.sbe.VenueDirectCancelReplyDecoder;
import com.rakestone.protocol.sbe.VenueEndOfDayEncoder;
import com.rakestone.protocol.sbe.VenueExecutionReportDecoder;
import com.rakestone.protocol.sbe.VenueHeartbeatDecoder;
import com.rakestone.protocol.sbe.VenueHeartbeatEncoder;
import com.rakestone.protocol.sbe.VenueLogonAcceptedDecoder;
import com.rakestone.protocol.sbe.VenueLogonEncoder;
import com.rakestone.protocol.sbe.VenueLogonRefusedDecoder;
import com.rakestone.protocol.sbe.VenueNewOrderEncoder;
import com.rakestone.protocol.sbe.VenueOrderReportDecoder;
import com.rakestone.protocol.sbe.VenueReplaceOrderEncoder;
import com.rakestone.protocol.sbe.VenueStatusQueryEncoder;
import com.rakestone.protocol.sbe.VenueStatusReplyDecoder;
import com.rakestone.transport.Connection;
import com.rakestone.transport.FrameHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Sends venue messages for one strategy, and renders what it receives as text. */
final class FakeGateway {
    static final int STRATEGY_ID = 9;
    private static final int TRADING_DAY = 20270108;

    final Connection connection;
    private final IntSupplier venueDutyCycle;
    long nextRequestNumber = 1;
    long incarnation;
    String symbol = "ABC";
    TimeInForce timeInForce = TimeInForce.DAY;
    OrderInstructions instructions = OrderInstructions.NONE;

    FakeGateway(Connection connection, IntSupplier venueDutyCycle) {
        this.connection = connection;
        this.venueDutyCycle = venueDutyCycle;
    }

    FakeGateway sendLogon(int sessionId, long epoch, long logonNumber, long lastReportSequence) {
        connection
                .claimMessage(new VenueLogonEncoder())
                .sessionId(sessionId)
                .epoch(epoch)
                .logonNumber(logonNumber)
                .lastReportSequence(lastReportSequence)
                .incarnation(incarnation)
                .cancelsOrders((short) 0);
        return this;
    }

    FakeGateway sendOrder(long clientOrderId, Side side, long quantity, long price) {
        int length = VenueNewOrderEncoder.BLOCK_LENGTH + (instructions.isEmpty() ? 0 : OrderInstructions.LENGTH);
        int offset = connection.claim(VenueNewOrderEncoder.TEMPLATE_ID, length);
        if (!instructions.isEmpty()) {
            byte[] bytes = new byte[OrderInstructions.LENGTH];
            instructions.copyTo(bytes, 0);
            connection.getSendBuffer().putBytes(offset + VenueNewOrderEncoder.BLOCK_LENGTH, bytes);
        }
        new VenueNewOrderEncoder()
                .wrap(connection.getSendBuffer(), offset)
                .requestNumber(nextRequestNumber++)
                .clientOrderId(clientOrderId)
                .quantity(quantity)
                .price(price)
                .account("FUND")
                .symbol(symbol)
                .tradingDay(TRADING_DAY)
                .strategyId(STRATEGY_ID)
                .side(side)
                .timeInForce(timeInForce);
        return this;
    }

    /** Sends a buy that no background order reaches. */
    FakeGateway sendRestingOrder(long clientOrderId) {
        return sendOrder(clientOrderId, Side.BUY, 100, VenueFixture.getPrice(-10));
    }

    FakeGateway sendCancel(long clientOrderId, long orderId) {
        connection
                .claimMessage(new VenueCancelOrderEncoder())
                .requestNumber(nextRequestNumber++)
                .clientOrderId(clientOrderId)
                .orderId(orderId)
                .tradingDay(TRADING_DAY)
                .strategyId(STRATEGY_ID);
        return this;
    }

    FakeGateway sendReplace(long clientOrderId, long orderId, long quantity, long price) {
        connection
                .claimMessage(new VenueReplaceOrderEncoder())
                .requestNumber(nextRequestNumber++)
                .clientOrderId(clientOrderId)
                .orderId(orderId)
                .quantity(quantity)
                .price(price)
                .tradingDay(TRADING_DAY)
                .strategyId(STRATEGY_ID);
        return this;
    }

    FakeGateway sendEndOfDay() {
        connection
                .claimMessage(new VenueEndOfDayEncoder())
                .requestNumber(nextRequestNumber++)
                .tradingDay(TRADING_DAY);
        return this;
    }

    FakeGateway sendDirectCancel(int sessionId) {
        connection.claimMessage(new VenueDirectCancelEncoder()).sessionId(sessionId);
        return this;
    }

    FakeGateway sendHeartbeat() {
        connection.claimMessage(new VenueHeartbeatEncoder());
        return this;
    }

    /** Asks about requests whose client order IDs are expected to equal their numbers. */
    FakeGateway sendStatusQuery(long... requestNumbers) {
        VenueStatusQueryEncoder query = new VenueStatusQueryEncoder().wrap(new ExpandableArrayBuffer(), 0);
        VenueStatusQueryEncoder.RequestsEncoder requests = query.requestsCount(requestNumbers.length);
        for (long number : requestNumbers) {
            requests.next().requestNumber(number).clientOrderId(number).strategyId(STRATEGY_ID);
        }
        connection.offer(query.sbeTemplateId(), query.buffer(), 0, query.encodedLength());
        return this;
    }

    /** Runs the venue until it is idle, and returns the messages received since the last call. */
    List<String> receiveMessages() {
        List<String> messages = new ArrayList<>();
        FrameHandler handler = (type, buffer, offset, length) ->
                messages.add(renderMessage(type, new UnsafeBuffer(buffer, offset, length)));
        int workCount;
        do {
            workCount = connection.flush() + venueDutyCycle.getAsInt() + connection.poll(handler);
        } while (workCount > 0);
        return messages;
    }

    private static String renderMessage(int type, DirectBuffer body) {
        return switch (type) {
            case VenueHeartbeatDecoder.TEMPLATE_ID -> "HEARTBEAT";
            case VenueLogonAcceptedDecoder.TEMPLATE_ID -> {
                VenueLogonAcceptedDecoder reply = new VenueLogonAcceptedDecoder().wrap(body, 0, 0, 0);
                yield "LOGON_ACCEPTED request=%d report=%d throttle=%d"
                        .formatted(reply.lastRequestNumber(), reply.lastReportSequence(), reply.maxRequestsPerSecond());
            }
            case VenueLogonRefusedDecoder.TEMPLATE_ID ->
                "LOGON_REFUSED epoch="
                        + new VenueLogonRefusedDecoder().wrap(body, 0, 0, 0).epoch();
            case VenueDirectCancelReplyDecoder.TEMPLATE_ID ->
                "DIRECT_CANCEL count="
                        + new VenueDirectCancelReplyDecoder()
                                .wrap(body, 0, 0, 0)
                                .canceledCount();
            case VenueOrderReportDecoder.TEMPLATE_ID -> {
                VenueOrderReportDecoder report = new VenueOrderReportDecoder().wrap(body, 0, 0, 0);
                String reason = report.reason() == Reason.NONE ? "" : " " + report.reason();
                yield "#%d %s order=%d request=%d%s"
                        .formatted(report.sequence(), report.type(), report.orderId(), report.requestNumber(), reason);
            }
            case VenueExecutionReportDecoder.TEMPLATE_ID -> {
                VenueExecutionReportDecoder report = new VenueExecutionReportDecoder().wrap(body, 0, 0, 0);
                yield "#%d %s id=%d %s %s %d@%s"
                        .formatted(
                                report.sequence(),
                                report.type(),
                                report.clientOrderId(),
                                report.account(),
                                report.symbol(),
                                report.quantity(),
                                Prices.format(report.price()));
            }
            case VenueStatusReplyDecoder.TEMPLATE_ID -> {
                StringBuilder text = new StringBuilder("STATUS");
                new VenueStatusReplyDecoder()
                        .wrap(body, 0, 0, 0)
                        .requests()
                        .forEach(request -> text.append(" " + request.requestNumber() + "=" + request.status()));
                yield text.toString();
            }
            default -> throw new AssertionError("unexpected frame type " + type);
        };
    }
}
