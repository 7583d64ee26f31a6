package com.rakestone.engine.fix;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.DetachedOrderTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.ReplaceChainTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.RestoreStatus;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.engine.venue.CarriedExposure;
import com.rakestone.engine.venue.JournalRestore;
import com.rakestone.engine.venue.ReportEntries;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Side;

/**
 * Books the fills of open orders whose reports the venue has discarded. A resync or a detach cancels each order, and only a
 * stated CumQty shows its fills. The execution IDs and the single prices are lost, so the difference is one fill without an
 * ID. See journal/bugs/inferred-fills-after-reset.md.
 */
final class MissedFills {
    private final InboundMessage missedReport = new InboundMessage();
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
        reports = new SequencedReports(fix, missedReport, reportEntries, restore);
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
        long quantity = getEarlierFilledQuantity(report) - bookedQuantity;
        // The confirmation of a replace can lower the price that the order reserves.
        long worstCasePrice = computeWorstCasePrice(order, report);
        if (order != NO_ROW && statesPendingReplace(order, report)) {
            prepareReport(InboundType.REPLACED, report);
            applyReport(sessionId);
        }
        // An order whose CumQty stays unexplained keeps its reservation instead.
        if (quantity > 0 && fix.ledger.hasProvisionalCapacity()) {
            bookFill(sessionId, report, quantity, worstCasePrice);
        }
    }

    /** AvgPx values the fill only if both cover the same executions, and none of them can have a negative price. */
    private void bookFill(int sessionId, InboundMessage report, long quantity, long worstCasePrice) {
        boolean hasAveragePrice = report.averagePrice > 0
                && executedOrders.filledQuantity == 0
                && quantity == report.cumulativeQuantity
                && !state.symbols.allowsNegativePrices(OrderKeys.getSymbolId(executedOrders.orderKey));
        prepareReport(InboundType.FILLED, report);
        missedReport.quantity = quantity;
        missedReport.price = hasAveragePrice ? report.averagePrice : worstCasePrice;
        missedReport.text = "discarded fills, at the " + (hasAveragePrice ? "average" : "worst-case") + " price";
        services.alarms()
                .raiseReconciliationNeeded(
                        sessionId,
                        "quantity " + Scale.ofCode(missedReport.scaleCode).formatQuantity(quantity) + " of order "
                                + report.clientOrderId + " of strategy " + report.strategyId + " is booked for "
                                + missedReport.text);
        applyReport(sessionId);
    }

    private void prepareReport(InboundType type, InboundMessage report) {
        missedReport.reset(type, report.sequenceNumber, false);
        missedReport.tradingDay = report.tradingDay;
        missedReport.strategyId = report.strategyId;
        missedReport.clientOrderId = report.clientOrderId;
        missedReport.scaleCode = state.symbols.getScaleCode(OrderKeys.getSymbolId(executedOrders.orderKey));
        missedReport.venueOrderId = report.venueOrderId;
    }

    private void applyReport(int sessionId) {
        reports.applyReport(sessionId);
        services.events().discardVenueDetails();
    }

    /** Returns whether {@code report} has the ID and the changed terms of an unanswered replace. A reject may echo those. */
    private boolean statesPendingReplace(int order, InboundMessage report) {
        int replace = fix.sentRequests.findReplace(order, report.clientOrderId);
        if (replace == NO_ROW || (report.type != InboundType.CANCELED && report.type != InboundType.FILLED)) {
            return false;
        }
        int alias = state.requests.getInt(fix.sentRequests.getRequest(replace), RequestTable.ARGUMENT);
        long quantity = state.replaceChains.get(alias, ReplaceChainTable.QUANTITY);
        long price = state.replaceChains.get(alias, ReplaceChainTable.PRICE);
        return report.orderQuantity == quantity
                && report.cumulativeQuantity <= quantity
                && (quantity != orders.get(order, OrderTable.QUANTITY)
                        || (report.orderPrice == price && price != orders.get(order, OrderTable.PRICE)));
    }

    /**
     * Returns the price with the highest notional that the order has reserved. In a symbol with negative prices, it has the
     * sign of the band's end that is further from 0.
     */
    private long computeWorstCasePrice(int order, InboundMessage report) {
        SymbolTable symbols = state.symbols;
        int symbolId = OrderKeys.getSymbolId(executedOrders.orderKey);
        long magnitude = order == NO_ROW
                ? Math.max(Math.abs(executedOrders.highestPrice), report.orderPrice)
                : new CarriedExposure(services).computeHighestPrice(order);
        boolean isSigned = symbols.allowsNegativePrices(symbolId);
        long bandTop = symbols.getBandTop(symbolId);
        if (isSigned || magnitude == 0 || OrderKeys.getSide(executedOrders.orderKey) != Side.BUY) {
            magnitude = Math.max(magnitude, bandTop);
        }
        return isSigned && symbols.get(symbolId, SymbolTable.MAX_PRICE) != bandTop ? -magnitude : magnitude;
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
    private static long getEarlierFilledQuantity(InboundMessage report) {
        if (report.isExecution()) {
            return report.type == InboundType.FILLED ? report.cumulativeQuantity - Math.max(0, report.quantity) : 0;
        }
        return report.cumulativeQuantity;
    }
}
