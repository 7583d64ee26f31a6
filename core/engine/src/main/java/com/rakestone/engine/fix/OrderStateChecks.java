package com.rakestone.engine.fix;

import static com.rakestone.engine.table.SlotTable.NO_ROW;
import static com.rakestone.protocol.InboundMessage.ABSENT;

import com.rakestone.engine.order.OrderLifecycle;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.OrderExtensionTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueOrderStatus;

/**
 * Compares the status and the quantities in a sequenced session's report with its order. A report
 * releases exposure only if it names the current version and its CumQty matches the booked fills.
 */
final class OrderStateChecks {
    private final State state;
    private final OrderTable orders;
    private final SentRequestTable sentRequests;
    private final DeferredEndTable deferredEnds;
    private final FillAdjustmentTable fillAdjustments;
    private final HeldExecutionTable heldExecutions;
    private final OrderLifecycle lifecycle;
    private final InboundMessage message;
    private final ReportBooking booking;
    private final OrderStatusRequests statusRequests;
    private final CumulativeOffsets offsets;
    private final RestorableQuantities restorableQuantities;

    OrderStateChecks(FixServices fix, InboundMessage message, ReportBooking booking) {
        this.message = message;
        this.booking = booking;
        state = fix.state;
        orders = state.orders;
        sentRequests = fix.sentRequests;
        deferredEnds = fix.deferredEnds;
        fillAdjustments = fix.fillAdjustments;
        heldExecutions = fix.heldExecutions;
        lifecycle = fix.services.lifecycle();
        statusRequests = new OrderStatusRequests(fix, fix.slots);
        offsets = new CumulativeOffsets(fix, message);
        restorableQuantities = new RestorableQuantities(fix);
    }

    /** Follows the booking of a report that is no repetition. {@code order} may have ended, or be {@code NO_ROW}. */
    void checkOrder(int order) {
        int row =
                order != NO_ROW && orders.getFilledQuantity(order) > 0 ? fillAdjustments.findAdjustment(order) : NO_ROW;
        if (row == NO_ROW) {
            compareOrder(order);
            return;
        }
        long adjustment = fillAdjustments.recordCumulativeQuantity(order, row, message.cumulativeQuantity);
        recordVenueQuantity(order);
        compareOrder(order);
        if (orders.isSet(order, OrderTable.IS_OPEN) || orders.isSet(order, OrderTable.UNANSWERED_COUNT)) {
            boolean isStatusAnswer = offsets.applyReport(order, row, adjustment);
            restorableQuantities.applyReport(order, message, adjustment, isStatusAnswer);
            // After a report with CumQty, only the next replace requests it, so that overtaken reports can arrive.
            if (message.changesEarlierFill() && message.cumulativeQuantity == ABSENT) {
                statusRequests.requestStatus(order);
            }
        }
    }

    private void compareOrder(int order) {
        if (!orders.isSet(order, OrderTable.IS_OPEN)
                || tryApplyDeferredEnd(order)
                || !describesOrder()
                || isOutdated(order)) {
            return;
        }
        if (message.hasFinishedStatus()) {
            applyFinishedStatus(order);
        } else if (message.leavesQuantity > getMaxLeavesQuantity(order)) {
            booking.disputeOrder(
                    order,
                    message.leavesQuantity,
                    0,
                    "has LeavesQty " + message.leavesQuantity + " at the venue, above the expected "
                            + getMaxLeavesQuantity(order));
        } else if ((message.type == InboundType.REPLACED || message.type == InboundType.CORRECTED)
                && message.hasWorkingQuantity()
                && message.leavesQuantity < orders.getOpenQuantity(order)
                && orders.getPendingReplaceCount(order) == 0
                && provesQuantity(order)) {
            booking.restateOrder(
                    order,
                    orders.getFilledQuantity(order) + message.leavesQuantity,
                    orders.get(order, OrderTable.PRICE));
        }
    }

    /** After a bust or a correction, the venue's OrderQty can differ from the order's quantity. */
    private void recordVenueQuantity(int order) {
        if (message.changesEarlierFill()) {
            boolean hasOrderQuantity = message.orderQuantity > 0 && namesCurrentVersion(order);
            fillAdjustments.recordVenueQuantity(
                    order, hasOrderQuantity ? message.orderQuantity : fillAdjustments.getVenueQuantity(order));
        } else if ((message.type == InboundType.REPLACED
                        || message.type == InboundType.RESTATED
                        || message.type == InboundType.CANCELED)
                && namesCurrentVersion(order)) {
            fillAdjustments.recordVenueQuantity(
                    order,
                    message.orderQuantity > 0 ? message.orderQuantity : fillAdjustments.estimateVenueQuantity(order));
            if (message.type == InboundType.REPLACED) {
                statusRequests.recordReplace(order);
            }
        }
    }

    /** Returns whether a report of a cancel or an expiry ends its open order. If not, it has been applied. */
    boolean checkCancel(int order, boolean answersCancel) {
        if (message.hasWorkingQuantity()) {
            restateOrder(order);
            return false;
        }
        return (answersCancel || checkVersion(order)) && checkFills(order, answersCancel);
    }

    /** As {@link #checkCancel}, for a reject. One with an open status refuses a second copy of the order. */
    boolean checkReject(int order) {
        if (fillAdjustments.hasStatusRequest(order)) {
            // It may refuse only the status request.
            return false;
        }
        if (message.hasOpenStatus()) {
            lifecycle.tryCancelOrder(order, Reason.UNANSWERED_REQUEST);
            return false;
        }
        return checkVersion(order) && checkFills(order, false);
    }

    /** No limit has checked terms that raise the exposure, so they are a contradiction. */
    void restateOrder(int order) {
        if (!orders.isSet(order, OrderTable.IS_OPEN) || message.isPossibleResend) {
            return;
        }
        long oldQuantity = orders.get(order, OrderTable.QUANTITY);
        long oldPrice = orders.get(order, OrderTable.PRICE);
        long quantity = computeRestatedQuantity(order);
        // An omitted price is 0 too, but only a stated one is also the report's orderPrice.
        boolean hasPrice = message.price > 0
                || (state.symbols.allowsNegativePrices(state.getSymbolId(order))
                        && (message.price < 0 || message.orderPrice == 0));
        long price = hasPrice ? selectRestatedPrice(order, message.price, oldPrice) : oldPrice;
        if (quantity > oldQuantity || (orders.isSell(order) ? price < oldPrice : price > oldPrice)) {
            booking.disputeOrder(
                    order,
                    quantity - orders.getFilledQuantity(order),
                    price,
                    "is restated to a higher quantity or a more aggressive price");
        } else if ((quantity != oldQuantity || price != oldPrice) && checkVersion(order)) {
            reduceOrder(order, quantity, price);
        }
    }

    /** The venue moves a pegged order anywhere within its limit, and an unprotected one has no limit. */
    private long selectRestatedPrice(int order, long reportedPrice, long limitPrice) {
        if (orders.isPegged(order)) {
            return orders.isSell(order) ? Math.min(reportedPrice, limitPrice) : Math.max(reportedPrice, limitPrice);
        }
        return orders.isUnprotected(order) ? limitPrice : reportedPrice;
    }

    /** Returns the reason of a cancel that the venue has made itself. TimeInForce is optional in its report. */
    Reason getEndReason(int order) {
        return !OrderTerms.isImmediate(OrderTerms.getTimeInForce(orders.getAttributes(order)))
                        || message.reason == Reason.VENUE_DISCONNECT
                ? booking.getReason(Reason.VENUE_UNSOLICITED)
                : Reason.IOC_EXPIRED;
    }

    /** A venue may send no further report. If it has only sent this one before the fills, the cancel is too late. */
    private void applyFinishedStatus(int order) {
        boolean isFilled = message.orderStatus == VenueOrderStatus.FILLED;
        if (!message.isExecution() && message.type != InboundType.STATUS) {
            return;
        }
        if (isFilled && orders.isDisputed(order) && provesQuantity(order) && !lifecycle.endDispute(order)) {
            return;
        }
        if ((isFilled || orders.getOpenQuantity(order) == 0) && orders.getPendingReplaceCount(order) > 0) {
            // Only the replace's answer can end or raise a filled order.
            return;
        }
        if (!provesQuantity(order)) {
            lifecycle.tryCancelOrder(order, Reason.UNANSWERED_REQUEST);
        } else if (isFilled) {
            reduceOrder(order, orders.getFilledQuantity(order), orders.get(order, OrderTable.PRICE));
        } else if (!namesPendingCancel(order)) {
            booking.bookReport(order, 0, EventType.CANCELED, getEndReason(order));
        }
    }

    /** A pending replace must not hide what a bust restores, because its reject would release that too. */
    private long getMaxLeavesQuantity(int order) {
        return (message.changesEarlierFill()
                        && message.clientOrderId == orders.getCurrentId(order)
                        && !orders.isDisputed(order))
                ? orders.getOpenQuantity(order)
                : orders.get(order, OrderTable.RESERVED_QUANTITY);
    }

    /** {@code order} must be open. */
    boolean tryApplyDeferredEnd(int order) {
        int row = orders.isCancelable(order) ? NO_ROW : deferredEnds.findDeferredEnd(order);
        if (row == NO_ROW
                || getHeldFillQuantity(order) > 0
                || !explainsEnd(order, deferredEnds.get(row, DeferredEndTable.CUMULATIVE_QUANTITY))) {
            return false;
        }
        int cancel = deferredEnds.isSet(row, DeferredEndTable.ANSWERS_CANCEL) ? sentRequests.findCancel(order) : NO_ROW;
        deferredEnds.deleteRow(row);
        if (cancel == NO_ROW) {
            booking.bookReport(order, 0, EventType.CANCELED, getEndReason(order));
        } else {
            booking.bookAnswer(cancel, EventType.CANCELED, Reason.NONE);
        }
        return true;
    }

    /** Returns whether the booked fills include those of a final report with {@code cumulativeQuantity}. */
    private boolean explainsEnd(int order, long cumulativeQuantity) {
        return isBookedQuantity(order, cumulativeQuantity)
                || cumulativeQuantity < Math.min(orders.getFilledQuantity(order), getNetFilledQuantity(order))
                || hasUntrackedFills(order);
    }

    private long getHeldFillQuantity(int order) {
        return heldExecutions.orders.getFillQuantity(state, order);
    }

    private void reduceOrder(int order, long quantity, long price) {
        if (quantity == 0) {
            booking.bookReport(order, 0, EventType.CANCELED, getEndReason(order));
        } else {
            booking.restateOrder(order, quantity, price);
        }
    }

    /** Some venues lower LeavesQty and keep OrderQty. The result counts busted fills, as the order's quantity does. */
    private long computeRestatedQuantity(int order) {
        if (message.leavesQuantity > 0 || (message.leavesQuantity == 0 && message.hasFinishedStatus())) {
            boolean mayOmitBusts = message.precedesFills(orders.getFilledQuantity(order))
                    && fillAdjustments.isCumulativeOffsetUnknown(order);
            long filledQuantity = hasBookedFills(order) || mayOmitBusts
                    ? orders.getFilledQuantity(order)
                    : message.cumulativeQuantity;
            long quantity = Amounts.addSaturated(filledQuantity, message.leavesQuantity);
            // LeavesQty excludes a held fill, whose booking releases its own quantity.
            long unreleasedQuantity = Amounts.addSaturated(
                    Amounts.addSaturated(orders.getFilledQuantity(order), getHeldFillQuantity(order)),
                    message.leavesQuantity);
            return getHeldFillQuantity(order) == 0
                    ? quantity
                    : Math.max(quantity, Math.min(unreleasedQuantity, orders.get(order, OrderTable.QUANTITY)));
        }
        return message.quantity > 0 ? message.quantity : orders.get(order, OrderTable.QUANTITY);
    }

    /** Returns false if the order must keep its reservation for fills that the venue has not reported. */
    private boolean checkFills(int order, boolean answersCancel) {
        if (booking.mayOmitDiscardedFills()) {
            booking.keepUnsettledOrder(order);
            return true;
        }
        // After a bust, CumQty can match the booked fills although it includes a held one.
        if (getHeldFillQuantity(order) == 0
                && (hasBookedFills(order) || precedesFill(order) || hasUntrackedFills(order))) {
            return true;
        }
        if (heldExecutions.size() > 0 && deferredEnds.tryDeferEnd(order, message.cumulativeQuantity, answersCancel)) {
            // If no held execution explains the difference, the rejects of this cancel raise the break.
            lifecycle.tryCancelOrder(order, Reason.UNANSWERED_REQUEST);
            return false;
        }
        if (booking.isResynchronizing()) {
            booking.keepUnsettledOrder(order);
            return true;
        }
        booking.disputeOrder(
                order,
                0,
                0,
                "has ended with CumQty " + message.cumulativeQuantity + ", but its reported fills are "
                        + getNetFilledQuantity(order));
        return false;
    }

    /** A report of a superseded version may mean that version or the order, so the answer to a cancel must decide. */
    private boolean checkVersion(int order) {
        boolean isCurrent = namesCurrentVersion(order);
        if (!isCurrent) {
            lifecycle.tryCancelOrder(order, Reason.VENUE_UNSOLICITED);
        }
        return isCurrent;
    }

    /** A reject's fields describe the rejected request at some venues, and the other types have checks of their own. */
    private boolean describesOrder() {
        return switch (message.type) {
            case PENDING, ACCEPTED, REPLACED, STATUS, FILLED, BUSTED, CORRECTED -> message.hasOrderState;
            default -> false;
        };
    }

    /** A venue may send a report after a later one. A bust or a correction has the order's latest state under any ID. */
    private boolean isOutdated(int order) {
        return message.changesEarlierFill()
                ? (precedesFill(order) && !hasUntrackedFills(order))
                : (precedesFill(order) || !namesCurrentVersion(order));
    }

    /** Returns whether busts and corrections may have changed the order's CumQty by an unknown amount. */
    private boolean hasUntrackedFills(int order) {
        return orders.extensions.isSet(orders.getExtension(order), OrderExtensionTable.HAS_UNTRACKED_FILLS)
                || (orders.getFilledQuantity(order) > 0 && fillAdjustments.mayLackAdjustments());
    }

    /** Only a report that is no execution can overtake a held execution of its order. */
    private boolean provesQuantity(int order) {
        return message.cumulativeQuantity != ABSENT
                && hasBookedFills(order)
                && namesCurrentVersion(order)
                && (message.isExecution() || getHeldFillQuantity(order) == 0);
    }

    /** Whether a bust or a correction changes CumQty differs between venues, and between the busts of one order. */
    private boolean hasBookedFills(int order) {
        return message.cumulativeQuantity == ABSENT || isBookedQuantity(order, message.cumulativeQuantity);
    }

    private boolean isBookedQuantity(int order, long cumulativeQuantity) {
        return cumulativeQuantity == orders.getFilledQuantity(order)
                || cumulativeQuantity == getNetFilledQuantity(order)
                || cumulativeQuantity == fillAdjustments.getExpectedCumulativeQuantity(order);
    }

    private boolean precedesFill(int order) {
        return message.cumulativeQuantity < orders.getFilledQuantity(order)
                && message.precedesFills(getNetFilledQuantity(order));
    }

    private long getNetFilledQuantity(int order) {
        return orders.getFilledQuantity(order)
                + fillAdjustments.getFillAdjustment(message.strategyId, orders.get(order, OrderTable.ORDER_ID));
    }

    /** A pending replace counts, because it may have taken effect. */
    private boolean namesCurrentVersion(int order) {
        return !message.hasOrderState
                || isCurrentId(order, message.requestId)
                || isCurrentId(order, message.originalId)
                || namesPendingCancel(order);
    }

    private boolean namesPendingCancel(int order) {
        int cancel = sentRequests.findCancel(order);
        return cancel != NO_ROW && message.requestId.isPresent() && booking.namesCancel(cancel);
    }

    private boolean isCurrentId(int order, FixOrderId id) {
        return id.isStrategyId()
                && (id.getClientOrderId() == orders.getCurrentId(order)
                        || sentRequests.findReplace(order, id.getClientOrderId()) != NO_ROW);
    }
}
