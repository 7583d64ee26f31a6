package com.rakestone.engine.fix;

import static com.rakestone.engine.state.CarriedExposureTable.REQUEST_COUNT;
import static com.rakestone.engine.state.CarriedExposureTable.RESTORABLE;
import static com.rakestone.engine.state.CarriedExposureTable.TIME_NS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;
import static com.rakestone.protocol.InboundMessage.ABSENT;

import com.rakestone.engine.state.CarriedExposureTable;
import com.rakestone.engine.state.DetachedOrderTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.CarriedExposure;
import com.rakestone.protocol.InboundMessage;
import java.util.concurrent.TimeUnit;

/**
 * Reserves the quantity that a bust or a correction takes from the fills of an open order, until the venue states that it
 * has not restored it. A bust's own LeavesQty does not show that: a venue that keeps CumQty and restores nothing sends the
 * same report as one that does both, if the report overtakes a fill. See journal/unsettled-exposure.md.
 */
final class RestorableQuantities {
    /** The answer to an earlier request could overtake the same fill. */
    private static final long STATUS_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_REQUEST_COUNT = 5;

    private final FixServices fix;
    private final State state;
    private final OrderTable orders;
    private final CarriedExposureTable rows;
    private final CarriedExposure exposure;

    RestorableQuantities(FixServices fix) {
        this.fix = fix;
        state = fix.state;
        orders = state.orders;
        rows = state.carriedExposure;
        exposure = new CarriedExposure(fix.services);
    }

    /**
     * Follows the checks of a report of an order that has had a bust or a correction. A LeavesQty above the order's open
     * quantity has been reserved by them.
     *
     * @param adjustment what the message has added to the order's fills
     * @param isStatusAnswer whether it answers a status request that has followed every bust
     */
    void applyReport(int order, InboundMessage message, long adjustment, boolean isStatusAnswer) {
        if (!orders.isSet(order, OrderTable.IS_OPEN)) {
            return;
        }
        int row = findRow(order);
        boolean isStated = isStatusAnswer
                && rows.isSet(row, REQUEST_COUNT)
                && message.leavesQuantity != ABSENT
                && message.leavesQuantity <= orders.get(order, OrderTable.RESERVED_QUANTITY);
        boolean isRuledOut = provesNothingRestored(order, message, adjustment);
        if (isStated || (isRuledOut && !rows.isSet(row, CarriedExposureTable.HAS_IMPORTED_BUST))) {
            if (row != NO_ROW) {
                exposure.releaseRow(row);
            }
        } else if (adjustment < 0
                && !isRuledOut
                && message.leavesQuantity != 0
                && !isRestoredInFull(order, message, adjustment)) {
            reserveQuantity(order, -adjustment);
        }
    }

    /** The session's unread reports may precede such a bust, so only a status answer states the quantity. */
    void recordImportedBust(int order, long quantity) {
        fix.fillAdjustments.addFillAdjustment(
                orders.getInt(order, OrderTable.STRATEGY_ID), orders.get(order, OrderTable.ORDER_ID), 0);
        rows.setFlag(reserveQuantity(order, quantity), CarriedExposureTable.HAS_IMPORTED_BUST, true);
    }

    /** A venue that answers none of the requests leaves the quantity reserved until the order ends. */
    void requestStatuses(int sessionId) {
        if (!fix.sequencedSessions.isSet(sessionId, SequencedSessionTable.HAS_RESTORABLE_QUANTITY)) {
            return;
        }
        long nowNs = fix.services.context().journalTimeNs;
        int[] pendingRows = rows.streamSessionRows(RESTORABLE + sessionId)
                .filter(row -> rows.get(row, REQUEST_COUNT) < MAX_REQUEST_COUNT)
                .toArray();
        fix.sequencedSessions.setFlag(sessionId, SequencedSessionTable.HAS_RESTORABLE_QUANTITY, pendingRows.length > 0);
        OrderStatusRequests requests = new OrderStatusRequests(fix, fix.slots);
        for (int row : pendingRows) {
            int order = (int) (rows.get(row, CarriedExposureTable.KEY) >>> Integer.SIZE);
            if (rows.get(row, TIME_NS) <= nowNs
                    && fix.fillAdjustments.findAdjustment(order) != NO_ROW
                    && requests.tryRequestLeavesQuantity(sessionId, order)) {
                rows.add(row, REQUEST_COUNT, 1);
                rows.set(row, TIME_NS, nowNs + RETRY_INTERVAL_NS);
            }
        }
    }

    /** The bust may have overtaken the fill that completed the order, which is then canceled like a reopened one. */
    void recordDeletedOrder(int order) {
        int row = rows.size() == 0 ? NO_ROW : findRow(order);
        if (row == NO_ROW) {
            return;
        }
        int strategyId = orders.getInt(order, OrderTable.STRATEGY_ID);
        int tradingDay = state.group.getTradingDay();
        boolean isDetached =
                state.detachedOutcomes.findOrder(strategyId, tradingDay, orders.get(order, OrderTable.ORDER_ID))
                        != NO_ROW;
        if (!isDetached && orders.getOpenQuantity(order) > 0) {
            exposure.releaseRow(row);
            return;
        }
        if (!isDetached) {
            new DetachedOrders(fix).recordOrder(order, false);
        }
        int version = state.detachedOrders.findOrder(strategyId, tradingDay, orders.getCurrentId(order));
        if (version != NO_ROW) {
            state.detachedOrders.setFlag(version, DetachedOrderTable.MAY_BE_RESTORED, true);
            state.detachedOrders.add(
                    version, DetachedOrderTable.LEAVES_QUANTITY, rows.get(row, CarriedExposureTable.QUANTITY));
        }
        exposure.mergeRow(row, rows.findOrInsertRow(getSessionId(order), exposure.getKey(order)));
        fix.sequencedSessions.setFlag(getSessionId(order), SequencedSessionTable.HAS_REOPENED_ORDERS, true);
    }

    /**
     * A fill leaves CumQty plus LeavesQty unchanged. That sum is the order's quantity less its busts only if the venue lowers
     * CumQty and restores nothing. If it is the order's quantity, the venue has kept CumQty, unless a lowered one could
     * include overtaken fills, which cannot exceed the reservation.
     */
    private boolean provesNothingRestored(int order, InboundMessage message, long adjustment) {
        if (message.cumulativeQuantity == ABSENT
                || message.leavesQuantity == ABSENT
                || !message.hasOpenStatus()
                || message.clientOrderId != orders.getCurrentId(order)) {
            return false;
        }
        long totalAdjustment = fix.fillAdjustments.getFillAdjustment(fix.fillAdjustments.findAdjustment(order));
        long offset = message.cumulativeQuantity + message.leavesQuantity - orders.get(order, OrderTable.QUANTITY);
        long overtakenQuantity = message.cumulativeQuantity - orders.getFilledQuantity(order) - adjustment;
        return offset <= totalAdjustment
                || (offset <= 0
                        && adjustment == totalAdjustment
                        && overtakenQuantity > orders.get(order, OrderTable.RESERVED_QUANTITY));
    }

    private int reserveQuantity(int order, long quantity) {
        int row = rows.findOrInsertRow(getOwner(order), getKey(order));
        exposure.addOrderQuantity(row, order, quantity);
        rows.set(row, TIME_NS, fix.services.context().journalTimeNs + STATUS_DELAY_NS);
        rows.set(row, REQUEST_COUNT, 0);
        fix.sequencedSessions.setFlag(getSessionId(order), SequencedSessionTable.HAS_RESTORABLE_QUANTITY, true);
        return row;
    }

    private boolean isRestoredInFull(int order, InboundMessage message, long adjustment) {
        return orders.isDisputed(order) && message.leavesQuantity >= orders.getOpenQuantity(order) - adjustment;
    }

    private int findRow(int order) {
        return rows.findRow(getOwner(order), getKey(order));
    }

    private long getKey(int order) {
        return (long) order << Integer.SIZE | exposure.getKey(order);
    }

    private int getOwner(int order) {
        return RESTORABLE + getSessionId(order);
    }

    private int getSessionId(int order) {
        return orders.getInt(order, OrderTable.SESSION_ID);
    }
}
