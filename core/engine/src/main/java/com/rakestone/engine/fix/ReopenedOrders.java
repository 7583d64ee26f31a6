package com.rakestone.engine.fix;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.state.DetachedOrderTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RestoreStatus;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.CarriedExposure;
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
    private final FixServices fix;
    private final State state;
    private final OrderTable orders;
    private final DetachedOrderTable rows;
    private final InboundMessage message;
    private final ReportBooking booking;
    private final CarriedExposure carriedExposure;
    private final ExecutedOrders identity;

    ReopenedOrders(FixServices fix, InboundMessage message, ReportBooking booking) {
        this.fix = fix;
        this.message = message;
        this.booking = booking;
        state = fix.state;
        orders = state.orders;
        rows = state.detachedOrders;
        carriedExposure = new CarriedExposure(fix.services);
        identity = new ExecutedOrders(fix);
    }

    /**
     * Follows the booking of a report that is no repetition.
     *
     * @param order {@code NO_ROW} if it has been deleted
     * @param wasOpen whether the order was open before the report
     * @param bookedKey the {@link OrderKeys} of the report's execution
     */
    void checkReport(int order, boolean wasOpen, long bookedKey) {
        if (!message.hasWorkingQuantity()) {
            return;
        }
        if (message.changesEarlierFill() && rows.size() > 0) {
            // The rows of an ended order remain until the next timer entry, which would delete them without a cancel.
            new DetachedOrders(fix).deleteEndedOrders(booking.getSessionId());
        }
        int row = rows.findOrder(message.strategyId, message.tradingDay, message.clientOrderId);
        if (row == NO_ROW && order == NO_ROW && message.changesEarlierFill()) {
            // It may name an earlier version of a detached order.
            identity.identifyOrder(message, order);
            row = identity.isDetached()
                    ? rows.findOrder(message.strategyId, message.tradingDay, identity.currentId)
                    : NO_ROW;
        }
        if (row == NO_ROW) {
            checkEndedOrder(order, wasOpen, bookedKey);
        } else if (rows.getInt(row, DetachedOrderTable.SESSION_ID) == booking.getSessionId()) {
            followQuantity(row);
        }
    }

    private void checkEndedOrder(int order, boolean wasOpen, long bookedKey) {
        boolean isOpen = orders.isSet(order, OrderTable.IS_OPEN);
        // The cancels that a restore awaits include such an order.
        boolean mayRestoreQuantity =
                message.changesEarlierFill() && !RestoreStatus.awaitsCancels(state, booking.getSessionId());
        if ((message.tradingDay != state.group.getTradingDay() && !mayRestoreQuantity)
                || (isOpen && !supersedesCurrentVersion(order))) {
            return;
        }
        identity.identifyOrder(message, order);
        if (!identity.isKnown() && mayRestoreQuantity) {
            identity.assumeOrder(message, bookedKey);
        }
        if (!identity.isKnown() || !contradictsEnd(wasOpen) || isOutdated()) {
            return;
        }
        booking.raiseBreak("order " + message.clientOrderId + " of strategy " + message.strategyId + " has LeavesQty "
                + message.leavesQuantity + " at the venue, after its end");
        reserveQuantity(addVersion(message.clientOrderId, order), message.leavesQuantity);
        // A bust may name an earlier version, or one whose confirmation followed the order's end.
        if (message.type != InboundType.REPLACED
                && rows.findOrder(message.strategyId, message.tradingDay, identity.currentId) == NO_ROW) {
            addVersion(identity.currentId, order);
        }
    }

    private boolean isOutdated() {
        long adjustment = identity.getFillAdjustment(message);
        return message.precedesFills(identity.filledQuantity + Math.min(0, adjustment))
                && !(message.changesEarlierFill()
                        && (fix.fillAdjustments.mayLackAdjustments()
                                || message.tradingDay != state.group.getTradingDay()));
    }

    /** Returns whether the venue confirms a replace that has already been rejected as lost. */
    private boolean supersedesCurrentVersion(int order) {
        return message.type == InboundType.REPLACED
                && message.clientOrderId != orders.getCurrentId(order)
                && message.originalId.getClientOrderId() == orders.getCurrentId(order);
    }

    /** A late acceptance or fill may have been made before the report that ended the order. */
    private boolean contradictsEnd(boolean wasOpen) {
        return switch (message.type) {
            case BUSTED, CORRECTED, REPLACED -> true;
            case FILLED -> wasOpen || fix.absentOrders.isAbsentOrder(message.strategyId, identity.orderId);
            case PENDING, ACCEPTED, RESTATED, STATUS ->
                fix.absentOrders.isAbsentOrder(message.strategyId, identity.orderId);
            default -> false;
        };
    }

    private int addVersion(long clientOrderId, int order) {
        int sessionId = booking.getSessionId();
        int accountId = OrderKeys.getAccountId(identity.orderKey);
        long attributes = OrderTerms.createAttributes(
                OrderKeys.getSymbolId(identity.orderKey),
                state.sessions.getInt(sessionId, SessionTable.VENUE_ID),
                OrderKeys.getSide(identity.orderKey),
                TimeInForce.DAY);
        int row = rows.addReopenedOrder(sessionId, message.strategyId, message.tradingDay, clientOrderId);
        rows.set(row, DetachedOrderTable.ACCOUNT_ID, accountId);
        rows.set(row, DetachedOrderTable.QUANTITY, Math.max(message.orderQuantity, message.leavesQuantity));
        rows.set(row, DetachedOrderTable.ATTRIBUTES, attributes);
        rows.set(row, DetachedOrderTable.ORDER_ID, identity.orderId);
        if (order == NO_ROW) {
            copyInstructionsOfDeletedOrder(row);
        } else {
            rows.copyInstructions(row, orders, order);
        }
        fix.sequencedSessions.setFlag(sessionId, SequencedSessionTable.HAS_REOPENED_ORDERS, true);
        return row;
    }

    /** Without the order's own record, only the header tags that the venue echoes are known. */
    private void copyInstructionsOfDeletedOrder(int row) {
        OrderIdentityTable identities = fix.orderIdentities;
        int identityRow = identities.findOrder(message.strategyId, message.tradingDay, identity.orderId);
        if (identityRow != NO_ROW && !identities.isSet(identityRow, OrderIdentityTable.IS_FROM_SEARCH)) {
            identities.copyInstructions(rows, row, identityRow);
        } else if (message.hasInstructions) {
            rows.setInstructions(row, message.instructions);
        }
    }

    /** A fill has released its own quantity. Only a change of the order or of its fills can raise the rest. */
    private void followQuantity(int row) {
        long increase = message.leavesQuantity - rows.get(row, DetachedOrderTable.LEAVES_QUANTITY);
        switch (message.type) {
            case BUSTED, CORRECTED, RESTATED, REPLACED -> reserveQuantity(row, Math.max(0, increase));
            case FILLED ->
                rows.add(
                        row,
                        DetachedOrderTable.LEAVES_QUANTITY,
                        -Math.min(message.quantity, rows.get(row, DetachedOrderTable.LEAVES_QUANTITY)));
            default -> {}
        }
    }

    private void reserveQuantity(int row, long quantity) {
        if (quantity > 0) {
            rows.add(row, DetachedOrderTable.LEAVES_QUANTITY, quantity);
            carriedExposure.addOrder(
                    booking.getSessionId(),
                    rows.getInt(row, DetachedOrderTable.ACCOUNT_ID),
                    rows.get(row, DetachedOrderTable.ATTRIBUTES),
                    quantity,
                    message.orderPrice);
        }
    }
}
