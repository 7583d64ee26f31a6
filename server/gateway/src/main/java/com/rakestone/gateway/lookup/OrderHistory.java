package com.rakestone.gateway.lookup;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionLookupEntryEncoder;
import com.rakestone.protocol.sbe.ImportLookupEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import java.util.HashSet;
import java.util.Set;
import org.agrona.collections.LongHashSet;

/** Collects what a strategy's events say about one order, and about the execution that a message names. */
public final class OrderHistory {
    final int strategyId;
    final long orderId;
    private final LongHashSet clientOrderIds = new LongHashSet();

    /** The IDs of replaces that the venue may have applied, although no indexed event has their quantities. */
    final LongHashSet unconfirmedIds = new LongHashSet();

    private final Set<String> venueOrderIds = new HashSet<>();
    private final InboundMessage message;
    final long orderKey;
    final int venueId;
    private final ExecutionSums sums;
    private final long namedReplaceId;

    /** 0 until an event shows it. The replaces before an order's first fill are not indexed. */
    private long currentId;

    private long maxQuantity;

    /** The referenced execution, or the correction that has replaced it. */
    private long latestExecutionId;

    /** 0 until an event has {@link #latestExecutionId}. */
    private long latestQuantity;

    private long latestPrice;

    /** The journal index of the bust of {@link #latestExecutionId}; 0 if there is none. */
    private long bustIndex;

    OrderHistory(int strategyId, Event ack, long namedReplaceId, InboundMessage message) {
        this.strategyId = strategyId;
        this.message = message;
        orderId = ack.clientOrderId;
        orderKey = OrderKeys.removeTimeInForce(ack.getOrderKey());
        venueId = ack.venueId;
        maxQuantity = ack.quantity;
        sums = new ExecutionSums(message);
        this.namedReplaceId = namedReplaceId;
        latestExecutionId = message.referencedExecutionId;
        clientOrderIds.add(orderId);
        venueOrderIds.add(message.venueOrderId.toString());
    }

    public void encodeResult(ExecutionLookupEntryEncoder entry) {
        entry.strategyId(strategyId)
                .orderId(orderId)
                .currentId(getCurrentId())
                .orderKey(orderKey)
                .filledQuantity(sums.filledQuantity)
                .recoveredQuantity(sums.recoveredQuantity)
                .latestExecutionId(latestQuantity == 0 ? 0 : latestExecutionId)
                .latestQuantity(latestQuantity)
                .latestPrice(latestQuantity == 0 ? sums.recoveredPrice : latestPrice)
                .isLatestBusted((short) (bustIndex == 0 ? 0 : 1))
                .isBooked((short) (sums.hasTermsOfMessage() ? 1 : 0));
    }

    void encodeResult(ImportLookupEntryEncoder entry) {
        boolean namesVersion = message.clientOrderId == orderId || message.clientOrderId == namedReplaceId;
        entry.orderId(orderId)
                .versionId(namesVersion ? message.clientOrderId : getCurrentId())
                .orderKey(orderKey)
                .venueId(venueId)
                .quantity(sums.quantity)
                .price(sums.price)
                .isBusted((short) (sums.isBusted ? 1 : 0))
                .hasBust((short) (sums.hasBust ? 1 : 0))
                .recoveredQuantity(sums.recoveredQuantity)
                .hasPaddedId((short) (sums.hasPaddedId ? 1 : 0))
                .hasUnroundedId((short) (sums.hasUnroundedId ? 1 : 0))
                .recoveredPrice(sums.recoveredPrice)
                .fillIndex(sums.fillIndex)
                .firstFillIndex(sums.netQuantity > sums.recoveredQuantity ? sums.firstFillIndex : 0)
                .unfilledQuantity(Math.max(0, maxQuantity - sums.netQuantity) + sums.recoveredQuantity);
    }

    boolean hasReferencedExecution() {
        return latestQuantity != 0;
    }

    boolean hasFillOfMessage() {
        return sums.fillIndex != 0;
    }

    void raiseQuantity(long quantity) {
        maxQuantity = Math.max(maxQuantity, quantity);
    }

    /** Applies an event that the index has under the hash of this order. */
    void applyIndexedEvent(Event event) {
        if (event.type == EventType.REPLACED && event.orderId == orderId) {
            currentId = event.clientOrderId;
            raiseQuantity(event.quantity);
        } else if (event.type == EventType.REPLACE_REJECTED || event.type == EventType.CANCELED) {
            unconfirmedIds.add(Math.abs(event.clientOrderId));
        } else if (event.getOrderKey() == orderKey || isNamedBy(event)) {
            if (currentId == 0 && event.type == EventType.FILLED && event.reason == Reason.NONE) {
                currentId = event.clientOrderId;
            }
            applyExecution(event);
        }
    }

    /** Applies any event of the order's strategy from version 4. */
    void applyScannedEvent(int eventDay, Event event) {
        if (eventDay == message.tradingDay) {
            applyEventOfOwnDay(event);
        } else {
            applyEventOfLaterDay(event);
        }
    }

    long getCurrentId() {
        if (currentId != 0) {
            return currentId;
        }
        return namedReplaceId == 0 ? orderId : namedReplaceId;
    }

    private boolean isNamedBy(Event event) {
        return clientOrderIds.contains(Math.abs(event.clientOrderId));
    }

    private void applyEventOfOwnDay(Event event) {
        if (event.venueDetails != null && clientOrderIds.contains(event.clientOrderId)) {
            venueOrderIds.add(event.venueDetails.getOrderId().toString());
        }
        if (event.type == EventType.ACKED && event.orderId == orderId) {
            clientOrderIds.add(event.clientOrderId);
        } else if (event.type == EventType.REPLACED && event.orderId == orderId) {
            currentId = event.clientOrderId;
            raiseQuantity(event.quantity);
        } else if (event.reason != Reason.PREVIOUS_DAY && isNamedBy(event)) {
            applyExecution(event);
        }
    }

    /** An order of another day can have the same IDs. An event from before version 4 does not state its order's day. */
    private void applyEventOfLaterDay(Event event) {
        boolean isOfOrdersDay = event.getOrderDayCode() == 0
                ? event.venueDetails == null || venueOrderIds.contains(event.venueDetails.getOrderId())
                : event.getOrderDayCode() == EventRecord.computeOrderDayCode(message.tradingDay);
        if (event.reason == Reason.PREVIOUS_DAY
                && event.getOrderKey() == orderKey
                && isOfOrdersDay
                && isNamedBy(event)) {
            applyExecution(event);
        }
    }

    /** An execution without an order key changed no position. A correction is a bust and a fill in one entry. */
    private void applyExecution(Event event) {
        boolean isFill = event.type == EventType.FILLED;
        if ((!isFill && event.type != EventType.BUSTED) || event.getOrderKey() == OrderKeys.NONE) {
            return;
        }
        boolean isCorrection = isFill && event.journalIndex == bustIndex;
        if (isCorrection || (latestExecutionId != 0 && event.executionId == latestExecutionId)) {
            latestExecutionId = event.executionId;
            latestQuantity = event.quantity;
            latestPrice = event.price;
            bustIndex = isFill ? 0 : event.journalIndex;
        }
        sums.addExecution(event);
    }
}
