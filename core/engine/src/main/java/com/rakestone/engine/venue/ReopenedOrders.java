package com.rakestone.engine.venue;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.DetachedOrderTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.SequencedSessionTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.TimeInForce;

/**
 * Finds the reports which show that an order, or a version of it, works at the venue after its final event. Like a
 * detached session's order, it then has carried exposure until the venue confirms its cancel.
 */
final class ReopenedOrders {
    private final State state;
    private final OrderTable orders;
    private final InboundMessage message;
    private final ReportBooking booking;
    private final CarriedExposure carriedExposure;
    private final ExecutedOrders identity;

    ReopenedOrders(EngineServices services, InboundMessage message, ReportBooking booking) {
        this.message = message;
        this.booking = booking;
        state = services.state();
        orders = state.orders;
        carriedExposure = new CarriedExposure(services);
        identity = new ExecutedOrders(state);
    }

    /**
     * Follows the booking of a report that is no repetition.
     *
     * @param order {@code NO_ROW} if it has been deleted
     * @param wasOpen whether the order was open before the report
     */
    void checkReport(int order, boolean wasOpen) {
        boolean isOpen = orders.isSet(order, OrderTable.IS_OPEN);
        if (!message.hasWorkingQuantity()
                || message.tradingDay != state.group.getTradingDay()
                || (isOpen
                        && !(message.type == InboundType.REPLACED
                                && message.clientOrderId > orders.getCurrentId(order)))) {
            return;
        }
        identity.identifyOrder(message, order);
        if (!identity.isKnown()
                || !contradictsEnd(wasOpen)
                || message.precedesFills(identity.filledQuantity
                        + Math.min(0, state.sentRequests.getFillAdjustment(message.strategyId, identity.orderId)))) {
            return;
        }
        long clientOrderId = message.type == InboundType.REPLACED
                ? Math.max(identity.currentId, message.clientOrderId)
                : identity.currentId;
        if (state.detachedOrders.findOrder(message.strategyId, message.tradingDay, clientOrderId) == NO_ROW) {
            booking.raiseBreak("order " + clientOrderId + " of strategy " + message.strategyId + " has LeavesQty "
                    + message.leavesQuantity + " at the venue, after its end");
            reopenOrder(booking.getSessionId(), clientOrderId);
        }
    }

    /** A late acceptance or fill may have been made before the report that ended the order. */
    private boolean contradictsEnd(boolean wasOpen) {
        return switch (message.type) {
            case BUSTED, CORRECTED, REPLACED -> true;
            case FILLED -> wasOpen || state.sentRequests.isAbsentOrder(message.strategyId, identity.orderId);
            case PENDING, ACCEPTED, RESTATED, STATUS ->
                state.sentRequests.isAbsentOrder(message.strategyId, identity.orderId);
            default -> false;
        };
    }

    private void reopenOrder(int sessionId, long clientOrderId) {
        int accountId = OrderKeys.getAccountId(identity.orderKey);
        long attributes = OrderTerms.createAttributes(
                OrderKeys.getSymbolId(identity.orderKey),
                state.sessions.getInt(sessionId, SessionTable.VENUE_ID),
                OrderKeys.getSide(identity.orderKey),
                TimeInForce.DAY);
        DetachedOrderTable rows = state.detachedOrders;
        int row = rows.addReopenedOrder(sessionId, message.strategyId, message.tradingDay, clientOrderId);
        rows.set(row, DetachedOrderTable.ACCOUNT_ID, accountId);
        rows.set(row, DetachedOrderTable.QUANTITY, Math.max(message.orderQuantity, message.leavesQuantity));
        rows.set(row, DetachedOrderTable.ATTRIBUTES, attributes);
        carriedExposure.addOrder(sessionId, accountId, attributes, message.leavesQuantity, message.orderPrice);
        state.sequencedSessions.setFlag(sessionId, SequencedSessionTable.HAS_REOPENED_ORDERS, true);
    }
}
