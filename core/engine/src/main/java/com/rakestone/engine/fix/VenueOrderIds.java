package com.rakestone.engine.fix;

import static com.rakestone.engine.table.KeyedTable.KEY;
import static com.rakestone.engine.table.KeyedTable.OWNER;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.state.DetachedOrderTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OutboundMessage;
import java.util.stream.IntStream;

/** Remembers the OrderIDs of the sessions whose venues require them. The other sessions pay one test of a flag. */
final class VenueOrderIds {
    private final FixTables fix;
    private final OrderTable orders;
    private final DetachedOrderTable detachedOrders;
    private final VenueOrderIdTable openIds;
    private final VenueOrderIdTable detachedIds;

    VenueOrderIds(FixTables fix) {
        this.fix = fix;
        orders = fix.state.orders;
        detachedOrders = fix.state.detachedOrders;
        openIds = fix.openOrderIds;
        detachedIds = fix.detachedOrderIds;
    }

    boolean isEnabled(int sessionId) {
        return fix.sequencedSessions.isSet(sessionId, SequencedSessionTable.SENDS_ORDER_IDS);
    }

    /** Follows the booking of a report. A replace can change the OrderID, so a report of an earlier version keeps a known one. */
    void observeReport(int order, InboundMessage message) {
        if (!hasValidId(message)) {
            return;
        }
        if (orders.isSet(order, OrderTable.IS_OPEN)) {
            if (message.clientOrderId == orders.getCurrentId(order) || findId(order) == NO_ROW) {
                openIds.putId(
                        orders.getInt(order, OrderTable.STRATEGY_ID),
                        orders.get(order, OrderTable.ORDER_ID),
                        message.venueOrderId);
            }
            return;
        }
        int row = detachedOrders.findOrder(message.strategyId, message.tradingDay, message.clientOrderId);
        if (row != NO_ROW) {
            detachedIds.putId(detachedOrders.getInt(row, OWNER), detachedOrders.get(row, KEY), message.venueOrderId);
        }
    }

    /** Returns whether a cancel or replace must wait, which it does until the order's answer or a later Heartbeat. */
    boolean isAwaited(int sessionId, int order) {
        return isEnabled(sessionId)
                && findId(order) == NO_ROW
                && fix.sentRequests.get(fix.sentRequests.findNewOrder(order), SentRequestTable.FIRST_SLOT)
                        > fix.sequencedSessions.get(sessionId, SequencedSessionTable.CONFIRMED_SLOT);
    }

    void copyOpenId(int order, OutboundMessage target) {
        openIds.copyId(findId(order), target);
    }

    void copyDetachedId(int row, OutboundMessage target) {
        detachedIds.copyId(
                detachedIds.findRow(detachedOrders.getInt(row, OWNER), detachedOrders.get(row, KEY)), target);
    }

    /** {@code row} is a version of {@code order} in the {@link DetachedOrderTable}. */
    void recordDetachedVersion(int order, int row) {
        int idRow = findId(order);
        if (idRow != NO_ROW) {
            detachedIds.putId(detachedOrders.getInt(row, OWNER), detachedOrders.get(row, KEY), openIds, idRow);
        }
    }

    void deleteOpenId(int order) {
        int row = findId(order);
        if (row != NO_ROW) {
            openIds.deleteRow(row);
        }
    }

    /** Detached orders are few and end in many ways, so their IDs are deleted once a day. */
    void deleteEndedDetachedIds() {
        int[] rows = detachedIds
                .streamRows()
                .filter(row ->
                        detachedOrders.findRow(detachedIds.getInt(row, OWNER), detachedIds.get(row, KEY)) == NO_ROW)
                .toArray();
        IntStream.of(rows).forEach(detachedIds::deleteRow);
    }

    private int findId(int order) {
        return openIds.size() == 0
                ? NO_ROW
                : openIds.findRow(orders.getInt(order, OrderTable.STRATEGY_ID), orders.get(order, OrderTable.ORDER_ID));
    }

    /** A reject may only echo the request's field. */
    private static boolean hasValidId(InboundMessage message) {
        return switch (message.type) {
            case REJECTED, DUPLICATE_ORDER, CANCEL_REJECTED, REPLACE_REJECTED -> false;
            default ->
                message.venueOrderId.length() > 0
                        && !OutboundMessage.UNKNOWN_ORDER_ID.contentEquals(message.venueOrderId);
        };
    }
}
