package com.rakestone.engine.ouch;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.OrderReportHandler;
import com.rakestone.engine.venue.ReportEntries;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.OuchReport;
import com.rakestone.protocol.OuchRunReader;
import com.rakestone.protocol.OuchTerms;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;

/** Books what the current report means for an order or a request, through the neutral order code. */
final class OrderBooking {
    private final EngineServices services;
    private final OuchTables tables;
    private final State state;
    private final OrderTable orders;
    private final ReportEntries reports;
    private final Amendments amendments;
    private final OuchRunReader run;
    private final VenueReport venueReport = new VenueReport();
    private byte[] bytes = new byte[0];
    private int sessionId;

    OrderBooking(
            EngineServices services,
            OuchTables tables,
            ReportEntries reports,
            Amendments amendments,
            OuchRunReader run) {
        this.services = services;
        this.tables = tables;
        this.reports = reports;
        this.amendments = amendments;
        this.run = run;
        state = services.state();
        orders = state.orders;
    }

    /** {@code runBytes} has the reports that follow. */
    @SuppressWarnings("ReferenceEquality") // G1's write barrier puts a memory fence after each store of a reference.
    void startRun(int runSessionId, byte[] runBytes) {
        sessionId = runSessionId;
        if (bytes != runBytes) {
            bytes = runBytes;
        }
    }

    long getVenueTimeNs() {
        return LittleEndian.getLong(bytes, run.report.detailsOffset);
    }

    /** Books the venue's confirmation of an unanswered request of an open order. */
    void confirmRequest(long number, int request, int kind, int order) {
        int typeCode = OrderReportHandler.getConfirmationCode(kind);
        if (reports.isPlainSession(sessionId)) {
            attachDetails(typeCode);
            reports.applyPlainAnswer(sessionId, number, request, kind, order);
        } else {
            bookReport(order, number, EventType.get((short) typeCode), Reason.NONE);
        }
    }

    /** {@code number} is that of the answered request, or 0 for an unsolicited cancel. */
    void bookReport(int order, long number, EventType type, Reason reason) {
        prepareReport(order, number, type, reason);
        reports.applyNextReport(venueReport);
    }

    /** Books the confirmation of a replace of a row of the {@link DeletedOrderTable}. */
    void confirmDetachedReplace(int row, long number) {
        DeletedOrderTable rows = tables.deletedOrders;
        prepareReport(
                rows.getInt(row, DeletedOrderTable.TRADING_DAY),
                rows.getInt(row, DeletedOrderTable.STRATEGY_ID),
                rows.get(row, DeletedOrderTable.ORDER_ID),
                number,
                EventType.REPLACED,
                Reason.NONE);
        reports.applyNextReport(venueReport);
    }

    /** Returns the current report as an acceptance of the request that its ClOrdID names. */
    VenueReport describeUnknownRequest() {
        OuchReport report = run.report;
        prepareReport(
                state.group.getTradingDay(),
                report.strategyId,
                report.clientOrderId,
                0,
                EventType.ACCEPTED,
                Reason.NONE);
        return venueReport;
    }

    /** Ends an order that the venue has canceled by itself, and the requests that it then ignores. */
    void endOrder(int order, Reason reason) {
        amendments.removeOrder(sessionId, order);
        bookReport(order, 0, EventType.CANCELED, reason);
        amendments.rejectCollectedRequests(sessionId);
    }

    /** Applies a decrement that leaves {@code openShares}, which must be positive. */
    void reduceOrder(int order, long decrementShares, long openShares) {
        tables.orders.set(order, OuchOrderTable.OPEN_SHARES, openShares);
        long decrement = OuchTerms.toQuantity(decrementShares, tables.getScale(order));
        prepareReport(order, 0, EventType.REPLACED, Reason.NONE);
        reports.observeReport(venueReport);
        services.lifecycle()
                .restateOrder(
                        order,
                        Math.max(0, orders.get(order, OrderTable.QUANTITY) - decrement),
                        orders.get(order, OrderTable.PRICE));
    }

    /**
     * Compares an open order with the terms at which the venue has it. The order keeps its own price if the venue's is
     * better, because the venue can move that back to the limit.
     */
    void checkTerms(int order, long shares, long wirePrice) {
        Scale scale = tables.getScale(order);
        long quantity = OuchTerms.toQuantity(shares, scale);
        long openQuantity = orders.getOpenQuantity(order);
        if (quantity > openQuantity || isBeyondLimit(order, wirePrice)) {
            tables.orders.set(order, OuchOrderTable.OPEN_SHARES, shares);
            disputeOrder(
                    order,
                    shares,
                    wirePrice,
                    "has " + shares + " open shares at " + Prices.format(wirePrice) + " at the venue");
        } else if (quantity < openQuantity) {
            reduceOrder(order, (openQuantity - quantity) / OuchTerms.toQuantity(1, scale), shares);
        }
    }

    boolean isBeyondLimit(int order, long wirePrice) {
        long excess = OuchTerms.toPrice(wirePrice, tables.getScale(order)) - orders.get(order, OrderTable.PRICE);
        return excess != 0 && (excess < 0) == orders.isSell(order);
    }

    /** Keeps or raises the reservation of an open order that the report contradicts, cancels it, and raises a break. */
    void disputeOrder(int order, long shares, long wirePrice, String problem) {
        Scale scale = tables.getScale(order);
        raiseBreak("order " + orders.getCurrentId(order) + " of strategy " + orders.get(order, OrderTable.STRATEGY_ID)
                + " " + problem);
        services.lifecycle()
                .disputeOrder(order, OuchTerms.toQuantity(shares, scale), OuchTerms.toPrice(wirePrice, scale));
        services.lifecycle().tryCancelOrder(order, Reason.VENUE_BREAK);
        services.allocations().reviewPosition(orders.getInt(order, OrderTable.POSITION));
    }

    void raiseBreak(String problem) {
        services.alarms().raiseBreak(sessionId, BreakCause.CONTRADICTORY_REPORT, run.getSequence(), problem);
    }

    /** An unknown reason does not keep a venue's fact from being booked. */
    Reason getReportedReason() {
        venueReport.reasonCode = run.report.code;
        return venueReport.getReason();
    }

    private void prepareReport(int order, long number, EventType type, Reason reason) {
        prepareReport(
                state.group.getTradingDay(),
                orders.getInt(order, OrderTable.STRATEGY_ID),
                orders.get(order, OrderTable.ORDER_ID),
                number,
                type,
                reason);
    }

    private void prepareReport(
            int tradingDay, int strategyId, long orderId, long number, EventType type, Reason reason) {
        venueReport.sessionId = sessionId;
        venueReport.tradingDay = tradingDay;
        venueReport.strategyId = strategyId;
        venueReport.orderId = orderId;
        venueReport.requestNumber = number;
        venueReport.typeCode = type.value();
        venueReport.reasonCode = reason.value();
        // Without this flag, a report without a request number would be matched with one of the order's requests.
        venueReport.hasOrderedAnswers = number == 0;
        attachDetails(type.value());
    }

    private void attachDetails(int typeCode) {
        if (run.report.hasDetails()) {
            services.events().attachEncodedDetails(typeCode, bytes, run.report.detailsOffset);
        }
    }
}
