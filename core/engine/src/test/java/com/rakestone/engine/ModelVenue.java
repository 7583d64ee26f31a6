package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;

import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** A FIX venue's order book, with busts, restatements and refused cancels. A request must name the current ID. */
final class ModelVenue {
    static final long PRICE = 20;

    private record Fill(long executionId, long quantity) {}

    private static final class Order {
        final List<Fill> fills = new ArrayList<>();
        long currentId;
        long grossQuantity;
        long cumulativeQuantity;
        long leavesQuantity;
        VenueOrderStatus finalStatus = VenueOrderStatus.FILLED;

        VenueOrderStatus getStatus() {
            return leavesQuantity > 0 ? VenueOrderStatus.WORKING : finalStatus;
        }
    }

    /** The sent messages, whose numbers the reader assigns. */
    final Queue<InboundMessage> reports = new ArrayDeque<>();

    /** Whether busts restore quantity, and restatements raise it. The gateway raises a break for both. */
    boolean raisesQuantities;

    boolean refusesCancels = true;

    private final Map<Long, Order> ordersById = new TreeMap<>();
    private final SplittableRandom random;
    private long lastExecutionId;

    ModelVenue(SplittableRandom random) {
        this.random = random;
    }

    long sumWorkingQuantity() {
        return ordersById.values().stream()
                .mapToLong(order -> order.leavesQuantity)
                .sum();
    }

    long sumPosition() {
        return ordersById.values().stream()
                .flatMap(order -> order.fills.stream())
                .mapToLong(Fill::quantity)
                .sum();
    }

    void processMessage(OutboundMessage request) {
        long orderId = RequestRecord.getOrderId(request.getWords(), 0);
        switch (request.getType()) {
            case TEST_REQUEST -> {
                InboundMessage heartbeat = new InboundMessage().reset(InboundType.HEARTBEAT, 0, false);
                heartbeat.argument = request.getArgument();
                reports.add(heartbeat);
            }
            case NEW_ORDER -> {
                Order order = new Order();
                order.currentId = orderId;
                order.leavesQuantity = RequestRecord.getQuantity(request.getWords(), 0);
                ordersById.put(orderId, order);
                sendReport(InboundType.ACCEPTED, order);
            }
            case CANCEL, REPLACE -> amendOrder(request);
            default -> {}
        }
    }

    /** Fills, busts or restates one of the latest orders. */
    void changeRandomOrder() {
        List<Order> orders = List.copyOf(ordersById.values());
        if (orders.isEmpty()) {
            return;
        }
        Order order = orders.get(Math.max(0, orders.size() - random.nextInt(1, 8)));
        int choice = random.nextInt(8);
        if (choice < 2 && !order.fills.isEmpty()) {
            bustFill(order, order.fills.remove(random.nextInt(order.fills.size())));
        } else if (choice == 2 && order.leavesQuantity > 0) {
            order.leavesQuantity = random.nextLong(1, order.leavesQuantity + (raisesQuantities ? 3 : 1));
            sendReport(InboundType.RESTATED, order);
        } else if (order.leavesQuantity > 0) {
            Fill fill = new Fill(++lastExecutionId, random.nextLong(1, order.leavesQuantity + 1));
            order.fills.add(fill);
            order.grossQuantity += fill.quantity();
            order.cumulativeQuantity += fill.quantity();
            order.leavesQuantity -= fill.quantity();
            setTerms(sendReport(InboundType.FILLED, order), fill.executionId(), fill.quantity());
        }
    }

    private void bustFill(Order order, Fill fill) {
        order.cumulativeQuantity -= fill.quantity();
        if (raisesQuantities && order.finalStatus == VenueOrderStatus.FILLED) {
            order.leavesQuantity += fill.quantity();
        }
        InboundMessage bust = sendReport(InboundType.BUSTED, order);
        setTerms(bust, ++lastExecutionId, fill.quantity());
        bust.referencedExecutionId = fill.executionId();
    }

    private void amendOrder(OutboundMessage request) {
        boolean isCancel = request.getType() == OutboundMessage.Type.CANCEL;
        long requestId = RequestRecord.getClientOrderId(request.getWords(), 0);
        Order order = ordersById.values().stream()
                .filter(candidate -> candidate.currentId == request.getArgument())
                .findAny()
                .orElse(null);
        InboundMessage answer = order == null ? rejectUnknownOrder(isCancel) : answerRequest(order, request, isCancel);
        answer.clientOrderId = isCancel ? request.getArgument() : requestId;
        answer.originalId.setId(FIRST_DAY, 1, request.getArgument());
        answer.requestId.setId(
                FIRST_DAY,
                requestId == 0 ? FixOrderId.GATEWAY_STRATEGY_ID : 1,
                requestId == 0
                        ? FixOrderId.computeGatewayCancelId(SequencedLink.SESSION_ID, request.getSequenceNumber())
                        : requestId);
    }

    private InboundMessage answerRequest(Order order, OutboundMessage request, boolean isCancel) {
        // The gateway's quantity includes busted fills, so they are subtracted unless the venue restores them.
        long usedQuantity = raisesQuantities ? order.cumulativeQuantity : order.grossQuantity;
        long leavesQuantity = RequestRecord.getQuantity(request.getWords(), 0) - usedQuantity;
        if (order.leavesQuantity == 0
                || (isCancel ? (refusesCancels && random.nextInt(3) == 0) : leavesQuantity <= 0)) {
            return sendReject(isCancel, order.getStatus(), Reason.TOO_LATE);
        }
        if (isCancel) {
            order.leavesQuantity = 0;
            order.finalStatus = VenueOrderStatus.CANCELED;
            return sendReport(InboundType.CANCELED, order);
        }
        order.currentId = RequestRecord.getClientOrderId(request.getWords(), 0);
        order.leavesQuantity = leavesQuantity;
        return sendReport(InboundType.REPLACED, order);
    }

    private InboundMessage rejectUnknownOrder(boolean isCancel) {
        return sendReject(isCancel, VenueOrderStatus.REJECTED, Reason.UNKNOWN_ORDER);
    }

    private InboundMessage sendReject(boolean isCancel, VenueOrderStatus status, Reason reason) {
        InboundMessage reject =
                sendMessage(isCancel ? InboundType.CANCEL_REJECTED : InboundType.REPLACE_REJECTED, status);
        reject.reason = reason;
        return reject;
    }

    private InboundMessage sendReport(InboundType type, Order order) {
        InboundMessage report = sendMessage(type, order.getStatus());
        report.clientOrderId = order.currentId;
        report.requestId.setId(FIRST_DAY, 1, order.currentId);
        report.cumulativeQuantity = order.cumulativeQuantity;
        report.leavesQuantity = order.leavesQuantity;
        report.orderPrice = PRICE;
        return report;
    }

    private InboundMessage sendMessage(InboundType type, VenueOrderStatus status) {
        InboundMessage message = new InboundMessage().reset(type, 0, false);
        message.hasOrderState = true;
        message.tradingDay = FIRST_DAY;
        message.strategyId = 1;
        message.orderStatus = status;
        reports.add(message);
        return message;
    }

    private static void setTerms(InboundMessage execution, long executionId, long quantity) {
        execution.executionId = executionId;
        execution.quantity = quantity;
        execution.price = PRICE;
        execution.side = Side.BUY;
    }
}
