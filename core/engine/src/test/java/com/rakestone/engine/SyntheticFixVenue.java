package com.rakestone.engine;

import com.rakestone.engine.api.OutboundCursor;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.engine.table.Hashes;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;

/** One FIX session of a {@link SyntheticLoad}. It answers each request with the fields that a real venue sends. */
final class SyntheticFixVenue {
    private static final long START_TIME_NS = 1_800_000_000_000_000_000L;

    private final InboundMessage message = new InboundMessage();
    private final OutboundMessage request = new OutboundMessage();
    private final OutboundCursor cursor = new OutboundCursor(1, 1);
    private final StringBuilder venueOrderId = new StringBuilder();
    private final StringBuilder venueExecutionId = new StringBuilder();
    private final Long2LongHashMap filledQuantities = new Long2LongHashMap(0);
    private final OutboundQueue queue;
    private final Consumer<InboundMessage> receiver;

    /** The Logon reply and one Heartbeat precede the load. */
    private long lastSequenceNumber = 2;

    SyntheticFixVenue(OutboundQueue queue, Consumer<InboundMessage> receiver) {
        this.queue = queue;
        this.receiver = receiver;
    }

    void answerRequests() {
        while (cursor.hasNextMessage(queue)) {
            cursor.copyNextMessage(queue, request);
            if (request.hasRequest()) {
                answerRequest(request.getWords());
            }
        }
    }

    void fillOrder(int strategyId, long orderId, long currentId, long attributes, long quantity, long price) {
        filledQuantities.put(computeKey(strategyId, orderId), quantity);
        startReport(InboundType.FILLED, strategyId, currentId, currentId);
        message.executionId = lastSequenceNumber;
        message.quantity = quantity;
        message.price = price;
        message.side = OrderTerms.getSide(attributes);
        message.accountId = 1 + strategyId;
        message.symbolId = OrderTerms.getSymbolId(attributes);
        sendReport(VenueOrderStatus.WORKING, SyntheticLoad.QUANTITY, price, quantity);
    }

    private void answerRequest(long[] words) {
        int strategyId = RequestRecord.getStrategyId(words, 0);
        long key = computeKey(strategyId, RequestRecord.getOrderId(words, 0));
        long requestId = RequestRecord.getClientOrderId(words, 0);
        boolean isNew = request.getType() == OutboundMessage.Type.NEW_ORDER;
        boolean isCancel = request.getType() == OutboundMessage.Type.CANCEL;
        startReport(
                isNew ? InboundType.ACCEPTED : isCancel ? InboundType.CANCELED : InboundType.REPLACED,
                strategyId,
                isCancel ? request.getArgument() : requestId,
                requestId);
        if (!isNew) {
            message.originalId.setId(EngineFixture.FIRST_DAY, strategyId, request.getArgument());
        }
        sendReport(
                isCancel ? VenueOrderStatus.CANCELED : VenueOrderStatus.WORKING,
                RequestRecord.getQuantity(words, 0),
                RequestRecord.getPrice(words, 0),
                isCancel ? filledQuantities.remove(key) : filledQuantities.get(key));
    }

    private void startReport(InboundType type, int strategyId, long clientOrderId, long requestId) {
        message.reset(type, ++lastSequenceNumber, false);
        message.hasOrderState = true;
        message.tradingDay = EngineFixture.FIRST_DAY;
        message.strategyId = strategyId;
        message.clientOrderId = clientOrderId;
        message.requestId.setId(EngineFixture.FIRST_DAY, strategyId, requestId);
        message.transactTimeNs = START_TIME_NS + 1000 * lastSequenceNumber;
        venueOrderId.setLength(0);
        message.venueOrderId = venueOrderId.append(10_000_000 + clientOrderId % 10_000_000);
        venueExecutionId.setLength(0);
        message.venueExecutionId = venueExecutionId.append(100_000_000_000L + lastSequenceNumber);
    }

    private void sendReport(VenueOrderStatus status, long quantity, long price, long filledQuantity) {
        message.orderStatus = status;
        message.orderQuantity = quantity;
        message.orderPrice = price;
        message.cumulativeQuantity = filledQuantity;
        message.leavesQuantity = status == VenueOrderStatus.CANCELED ? 0 : quantity - filledQuantity;
        message.averagePrice = filledQuantity == 0 ? 0 : price;
        receiver.accept(message);
    }

    private static long computeKey(int strategyId, long orderId) {
        return Hashes.combineHash(Hashes.combineHash(0, strategyId), orderId);
    }
}
