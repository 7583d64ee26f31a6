package com.rakestone.engine.fix;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.DetachedOrderTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RestoreStatus;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.engine.venue.JournalRestore;
import com.rakestone.engine.venue.ReportEntries;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.VenueOrderStatus;

/**
 * Books the fills of open orders whose reports the venue has discarded. A resync or a detach cancels each order, and the answer shows
 * its filled quantity. The execution IDs and the single prices are lost, so the difference is one fill without an ID.
 */
final class MissedFills {
    private final InboundMessage fill = new InboundMessage();
    private final FixServices fix;
    private final EngineServices services;
    private final State state;
    private final OrderTable orders;
    private final ExecutedOrders executedOrders;
    private final SequencedReports reports;

    MissedFills(FixServices fix, ReportEntries reportEntries, JournalRestore restore) {
        this.fix = fix;
        services = fix.services;
        state = fix.state;
        orders = state.orders;
        executedOrders = new ExecutedOrders(fix);
        reports = new SequencedReports(fix, fill, reportEntries, restore);
    }

    /** Precedes the booking of {@code report}. A held execution of its order may be part of the difference, so none is booked then. */
    void bookMissedQuantity(int sessionId, InboundMessage report) {
        // After a restore, the difference may be booked under the ID of a lost replace.
        if (!fix.sequencedSessions.isSet(sessionId, SequencedSessionTable.HAS_DISCARDED_REPORTS)
                || RestoreStatus.awaitsStatement(state, sessionId)) {
            return;
        }
        int order = executedOrders.findLiveOrder(sessionId, report);
        executedOrders.identifyOrder(report, order);
        if (!executedOrders.isKnown()
                || !isBeingCanceled(sessionId, order, report)
                || new HeldExecutions(fix).hasExecutionOf(report, executedOrders.orderId)) {
            return;
        }
        // Venues differ in whether a bust or a correction changes CumQty. Unless its report shows that, the larger
        // reading counts as booked.
        long countedAdjustment = executedOrders.getCountedAdjustment(report, order);
        long bookedQuantity =
                executedOrders.filledQuantity + Math.max(countedAdjustment, executedOrders.getFillAdjustment(report));
        long quantity = getEarlierFilledQuantity(order, report) - bookedQuantity;
        long limitPrice = order == NO_ROW && report.orderPrice > 0 ? report.orderPrice : executedOrders.price;
        int symbolId = OrderKeys.getSymbolId(executedOrders.orderKey);
        boolean isSigned = state.symbols.allowsNegativePrices(symbolId);
        boolean hasAveragePrice =
                report.averagePrice > 0 && (executedOrders.filledQuantity == 0 || (limitPrice <= 0 && !isSigned));
        if (quantity <= 0 || (!hasAveragePrice && limitPrice <= 0 && !isSigned)) {
            return;
        }
        fill.reset(InboundType.FILLED, report.sequenceNumber, false);
        fill.tradingDay = report.tradingDay;
        fill.strategyId = report.strategyId;
        fill.clientOrderId = report.clientOrderId;
        fill.scaleCode = state.symbols.getScaleCode(symbolId);
        fill.quantity = quantity;
        fill.venueOrderId = report.venueOrderId;
        if (hasAveragePrice) {
            fill.price = report.averagePrice;
            fill.text = "discarded fills, at the average price";
        } else if (isSigned) {
            fill.price = computeWorstCasePrice(order, symbolId, limitPrice);
            fill.text = "discarded fills, at the worst-case price";
        } else {
            fill.price = limitPrice;
            fill.text = "discarded fills, at the limit price";
        }
        services.alarms()
                .raiseReconciliationNeeded(
                        sessionId,
                        "quantity " + Scale.ofCode(fill.scaleCode).formatQuantity(quantity) + " of order "
                                + report.clientOrderId + " of strategy " + report.strategyId + " is booked for "
                                + fill.text);
        reports.applyReport(sessionId);
        services.events().discardVenueDetails();
    }

    /**
     * In a symbol with negative prices, {@code limitPrice} does not bound a fill's magnitude, and no entry carries a negative AvgPx.
     * Returns the magnitude that the order reserves, with the sign of the band's end that is further from 0.
     */
    private long computeWorstCasePrice(int order, int symbolId, long limitPrice) {
        SymbolTable symbols = state.symbols;
        long bandTop = symbols.getBandTop(symbolId);
        long magnitude =
                Math.max(bandTop, order == NO_ROW ? Math.abs(limitPrice) : orders.getHighestBandTop(order, symbols));
        return symbols.get(symbolId, SymbolTable.MAX_PRICE) == bandTop ? magnitude : -magnitude;
    }

    private boolean isBeingCanceled(int sessionId, int order, InboundMessage report) {
        if (order != NO_ROW) {
            return orders.isSet(order, OrderTable.IS_OPEN)
                    && state.sessions.isSet(sessionId, SessionTable.IS_RESYNC_REQUESTED);
        }
        int row = state.detachedOrders.findOrder(report.strategyId, report.tradingDay, report.clientOrderId);
        // The row of another version can outlast the order's final event.
        return state.detachedOrders.isSet(row, DetachedOrderTable.OUTCOME_ID)
                ? executedOrders.isDetached()
                : row != NO_ROW && state.sessions.isSet(sessionId, SessionTable.IS_DETACHED);
    }

    /** Returns what had been filled before {@code report}, or at most 0 if it does not show that. */
    private long getEarlierFilledQuantity(int order, InboundMessage report) {
        if (report.isExecution()) {
            return report.type == InboundType.FILLED ? report.cumulativeQuantity - Math.max(0, report.quantity) : 0;
        }
        boolean isFilled = report.orderStatus == VenueOrderStatus.FILLED
                && order != NO_ROW
                && orders.getPendingReplaceCount(order) == 0;
        return report.cumulativeQuantity == InboundMessage.ABSENT && isFilled
                ? orders.get(order, OrderTable.QUANTITY)
                : report.cumulativeQuantity;
    }
}
