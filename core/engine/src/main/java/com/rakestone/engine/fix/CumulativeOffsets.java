package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.FillAdjustmentTable.CUMULATIVE_OFFSET;
import static com.rakestone.engine.fix.FillAdjustmentTable.IS_OFFSET_UNKNOWN;
import static com.rakestone.engine.fix.FillAdjustmentTable.IS_STATUS_REQUEST_STALE;
import static com.rakestone.engine.fix.FillAdjustmentTable.OUTDATED_STATUS_COUNT;
import static com.rakestone.engine.fix.FillAdjustmentTable.PENDING_STATUS_COUNT;
import static com.rakestone.engine.table.SlotTable.NO_ROW;
import static com.rakestone.protocol.InboundMessage.ABSENT;

import com.rakestone.engine.state.OrderTable;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.VenueOrderStatus;

/**
 * Tracks an order's offset: the venue's CumQty minus the sum of its fills. A replace's OrderQty is its quantity plus the
 * offset. Each bust or correction makes the offset unknown until a report proves it.
 *
 * <p>CumQty alone proves nothing, because reports can overtake each other. A fill leaves CumQty plus LeavesQty unchanged,
 * and LeavesQty shows whether the report includes exactly the booked fills.
 */
final class CumulativeOffsets {
    private final OrderTable orders;
    private final FillAdjustmentTable rows;
    private final SentRequestTable sentRequests;
    private final InboundMessage message;

    CumulativeOffsets(FixServices fix, InboundMessage message) {
        this.message = message;
        orders = fix.state.orders;
        rows = fix.fillAdjustments;
        sentRequests = fix.sentRequests;
    }

    /**
     * Follows the booking of the message, and any restatement that it causes. Returns whether it answers a current status
     * request.
     *
     * @param row the order's {@link FillAdjustmentTable#findAdjustment}
     * @param adjustment what the message has added to the order's fills by a bust or a correction
     */
    boolean applyReport(int order, int row, long adjustment) {
        boolean wasKnown = !rows.isSet(row, IS_OFFSET_UNKNOWN);
        long previousOffset = rows.get(row, CUMULATIVE_OFFSET);
        if (adjustment != 0) {
            rows.add(row, CUMULATIVE_OFFSET, Math.min(0, adjustment));
            rows.set(row, OUTDATED_STATUS_COUNT, rows.get(row, PENDING_STATUS_COUNT));
            markUnknown(row);
        }
        boolean isAnswer = pollCurrentAnswer(row) && sentRequests.findLatestId(order) == orders.getCurrentId(order);
        if (message.changesEarlierFill()
                && message.hasFinishedStatus()
                && message.orderStatus != VenueOrderStatus.FILLED) {
            // No replace can take effect.
            putOffset(row, 0);
        } else if (hasComparableQuantities(order)) {
            long openQuantity = orders.get(order, OrderTable.QUANTITY) - orders.getFilledQuantity(order);
            long offset = message.cumulativeQuantity + message.leavesQuantity - orders.get(order, OrderTable.QUANTITY);
            boolean hasBookedFills = message.leavesQuantity == openQuantity;
            boolean continuesOffset =
                    adjustment != 0 && wasKnown && (offset == previousOffset || offset == previousOffset + adjustment);
            boolean isLowerBound = offset == rows.get(row, CUMULATIVE_OFFSET);
            if ((hasBookedFills && (isAnswer || continuesOffset))
                    || (isLowerBound && (isAnswer || offset == rows.getFillAdjustment(row)))) {
                putOffset(row, offset);
                if (hasBookedFills) {
                    rows.set(row, FillAdjustmentTable.COUNTED_ADJUSTMENT, offset);
                }
            } else if (wasKnown && !isLowerBound && changesTerms()) {
                markUnknown(row);
            }
        }
        if (message.type != InboundType.STATUS && !rows.isSet(row, PENDING_STATUS_COUNT)) {
            // The last answer may have overtaken this report.
            rows.setFlag(row, IS_STATUS_REQUEST_STALE, true);
        }
        return isAnswer;
    }

    /** Returns whether the message answers an OrderStatusRequest that has followed every bust and correction. */
    private boolean pollCurrentAnswer(int row) {
        if (message.type != InboundType.STATUS
                || (message.orderStatus != VenueOrderStatus.WORKING && message.orderStatus != VenueOrderStatus.FILLED)
                || !rows.isSet(row, PENDING_STATUS_COUNT)) {
            return false;
        }
        rows.add(row, PENDING_STATUS_COUNT, -1);
        if (!rows.isSet(row, OUTDATED_STATUS_COUNT)) {
            return true;
        }
        rows.add(row, OUTDATED_STATUS_COUNT, -1);
        // If the venue never got the outdated request, this was the only answer.
        rows.setFlag(row, IS_STATUS_REQUEST_STALE, true);
        return false;
    }

    /** A bust or a correction has the order's latest state under any ID, but a pending replace's has another quantity. */
    private boolean hasComparableQuantities(int order) {
        if (message.cumulativeQuantity == ABSENT || message.leavesQuantity == ABSENT) {
            return false;
        }
        return message.changesEarlierFill()
                ? sentRequests.findReplace(order, message.clientOrderId) == NO_ROW
                : namesCurrentId(order)
                        && (message.type == InboundType.FILLED || message.type == InboundType.STATUS || changesTerms());
    }

    /** A status report can keep the OrigClOrdID of the order's last replace, which is then its {@code clientOrderId}. */
    private boolean namesCurrentId(int order) {
        return message.clientOrderId == orders.getCurrentId(order)
                || (message.requestId.isStrategyId()
                        && message.requestId.getClientOrderId() == orders.getCurrentId(order));
    }

    private boolean changesTerms() {
        return message.type == InboundType.REPLACED
                || message.type == InboundType.RESTATED
                || (message.type == InboundType.CANCELED && message.hasWorkingQuantity());
    }

    private void markUnknown(int row) {
        rows.setFlag(row, IS_OFFSET_UNKNOWN, true);
        rows.setFlag(row, IS_STATUS_REQUEST_STALE, true);
    }

    private void putOffset(int row, long offset) {
        rows.set(row, CUMULATIVE_OFFSET, offset);
        rows.setFlag(row, IS_OFFSET_UNKNOWN, false);
    }
}
