package com.rakestone.engine;

import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * A model of a FIX acceptor with the behaviour of QuickFIX/J. It accepts a Logon whose number is too high, queues later
 * messages behind the gap, reads sockets that it has timed out, and gap-fills its own Rejects on replay.
 */
final class SequencedVenue {
    /** One TCP connection. The queues hold what is in flight. */
    static final class Socket {
        final Queue<OutboundMessage> toVenue = new ArrayDeque<>();
        final Queue<InboundMessage> toGateway = new ArrayDeque<>();
        boolean isLoggedOn;
        boolean isRefused;
    }

    static final class Order {
        long currentId;
        long quantity;
        long filledQuantity;
        boolean isOpen = true;
    }

    final Map<Long, Order> ordersById = new TreeMap<>();
    final List<Long> receivedRequestIds = new ArrayList<>();
    double rejectProbability;
    Socket activeSocket;

    private final SplittableRandom random;
    private final List<InboundMessage> sentMessages = new ArrayList<>();
    private final Map<Long, OutboundMessage> queuedMessages = new HashMap<>();
    private long expectedNumber = 1;
    private boolean isResendRequested;

    SequencedVenue(SplittableRandom random) {
        this.random = random;
    }

    void readMessage(Socket socket) {
        OutboundMessage message = socket.toVenue.poll();
        if (message == null || (!socket.isLoggedOn && !tryAcceptLogon(socket, message))) {
            return;
        }
        if (message.getType() == OutboundMessage.Type.RESEND_REQUEST) {
            resendMessages(message.getArgument());
        }
        if (message.getSequenceNumber() >= expectedNumber) {
            queuedMessages.put(message.getSequenceNumber(), message);
        }
        while (queuedMessages.containsKey(expectedNumber)) {
            processMessage(queuedMessages.remove(expectedNumber++));
        }
        if (!queuedMessages.isEmpty() && !isResendRequested) {
            sendMessage(InboundType.RESEND_REQUEST, expectedNumber);
        }
        isResendRequested = !queuedMessages.isEmpty();
    }

    void fillOrder(Order order) {
        if (order.isOpen) {
            InboundMessage fill = sendMessage(InboundType.FILLED, order.currentId);
            fill.executionId = fill.sequenceNumber;
            fill.quantity = 1;
            fill.price = 20;
            fill.side = Side.BUY;
            fill.accountId = 0;
            fill.symbolId = 0;
            order.isOpen = ++order.filledQuantity < order.quantity;
        }
    }

    private boolean tryAcceptLogon(Socket socket, OutboundMessage message) {
        socket.isRefused |= activeSocket != null
                || message.getType() != OutboundMessage.Type.LOGON
                || message.getSequenceNumber() < expectedNumber;
        if (!socket.isRefused) {
            socket.isLoggedOn = true;
            activeSocket = socket;
            queuedMessages.clear();
            isResendRequested = false;
            sendMessage(InboundType.LOGON, 0);
        }
        return !socket.isRefused;
    }

    private void processMessage(OutboundMessage message) {
        if (message.getType() == OutboundMessage.Type.TEST_REQUEST) {
            sendMessage(InboundType.HEARTBEAT, message.getArgument());
        } else if (message.hasRequest() && message.getType() != OutboundMessage.Type.GAP_FILL) {
            processRequest(message);
        }
    }

    private void processRequest(OutboundMessage message) {
        long orderId = RequestRecord.getOrderId(message.getWords(), 0);
        long requestId = RequestRecord.getClientOrderId(message.getWords(), 0);
        if (random.nextDouble() < rejectProbability) {
            sendMessage(InboundType.MESSAGE_REJECT, message.getSequenceNumber());
            return;
        }
        if (requestId != 0) {
            receivedRequestIds.add(requestId);
        }
        if (message.getType() == OutboundMessage.Type.NEW_ORDER) {
            Order order = new Order();
            order.currentId = orderId;
            order.quantity = RequestRecord.getQuantity(message.getWords(), 0);
            ordersById.put(orderId, order);
            sendMessage(InboundType.ACCEPTED, orderId);
        } else {
            amendOrder(ordersById.get(orderId), requestId, message);
        }
    }

    /** A request must name the order's current ID. */
    private void amendOrder(Order order, long requestId, OutboundMessage message) {
        boolean isCancel = message.getType() == OutboundMessage.Type.CANCEL;
        long quantity = RequestRecord.getQuantity(message.getWords(), 0);
        boolean isKnown = order != null && order.currentId == message.getArgument();
        if (!isKnown || !order.isOpen || (!isCancel && quantity <= order.filledQuantity)) {
            InboundMessage reject = isCancel
                    ? sendMessage(InboundType.CANCEL_REJECTED, message.getArgument())
                    : sendMessage(InboundType.REPLACE_REJECTED, requestId);
            reject.reason = isKnown ? Reason.TOO_LATE : Reason.UNKNOWN_ORDER;
        } else if (isCancel) {
            order.isOpen = false;
            sendMessage(InboundType.CANCELED, order.currentId);
        } else {
            order.currentId = requestId;
            order.quantity = quantity;
            sendMessage(InboundType.REPLACED, requestId);
        }
    }

    private InboundMessage sendMessage(InboundType type, long argument) {
        InboundMessage message = createMessage(type, sentMessages.size() + 1L, false, argument);
        sentMessages.add(message);
        if (activeSocket != null) {
            activeSocket.toGateway.add(message);
        }
        return message;
    }

    private void resendMessages(long beginNumber) {
        for (long number = beginNumber; activeSocket != null && number <= sentMessages.size(); number++) {
            InboundMessage original = sentMessages.get((int) number - 1);
            InboundMessage copy = original.isReport()
                    ? createMessage(original.type, number, true, original.clientOrderId)
                    : createMessage(InboundType.GAP_FILL, number, true, number + 1);
            copy.reason = original.reason;
            copy.executionId = original.executionId;
            copy.quantity = original.quantity;
            copy.price = original.price;
            copy.side = original.side;
            copy.accountId = original.accountId;
            copy.symbolId = original.symbolId;
            activeSocket.toGateway.add(copy);
        }
    }

    private static InboundMessage createMessage(InboundType type, long number, boolean isResent, long argument) {
        InboundMessage message = new InboundMessage().reset(type, number, isResent);
        message.argument = argument;
        message.clientOrderId = argument;
        message.strategyId = 1;
        message.tradingDay = EngineFixture.FIRST_DAY;
        return message;
    }
}
