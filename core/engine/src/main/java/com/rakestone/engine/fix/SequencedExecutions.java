package com.rakestone.engine.fix;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.ledger.RecentExecutionTable;
import com.rakestone.engine.ledger.ReportedExecutions;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.DetachedOrderTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.ReportEntries;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.ExecutionLookupEntryDecoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Side;

/**
 * Identifies the order of each fill, trade cancel and trade correction of a sequenced session, tells a repetition by its
 * CumQty and PossResend, and passes the rest to the ledger. One that the bounded tables cannot decide is held for a lookup.
 */
final class SequencedExecutions {
    private final ReportedExecutions ledger;
    private final VenueReport report;
    private final FixServices fix;
    private final EngineServices services;
    private final State state;
    private final RecentExecutionTable executions;
    private final InboundMessage message;
    private final ReportEntries reports;
    private final ExecutedOrders executedOrder;
    private final HeldExecutions heldExecutions;
    private final ReportScaling scaling;

    /** The order is known, and each of its executions that matters to the message is in the table. */
    private boolean isHistoryComplete;

    SequencedExecutions(FixServices fix, InboundMessage message, ReportEntries reports) {
        this.fix = fix;
        services = fix.services;
        this.message = message;
        this.reports = reports;
        state = fix.state;
        executions = fix.recentExecutions;
        executedOrder = new ExecutedOrders(fix);
        heldExecutions = new HeldExecutions(fix);
        scaling = new ReportScaling(fix, message);
        ledger = new ReportedExecutions(fix.ledger, services.alarms(), message);
        report = ledger.report;
    }

    /** Makes the message name its order, if it has the ID of a cancel. */
    void resolveOrderId(int sessionId) {
        executedOrder.resolveOrderId(sessionId, message);
    }

    /**
     * Returns false if the execution is a repetition, is held, or cannot be booked. {@code order} is {@code NO_ROW} if
     * the execution's order has been deleted.
     */
    boolean applyExecution(int sessionId, int order) {
        prepareReport(sessionId, order);
        isHistoryComplete = executedOrder.isKnown() && !executions.hasEvictedRows() && heldExecutions.isEmpty();
        if (heldExecutions.maySearchFor(message) && isDoubtful()) {
            heldExecutions.holdMessage(sessionId, message);
            return false;
        }
        return bookMessage(false);
    }

    /** Returns the account, symbol and side to which the last execution was booked, or {@link OrderKeys#NONE}. */
    long getOrderKey() {
        Side side = report.getSide();
        return report.accountId < 0 || report.symbolId < 0 || side == Side.NULL_VAL || side == Side.SBE_UNKNOWN
                ? OrderKeys.NONE
                : OrderKeys.packKey(report.accountId, report.symbolId, side);
    }

    /** Books the first held execution. A result for another one is ignored. */
    void applyLookup(ExecutionLookupEntryDecoder result) {
        int sessionId = heldExecutions.takeMessage(result, message);
        if (!fix.isFixSession(sessionId) || !scaling.tryConvertMessage(sessionId)) {
            return;
        }
        int order = executedOrder.findLiveOrder(sessionId, message);
        prepareReport(sessionId, order);
        isHistoryComplete = result.orderId() != 0 && executedOrder.isKnown();
        if (isHistoryComplete && result.latestExecutionId() != 0 && ledger.findReferencedExecution() == NO_ROW) {
            ledger.restoreReferencedExecution(
                    result.latestExecutionId(),
                    result.latestQuantity(),
                    result.latestPrice(),
                    result.isLatestBusted() != 0);
        }
        if (isHistoryComplete && result.recoveredQuantity() > 0 && ledger.findRecoveredFills() == NO_ROW) {
            putRecoveredQuantity(result.recoveredQuantity());
        }
        prepareReport(sessionId, order);
        boolean wasOpen = state.orders.isSet(order, OrderTable.IS_OPEN);
        if (bookMessage(isHistoryComplete && result.isBooked() != 0)) {
            checkOrderState(sessionId, wasOpen);
        }
    }

    /** Does what {@link SequencedReports} does after an execution that is booked at once. */
    private void checkOrderState(int sessionId, boolean wasOpen) {
        VenueReport orderReport = new VenueReport();
        orderReport.sessionId = sessionId;
        orderReport.message = message;
        ReportBooking booking = new ReportBooking(fix, message, orderReport, reports);
        int order = executedOrder.findLiveOrder(sessionId, message);
        new ReopenedOrders(fix, message, booking).checkReport(order, wasOpen, getOrderKey());
        new OrderStateChecks(fix, message, booking).checkOrder(order);
    }

    private boolean isDoubtful() {
        int row = message.type == InboundType.FILLED ? ledger.findExecution() : ledger.findReferencedExecution();
        report.executionId = message.executionId;
        if (!executedOrder.isKnown()) {
            // A bust or a correction that leaves quantity may have reopened the order.
            return !isNamedByMessage(row)
                    || (message.type == InboundType.FILLED
                            ? !executions.hasTerms(row, report)
                            : message.hasWorkingQuantity());
        }
        if (message.type != InboundType.FILLED) {
            return row == NO_ROW && !isHistoryComplete;
        }
        if (row == NO_ROW && ledger.isImportedFill()) {
            return false;
        }
        boolean mayRepeatEarlierFill = executedOrder.filledQuantity > 0
                && message.cumulativeQuantity <= executedOrder.filledQuantity
                && (message.isPossibleResend || message.cumulativeQuantity != InboundMessage.ABSENT);
        return mayRepeatEarlierFill && (row == NO_ROW ? !isHistoryComplete : !executions.hasTerms(row, report));
    }

    private boolean isNamedByMessage(int row) {
        return executions.isOfStrategy(row, message.strategyId)
                && executions.get(row, RecentExecutionTable.CLIENT_ORDER_ID) == message.clientOrderId;
    }

    private boolean bookMessage(boolean isInHistory) {
        if (!agreesWithOrder()) {
            ledger.raiseBreak(message.type + " with executionId " + message.executionId
                    + " has another symbol than order " + report.orderId + " of strategy " + report.strategyId);
        }
        if (message.type == InboundType.FILLED) {
            return applyFill(isInHistory);
        }
        boolean isCorrectionToZero = message.quantity == 0;
        if (message.type == InboundType.BUSTED || isCorrectionToZero) {
            int row = ledger.findReferencedExecution();
            checkPossibleResend(row);
            return ledger.bookBust(row, isHistoryComplete);
        }
        return !isInHistory && applyCorrection();
    }

    private boolean applyFill(boolean isInHistory) {
        if (message.executionId == 0 && executedOrder.isKnown()) {
            return bookRecoveredFill();
        }
        int row = ledger.findExecution();
        boolean isImported = ledger.isImportedFill();
        if (row == NO_ROW && isImported && ledger.isBustReported()) {
            // A new row for this repetition would hide the correction that the event history may have.
            return false;
        } else if (row == NO_ROW && isImported) {
            // The order's state in the first report of an imported fill still needs its checks.
            ledger.bookFill(row);
            return true;
        }
        if (row == NO_ROW && repeatsRecoveredFill()) {
            ledger.putExecution();
            return false;
        }
        checkPossibleResend(row);
        if (!executions.isSet(row, RecentExecutionTable.AWAITS_FILL) && isRepetition(row, isInHistory)) {
            return false;
        }
        executedOrder.addLateFill(isImported ? 0 : report.quantity);
        ledger.bookFill(row);
        return true;
    }

    /** {@link MissedFills} knows no execution ID, so the order's row for the ID 0 has the sum of such fills. */
    private boolean bookRecoveredFill() {
        executedOrder.addLateFill(report.quantity);
        ledger.bookFill(NO_ROW);
        putRecoveredQuantity(Amounts.addSaturated(ledger.getRecoveredQuantity(), Math.max(0, message.quantity)));
        return true;
    }

    /** After a bust, a new fill too can have a CumQty within the booked fills, but it has no PossResend. */
    private boolean repeatsRecoveredFill() {
        return message.cumulativeQuantity != InboundMessage.ABSENT
                && message.cumulativeQuantity <= executedOrder.filledQuantity
                && message.quantity > 0
                && message.quantity <= ledger.getRecoveredQuantity()
                && (message.isPossibleResend || executedOrder.getFillAdjustment(message) == 0);
    }

    private void putRecoveredQuantity(long quantity) {
        ledger.putRecoveredQuantity(quantity, executedOrder.getFillAdjustment(message));
    }

    /** An unflagged fill that advances its order's CumQty is new, even if the venue has reused its execution ID. */
    private boolean isRepetition(int row, boolean isInHistory) {
        boolean hasTerms = row != NO_ROW && executions.hasTerms(row, report);
        if (!executedOrder.isKnown()) {
            // A restore has lost the order's IDs, and a flagged repetition may have a later one.
            return hasTerms
                    && (executions.get(row, RecentExecutionTable.CLIENT_ORDER_ID) == message.clientOrderId
                            || message.isPossibleResend);
        }
        return (hasTerms || isInHistory)
                && (message.isPossibleResend
                        || message.cumulativeQuantity != executedOrder.filledQuantity + message.quantity);
    }

    private boolean applyCorrection() {
        boolean hasOwnId = message.executionId != 0 && message.executionId != message.referencedExecutionId;
        if (hasOwnId && ledger.findExecution() != NO_ROW) {
            return false;
        }
        int row = ledger.findReferencedExecution();
        if (hasOwnId && row == NO_ROW && message.quantity > 0) {
            row = identifyRecoveredFill();
        }
        if (!hasOwnId
                || row == NO_ROW
                || executions.isSet(row, RecentExecutionTable.IS_BUSTED)
                || message.quantity <= 0) {
            ledger.raiseBreak("the correction of executionId " + message.referencedExecutionId + " to quantity "
                    + message.quantity + " is not booked");
            return false;
        }
        ledger.bookCorrection(row);
        return true;
    }

    /**
     * Moves the corrected part of the recovered fills to a row with the referenced ID, and returns it, or {@code NO_ROW}.
     * Only the change of CumQty shows its quantity.
     */
    private int identifyRecoveredFill() {
        long netFilledQuantity = executedOrder.filledQuantity
                + executions.get(ledger.findRecoveredFills(), RecentExecutionTable.FILL_ADJUSTMENT);
        long quantity = message.quantity - (message.cumulativeQuantity - netFilledQuantity);
        if (message.cumulativeQuantity == InboundMessage.ABSENT
                || quantity <= 0
                || quantity > ledger.getRecoveredQuantity()) {
            return NO_ROW;
        }
        executions.copyTerms(ledger.findRecoveredFills(), report);
        putRecoveredQuantity(report.quantity - quantity);
        report.quantity = quantity;
        services.alarms()
                .raiseReconciliationNeeded(
                        report.sessionId,
                        "the correction of executionId " + report.executionId + " replaces quantity " + quantity
                                + " of a recovered fill, as its CumQty implies");
        return ledger.putExecution();
    }

    /** Once rows have been evicted, a missing {@code row} no longer proves that the execution is new. */
    private void checkPossibleResend(int row) {
        boolean isProvenNew =
                isHistoryComplete || (executedOrder.isKnown() && message.type == InboundType.FILLED && isNewFill());
        if (message.isPossibleResend && row == NO_ROW && executions.hasEvictedRows() && !isProvenNew) {
            services.alarms()
                    .raiseReconciliationNeeded(
                            report.sessionId,
                            message.type + " with executionId " + report.executionId
                                    + " has PossResend, and may be booked twice");
        }
    }

    private boolean isNewFill() {
        return executedOrder.filledQuantity == 0 || message.cumulativeQuantity > executedOrder.filledQuantity;
    }

    private void prepareReport(int sessionId, int order) {
        report.sessionId = sessionId;
        report.tradingDay = message.tradingDay;
        report.strategyId = message.strategyId;
        report.executionId = message.executionId;
        report.quantity = message.quantity;
        report.price = message.price;
        report.isCorrection = false;
        report.correctedQuantity = 0;
        executedOrder.identifyOrder(message, order);
        ledger.setOrder(executedOrder.orderId);
        if (executedOrder.isKnown()) {
            copyOrderFields(order != NO_ROW);
        } else {
            copyReportedFields(order);
        }
    }

    /** A venue may omit or rewrite the account, and report a short sale as a sell. The opposite side is a break. */
    private void copyOrderFields(boolean isLive) {
        Side side = OrderKeys.getSide(executedOrder.orderKey);
        boolean isOpposite = message.side != Side.NULL_VAL && (message.side == Side.BUY) != (side == Side.BUY);
        report.orderId = executedOrder.orderId;
        // The venue may have applied a replace of a detached order. A cancel may have named a replace that it rejected.
        boolean isNamedByCancel = message.requestId.isGatewayCancelId() && !executedOrder.isDetached();
        report.clientOrderId = isLive || isNamedByCancel ? executedOrder.currentId : message.clientOrderId;
        report.sideCode = (isOpposite ? message.side : side).value();
        report.accountId = OrderKeys.getAccountId(executedOrder.orderKey);
        report.symbolId = OrderKeys.getSymbolId(executedOrder.orderKey);
    }

    private boolean agreesWithOrder() {
        return !executedOrder.isKnown()
                || selectId(message.symbolId, state.symbols.size(), report.symbolId) == report.symbolId;
    }

    private void copyReportedFields(int order) {
        OrderTable orders = state.orders;
        boolean hasOrder = order != NO_ROW;
        report.orderId = hasOrder ? orders.get(order, OrderTable.ORDER_ID) : message.clientOrderId;
        report.clientOrderId = hasOrder ? orders.getCurrentId(order) : message.clientOrderId;
        report.sideCode = (hasOrder && message.side == Side.NULL_VAL ? orders.getSide(order) : message.side).value();
        report.accountId = selectId(
                message.accountId,
                state.accounts.size(),
                hasOrder ? orders.getInt(order, OrderTable.ACCOUNT_ID) : InboundMessage.UNKNOWN_ID);
        report.symbolId = selectId(
                message.symbolId,
                state.symbols.size(),
                hasOrder ? state.getSymbolId(order) : InboundMessage.UNKNOWN_ID);
        if (report.accountId < 0) {
            report.accountId = findRecordedAccount();
        }
        // A restore adds unknown names, and the adapter may have decoded this message before it learned their IDs.
        if (report.accountId < 0) {
            report.unknownAccount = message.unknownAccount.toString();
            report.accountId = state.accounts.findId(report.unknownAccount);
        }
        if (report.accountId < 0
                && report.unknownAccount.isEmpty()
                && state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)) {
            report.accountId = RestoredOrders.findOnlyAccount(state, report.sessionId, report.strategyId);
        }
        if (report.symbolId < 0) {
            report.unknownSymbol = message.unknownSymbol.toString();
            report.symbolId = state.symbols.findId(report.unknownSymbol);
        }
    }

    /** Returns the account of an order that neither the tables of orders nor the event history has, or {@code UNKNOWN_ID}. */
    private int findRecordedAccount() {
        int row = state.detachedOrders.findOrder(message.strategyId, message.tradingDay, message.clientOrderId);
        // A restore's row can have a placeholder for its account.
        return row != NO_ROW && !state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)
                ? state.detachedOrders.getInt(row, DetachedOrderTable.ACCOUNT_ID)
                : fix.sessionAccounts.findAccount(report.sessionId, message.strategyId, message.tradingDay);
    }

    private static int selectId(int reportedId, int idCount, int orderValue) {
        return reportedId >= 0 && reportedId < idCount ? reportedId : orderValue;
    }
}
