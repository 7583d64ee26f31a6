package com.rakestone.engine.venue;

import static com.rakestone.engine.state.DetachedOutcomeTable.COUNTED_ADJUSTMENT;
import static com.rakestone.engine.state.DetachedOutcomeTable.CURRENT_ID;
import static com.rakestone.engine.state.DetachedOutcomeTable.FILLED_QUANTITY;
import static com.rakestone.engine.state.DetachedOutcomeTable.FILL_ADJUSTMENT;
import static com.rakestone.engine.state.DetachedOutcomeTable.HAS_PENDING_REPLACE;
import static com.rakestone.engine.state.DetachedOutcomeTable.ORDER_KEY;
import static com.rakestone.engine.state.DetachedOutcomeTable.SESSION_ID;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.DetachedOutcomeTable;
import com.rakestone.engine.state.DetachedReplaceTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.ReplaceChainTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionLayer;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Column;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;

/** Publishes the final events of the orders that were deleted before their outcome was known. */
public final class DetachedOutcomes {
    private final EngineServices services;
    private final State state;
    private final DetachedOutcomeTable rows;
    private final DetachedReplaceTable replaces;

    public DetachedOutcomes(EngineServices services) {
        this.services = services;
        state = services.state();
        rows = state.detachedOutcomes;
        replaces = state.detachedReplaces;
    }

    /** Must precede the deletion of {@code order}. */
    void recordOrder(int order) {
        OrderTable orders = state.orders;
        int strategyId = orders.getInt(order, OrderTable.STRATEGY_ID);
        long orderId = orders.get(order, OrderTable.ORDER_ID);
        int row = rows.addOrder(strategyId, state.group.getTradingDay(), orderId);
        rows.set(row, SESSION_ID, orders.get(order, OrderTable.SESSION_ID));
        rows.setFlag(row, HAS_PENDING_REPLACE, orders.getPendingReplaceCount(order) > 0);
        rows.set(
                row,
                ORDER_KEY,
                OrderKeys.packKey(
                        orders.getInt(order, OrderTable.ACCOUNT_ID), state.getSymbolId(order), orders.getSide(order)));
        rows.set(row, CURRENT_ID, orders.getCurrentId(order));
        rows.set(row, DetachedOutcomeTable.QUANTITY, orders.get(order, OrderTable.QUANTITY));
        rows.set(row, DetachedOutcomeTable.PRICE, new CarriedExposure(services).computeHighestPrice(order));
        rows.set(row, FILLED_QUANTITY, orders.getFilledQuantity(order));
        SessionLayer layer = state.layers.getOrderLayer(order);
        rows.set(row, FILL_ADJUSTMENT, layer.getFillAdjustment(strategyId, orderId));
        rows.set(row, COUNTED_ADJUSTMENT, layer.getCountedAdjustment(strategyId, orderId));
        if (orders.isDisputed(order) && layer.cancelsDetachedOrders()) {
            rows.set(row, DetachedOutcomeTable.STATED_QUANTITY, Long.MAX_VALUE);
        }
    }

    int findOrder(VenueReport report) {
        int row = rows.size() == 0 ? NO_ROW : rows.findOrder(report.strategyId, report.tradingDay, report.orderId);
        return rows.getInt(row, SESSION_ID) == report.sessionId ? row : NO_ROW;
    }

    /** The fill that completes an order is its final event. */
    void countExecution(VenueReport report) {
        int row = findOrder(report);
        if (row == NO_ROW) {
            return;
        }
        boolean isFill = report.getType() == EventType.FILLED;
        Column column = isFill && !report.isCorrection ? FILLED_QUANTITY : FILL_ADJUSTMENT;
        rows.set(row, column, Amounts.addSaturated(rows.get(row, column), isFill ? report.quantity : -report.quantity));
        recordCountedAdjustment(row, report);
        if (rows.getOpenQuantity(row) == 0 && !rows.isSet(row, HAS_PENDING_REPLACE)) {
            rows.deleteRow(row);
        }
    }

    /** A correction is booked as a bust and a fill, and its CumQty reflects both. */
    private void recordCountedAdjustment(int row, VenueReport report) {
        InboundMessage message = report.message;
        if (message == null
                || !message.changesEarlierFill()
                || (report.correctedQuantity > 0 && !report.isCorrection)) {
            return;
        }
        long change = report.isCorrection ? report.quantity - report.correctedQuantity : -report.quantity;
        long countedAdjustment = rows.get(row, COUNTED_ADJUSTMENT) + change;
        if (message.cumulativeQuantity >= 0
                && message.cumulativeQuantity == rows.get(row, FILLED_QUANTITY) + countedAdjustment) {
            rows.set(row, COUNTED_ADJUSTMENT, countedAdjustment);
        }
    }

    /** Returns whether {@code message} shows that the venue has applied the replace to {@code quantity} that it names. */
    public boolean isReplaceConfirmed(int row, InboundMessage message, long quantity) {
        if (row == NO_ROW) {
            return false;
        }
        // A reset may have discarded the confirmation. A reject's OrderQty can be that of the rejected request.
        return switch (message.type) {
            case REPLACED -> true;
            case FILLED, CANCELED, STATUS ->
                message.hasFinishedStatus()
                        && message.orderQuantity == quantity
                        && quantity != rows.get(row, DetachedOutcomeTable.QUANTITY);
            default -> false;
        };
    }

    /** Must precede the removal of {@code request} from a detached session. A layer that cancels detached orders keeps their replaces itself. */
    void recordRequest(int sessionId, long number, int request) {
        if (state.requests.getInt(request, RequestTable.KIND) != RequestTable.REPLACE
                || state.layers.getSessionLayer(sessionId).cancelsDetachedOrders()) {
            return;
        }
        int alias = state.requests.getInt(request, RequestTable.ARGUMENT);
        int row = replaces.findOrInsertRow(sessionId, number);
        replaces.set(row, DetachedReplaceTable.CLIENT_ORDER_ID, state.getRequestId(request));
        replaces.set(row, DetachedReplaceTable.QUANTITY, state.replaceChains.get(alias, ReplaceChainTable.QUANTITY));
        replaces.set(row, DetachedReplaceTable.PRICE, state.replaceChains.get(alias, ReplaceChainTable.PRICE));
    }

    /** Applies a REPLACED or REPLACE_REJECTED report that names a request number, if its order is detached. */
    void applyReplaceAnswer(VenueReport report) {
        int row = findOrder(report);
        if (row == NO_ROW) {
            return;
        }
        // A detach in several steps removes the requests after the orders.
        recordRequest(
                report.sessionId, report.requestNumber, state.requests.findRow(report.sessionId, report.requestNumber));
        int replace = replaces.findRow(report.sessionId, report.requestNumber);
        if (replace != NO_ROW && report.getType() == EventType.REPLACE_REJECTED) {
            rejectReplace(row, replaces.get(replace, DetachedReplaceTable.CLIENT_ORDER_ID), report.getReason());
            replaces.deleteRow(replace);
        } else if (replace != NO_ROW) {
            confirmReplace(
                    row,
                    report.requestNumber,
                    replaces.get(replace, DetachedReplaceTable.CLIENT_ORDER_ID),
                    replaces.get(replace, DetachedReplaceTable.QUANTITY),
                    replaces.get(replace, DetachedReplaceTable.PRICE));
        }
    }

    /**
     * Ignores a repeated or superseded confirmation. An earlier day's replace gets no event, because its IDs may belong
     * to orders of the current day.
     */
    public void confirmReplace(int row, long requestNumber, long replaceId, long quantity, long price) {
        if (requestNumber <= rows.get(row, DetachedOutcomeTable.REPLACE_NUMBER)) {
            return;
        }
        rows.set(row, DetachedOutcomeTable.REPLACE_NUMBER, requestNumber);
        rows.set(row, CURRENT_ID, replaceId);
        rows.set(row, DetachedOutcomeTable.QUANTITY, quantity);
        rows.set(row, DetachedOutcomeTable.PRICE, Math.max(Math.abs(price), rows.get(row, DetachedOutcomeTable.PRICE)));
        int strategyId = rows.getInt(row, DetachedOutcomeTable.OWNER);
        if (hasReplaceEvents(row)) {
            Event event = services.events().prepareEvent(EventType.REPLACED, replaceId, Reason.NONE);
            event.orderId = rows.getOrderId(row);
            event.quantity = quantity;
            event.price = price;
            event.scaleCode = getScaleCode(row);
            services.events().indexNextEvent(strategyId, state.group.getTradingDay(), event.orderId);
            services.events().publishEvent(strategyId, event);
        }
    }

    /** As {@link #confirmReplace}, it has no event on a later day. The caller must pass each reject once. */
    public void rejectReplace(int row, long replaceId, Reason reason) {
        if (row != NO_ROW && hasReplaceEvents(row) && replaceId != rows.get(row, CURRENT_ID)) {
            services.events()
                    .publishEvent(
                            rows.getInt(row, DetachedOutcomeTable.OWNER),
                            services.events().prepareEvent(EventType.REPLACE_REJECTED, replaceId, reason));
        }
    }

    private boolean hasReplaceEvents(int row) {
        return rows.getInt(row, DetachedOutcomeTable.TRADING_DAY) == state.group.getTradingDay()
                && state.strategies.isConfigured(rows.getInt(row, DetachedOutcomeTable.OWNER));
    }

    /** Returns false for {@code NO_ROW}. */
    public boolean mayLackFills(int row) {
        int sessionId = rows.getInt(row, SESSION_ID);
        return state.layers.getSessionLayer(sessionId).hasDiscardedReports(sessionId)
                || rows.get(row, DetachedOutcomeTable.STATED_QUANTITY) > Math.max(0, rows.getBookedQuantity(row));
    }

    /** Applies a report that the order has ended. Unless its fills are then known, the order waits for {@link #endOrders}. */
    public void applyEnd(int row, InboundMessage message) {
        if (row != NO_ROW && checkFills(row, message)) {
            endOrder(row);
        }
    }

    /** Applies a report that one of the order's IDs is filled. A pending replace may still have reopened it. */
    public void applyFilledVersion(int row, InboundMessage message) {
        if (row != NO_ROW && message.cumulativeQuantity != InboundMessage.ABSENT) {
            rows.setFlag(row, DetachedOutcomeTable.HAS_STATED_FILLS, checkFills(row, message));
        }
    }

    /** Returns whether the order's fills are all booked, and records a CumQty that shows the opposite. */
    private boolean checkFills(int row, InboundMessage message) {
        if (message.cumulativeQuantity == InboundMessage.ABSENT) {
            return !mayLackFills(row);
        }
        boolean hasAllFills = message.cumulativeQuantity <= rows.getBookedQuantity(row);
        if (!hasAllFills) {
            rows.set(row, DetachedOutcomeTable.STATED_QUANTITY, message.cumulativeQuantity);
        }
        return hasAllFills;
    }

    /** The venue must have no open order of the session. Returns whether the session has no row left. */
    boolean endOrders(int sessionId, int maxRowCount) {
        int[] endedRows = rows.streamSessionRows(sessionId).limit(maxRowCount).toArray();
        for (int row : endedRows) {
            if (mayLackFills(row) && !rows.isSet(row, DetachedOutcomeTable.HAS_STATED_FILLS)) {
                keepExposure(row);
            }
            endOrder(row);
        }
        int[] replaceRows =
                replaces.streamSessionRows(sessionId).limit(maxRowCount).toArray();
        for (int row : replaceRows) {
            replaces.deleteRow(row);
        }
        return endedRows.length < maxRowCount && replaceRows.length < maxRowCount;
    }

    private void keepExposure(int row) {
        long orderKey = rows.get(row, ORDER_KEY);
        int sessionId = rows.getInt(row, SESSION_ID);
        int position = state.positions.findRow(OrderKeys.getAccountId(orderKey), OrderKeys.getSymbolId(orderKey));
        new CarriedExposure(services)
                .markUnknownFills(
                        sessionId,
                        position,
                        OrderKeys.getSide(orderKey),
                        rows.get(row, CURRENT_ID),
                        rows.getInt(row, DetachedOutcomeTable.OWNER));
    }

    /** Client order IDs restart each day, so an earlier day's is negated, as in that day's executions. */
    private void endOrder(int row) {
        int strategyId = rows.getInt(row, DetachedOutcomeTable.OWNER);
        if (rows.getOpenQuantity(row) > 0 && state.strategies.isConfigured(strategyId)) {
            boolean isCurrentDay = rows.getInt(row, DetachedOutcomeTable.TRADING_DAY) == state.group.getTradingDay();
            Reason currentDayReason = state.sessions.isSet(rows.getInt(row, SESSION_ID), SessionTable.HAS_BREAK)
                    ? Reason.VENUE_BREAK
                    : Reason.DAY_EXPIRED;
            Event event = services.events()
                    .prepareEvent(
                            EventType.CANCELED,
                            isCurrentDay ? rows.get(row, CURRENT_ID) : -rows.get(row, CURRENT_ID),
                            isCurrentDay ? currentDayReason : Reason.PREVIOUS_DAY);
            event.quantity = rows.getOpenQuantity(row);
            event.scaleCode = getScaleCode(row);
            if (rows.get(row, CURRENT_ID) != rows.getOrderId(row) && mayLackFills(row)) {
                // An import needs the quantity of that replace, which is not indexed if it preceded every fill.
                services.events()
                        .indexNextEvent(
                                strategyId, rows.getInt(row, DetachedOutcomeTable.TRADING_DAY), rows.getOrderId(row));
            }
            services.events().publishEvent(strategyId, event);
        }
        rows.deleteRow(row);
    }

    private int getScaleCode(int row) {
        long orderKey = rows.get(row, DetachedOutcomeTable.ORDER_KEY);
        return orderKey == OrderKeys.NONE
                ? Scale.DEFAULT_CODE
                : state.symbols.getScaleCode(OrderKeys.getSymbolId(orderKey));
    }
}
