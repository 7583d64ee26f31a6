package com.rakestone.engine.venue;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RecentExecutionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Side;

/** Books each fill, trade cancel and trade correction of a sequenced session once, by its execution ID. */
final class SequencedExecutions {
    private final VenueReport report = new VenueReport();
    private final EngineServices services;
    private final State state;
    private final RecentExecutionTable executions;
    private final InboundMessage message;
    private final ReportEntries reports;

    SequencedExecutions(EngineServices services, InboundMessage message, ReportEntries reports) {
        this.services = services;
        this.message = message;
        this.reports = reports;
        state = services.state();
        executions = state.recentExecutions;
        report.isExecution = true;
        report.message = message;
    }

    /** {@code order} is {@code NO_ROW} if the execution's order has been deleted. */
    void applyExecution(int sessionId, int order) {
        prepareReport(sessionId, order);
        if (message.type == InboundType.FILLED) {
            applyFill();
        } else if (message.type == InboundType.BUSTED) {
            applyBust();
        } else {
            applyCorrection();
        }
    }

    private void applyFill() {
        int row = executions.findExecution(report);
        checkPossibleResend(row);
        if (row == NO_ROW
                || !executions.hasTerms(row, report)
                || executions.get(row, RecentExecutionTable.CLIENT_ORDER_ID) != message.clientOrderId) {
            bookExecution(EventType.FILLED);
        }
    }

    /** The trade cancel of an execution that is no longer recent is booked from its own fields. */
    private void applyBust() {
        int row = findReferencedExecution();
        checkPossibleResend(row);
        if (executions.isSet(row, RecentExecutionTable.IS_BUSTED)) {
            return;
        }
        if (row != NO_ROW) {
            executions.copyTerms(row, report);
        }
        bookExecution(EventType.BUSTED);
    }

    /** A correction busts the execution and books another, which changes the position but not the order. */
    private void applyCorrection() {
        boolean hasOwnId = message.executionId != 0 && message.executionId != message.referencedExecutionId;
        if (hasOwnId && executions.findExecution(report) != NO_ROW) {
            return;
        }
        int row = findReferencedExecution();
        if (!hasOwnId
                || row == NO_ROW
                || executions.isSet(row, RecentExecutionTable.IS_BUSTED)
                || message.quantity <= 0
                || message.price <= 0) {
            services.alarms()
                    .raiseBreak(
                            report.sessionId,
                            BreakCause.CONTRADICTORY_REPORT,
                            message.sequenceNumber,
                            "the correction of executionId " + message.referencedExecutionId + " to quantity "
                                    + message.quantity + " is not booked");
            return;
        }
        executions.copyTerms(row, report);
        executions.set(bookExecution(EventType.BUSTED), RecentExecutionTable.CORRECTION_ID, message.executionId);
        report.executionId = message.executionId;
        report.quantity = message.quantity;
        report.price = message.price;
        report.isCorrection = true;
        bookExecution(EventType.FILLED);
    }

    /** Once rows have been evicted, a missing {@code row} no longer proves that the execution is new. */
    private void checkPossibleResend(int row) {
        if (message.isPossibleResend && row == NO_ROW && executions.hasEvictedRows()) {
            services.alarms()
                    .raiseReconciliationNeeded(
                            report.sessionId,
                            message.type + " with executionId " + report.executionId
                                    + " has PossResend, and may be booked twice");
        }
    }

    /** Follows the corrections to the execution's latest version, whose ID it leaves in the report. */
    private int findReferencedExecution() {
        report.executionId = message.referencedExecutionId;
        int row = executions.findExecution(report);
        while (executions.isSet(row, RecentExecutionTable.CORRECTION_ID)) {
            report.executionId = executions.get(row, RecentExecutionTable.CORRECTION_ID);
            row = executions.findExecution(report);
        }
        return executions.hasOtherSymbol(row, report) ? NO_ROW : row;
    }

    /** Returns the execution's row, or {@code NO_ROW} if it lacks an ID or a known name. */
    private int bookExecution(EventType type) {
        report.typeCode = type.value();
        services.events().attachVenueDetails(type, message);
        reports.applyNextReport(report);
        if (report.executionId == 0 || report.accountId < 0 || report.symbolId < 0) {
            return NO_ROW;
        }
        int fillRow = type == EventType.BUSTED ? executions.findExecution(report) : NO_ROW;
        long clientOrderId = fillRow == NO_ROW
                ? message.clientOrderId
                : executions.get(fillRow, RecentExecutionTable.CLIENT_ORDER_ID);
        int row = executions.putExecution(report);
        executions.set(row, RecentExecutionTable.CLIENT_ORDER_ID, clientOrderId);
        executions.setFlag(row, RecentExecutionTable.IS_BUSTED, type == EventType.BUSTED);
        return row;
    }

    private void prepareReport(int sessionId, int order) {
        OrderTable orders = state.orders;
        boolean hasOrder = order != NO_ROW;
        report.sessionId = sessionId;
        report.tradingDay = message.tradingDay;
        report.strategyId = message.strategyId;
        report.orderId = hasOrder ? orders.get(order, OrderTable.ORDER_ID) : message.clientOrderId;
        report.clientOrderId = hasOrder ? orders.getCurrentId(order) : message.clientOrderId;
        report.executionId = message.executionId;
        report.quantity = message.quantity;
        report.price = message.price;
        report.isCorrection = false;
        report.sideCode = (hasOrder && message.side == Side.NULL_VAL ? orders.getSide(order) : message.side).value();
        report.accountId = selectId(
                message.accountId,
                state.accounts.size(),
                hasOrder ? orders.getInt(order, OrderTable.ACCOUNT_ID) : InboundMessage.UNKNOWN_ID);
        report.symbolId = selectId(
                message.symbolId,
                state.symbols.size(),
                hasOrder ? state.getSymbolId(order) : InboundMessage.UNKNOWN_ID);
        // A restore adds unknown names, and the adapter may have decoded this message before it learned their IDs.
        if (report.accountId < 0) {
            report.unknownAccount = message.unknownAccount.toString();
            report.accountId = state.accounts.findId(report.unknownAccount);
        }
        if (report.symbolId < 0) {
            report.unknownSymbol = message.unknownSymbol.toString();
            report.symbolId = state.symbols.findId(report.unknownSymbol);
        }
    }

    private static int selectId(int reportedId, int idCount, int orderValue) {
        return reportedId >= 0 && reportedId < idCount ? reportedId : orderValue;
    }
}
