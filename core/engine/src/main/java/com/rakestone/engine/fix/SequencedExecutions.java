package com.rakestone.engine.fix;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.ledger.RecentExecutionTable;
import com.rakestone.engine.ledger.ReportedExecutions;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.CounterTable;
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

    /** The message's ExecRefID, which a lookup replaces with the ID of that execution's latest version. */
    private long namedExecutionId;

    /** The order has provisional fills, but the lookup's result had to state another execution's price instead of theirs. */
    private boolean lacksProvisionalFills;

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
        boolean needsLookup = needsLookup();
        if (needsLookup || heldExecutions.hasExecutionOf(message, report.orderId)) {
            heldExecutions.holdMessage(sessionId, message, report.orderId, !needsLookup);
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

    /** Books the first held execution, and the next ones that need no lookup. A result for another one is ignored. */
    void applyLookup(ExecutionLookupEntryDecoder result) {
        long bustCount = state.counters.getCount(CounterTable.BUSTS);
        int sessionId = heldExecutions.takeMessage(result, message);
        if (fix.isFixSession(sessionId) && scaling.tryConvertMessage(sessionId)) {
            applyResult(sessionId, result);
        }
        // In the event history, a fill that follows a bust in the same entry is its correction.
        do {
            services.events().discardVenueDetails();
        } while (state.counters.getCount(CounterTable.BUSTS) == bustCount && tryApplyFollower());
    }

    private boolean tryApplyFollower() {
        int sessionId = heldExecutions.peekFollower(message);
        if (!fix.isFixSession(sessionId) || !scaling.tryConvertMessage(sessionId)) {
            return false;
        }
        int order = executedOrder.findLiveOrder(sessionId, message);
        prepareReport(sessionId, order);
        isHistoryComplete = executedOrder.isKnown() && !executions.hasEvictedRows();
        if (needsLookup()) {
            return false;
        }
        heldExecutions.removeFirstMessage(sessionId);
        bookHeldMessage(sessionId, order, false);
        return true;
    }

    private void applyResult(int sessionId, ExecutionLookupEntryDecoder result) {
        long referencedId = message.referencedExecutionId;
        int order = executedOrder.findLiveOrder(sessionId, message);
        prepareReport(sessionId, order);
        isHistoryComplete = result.orderId() != 0 && executedOrder.isKnown();
        if (isHistoryComplete && result.latestExecutionId() != 0 && ledger.findReferencedExecution() == NO_ROW) {
            ledger.restoreReferencedExecution(
                    result.latestExecutionId(),
                    result.latestQuantity(),
                    result.latestPrice(),
                    result.isLatestBusted() != 0);
        } else if (isHistoryComplete && result.latestExecutionId() == 0 && result.recoveredQuantity() > 0) {
            ledger.restoreProvisionalFills(
                    result.recoveredQuantity(), result.latestPrice(), executedOrder.getFillAdjustment(message));
        }
        prepareReport(sessionId, order);
        namedExecutionId = referencedId;
        lacksProvisionalFills = isHistoryComplete && result.recoveredQuantity() > 0 && !ledger.hasProvisionalRow();
        bookHeldMessage(sessionId, order, isHistoryComplete && result.isBooked() != 0);
    }

    /** Also does what {@link SequencedReports} does after an execution that is booked at once. */
    private void bookHeldMessage(int sessionId, int order, boolean isInHistory) {
        boolean wasOpen = state.orders.isSet(order, OrderTable.IS_OPEN);
        boolean isNew = bookMessage(isInHistory);
        VenueReport orderReport = new VenueReport();
        orderReport.sessionId = sessionId;
        orderReport.message = message;
        ReportBooking booking = new ReportBooking(fix, message, orderReport, reports);
        OrderStateChecks stateChecks = new OrderStateChecks(fix, message, booking);
        int bookedOrder = executedOrder.findLiveOrder(sessionId, message);
        if (isNew) {
            new DetachedOrders(fix).deleteEndedVersion(sessionId, message);
            new ReopenedOrders(fix, message, booking).checkReport(bookedOrder, wasOpen, getOrderKey());
            stateChecks.checkOrder(bookedOrder);
        } else if (state.orders.isSet(bookedOrder, OrderTable.IS_OPEN)) {
            stateChecks.tryApplyDeferredEnd(bookedOrder);
        }
    }

    /** A restore replays only what its backup lacks, so the history can add nothing but a bust's or a correction's fill. */
    private boolean needsLookup() {
        if (!heldExecutions.maySearchFor(message)) {
            return false;
        } else if (!state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)) {
            return isDoubtful();
        }
        boolean lacksFill = message.changesEarlierFill()
                && executions.hasEvictedRows()
                && ledger.findReferencedExecution() == NO_ROW;
        ledger.resetTerms();
        return lacksFill;
    }

    private boolean isDoubtful() {
        int row = message.type == InboundType.FILLED ? ledger.findExecution() : ledger.findReferencedExecution();
        ledger.resetTerms();
        if (!executedOrder.isKnown()) {
            // A bust or a correction that leaves quantity may have reopened the order.
            return !isNamedByMessage(row)
                    || (message.type == InboundType.FILLED
                            ? !executions.hasTerms(row, report)
                            : message.hasWorkingQuantity());
        }
        if (message.type != InboundType.FILLED) {
            // A resent correction may have to release provisional quantity.
            boolean lacksRow = row == NO_ROW
                    || (message.type == InboundType.CORRECTED
                            && message.isPossibleResend
                            && message.isPossibleDuplicate
                            && !ledger.hasProvisionalRow());
            return lacksRow && !isHistoryComplete;
        }
        if (row == NO_ROW && ledger.isImportedFill()) {
            return false;
        }
        boolean mayRepeatEarlierFill = executedOrder.filledQuantity > 0
                && (message.isPossibleResend
                        ? message.isPossibleDuplicate || !continuesFills()
                        : message.cumulativeQuantity != InboundMessage.ABSENT
                                && message.cumulativeQuantity <= executedOrder.filledQuantity);
        return mayRepeatEarlierFill && (row == NO_ROW ? !isHistoryComplete : !executions.hasTerms(row, report));
    }

    private boolean continuesFills() {
        return message.cumulativeQuantity == executedOrder.filledQuantity + message.quantity;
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
        return applyCorrection(isInHistory);
    }

    private boolean applyFill(boolean isInHistory) {
        if (message.executionId == 0 && executedOrder.isKnown()) {
            executedOrder.addLateFill(report.quantity);
            ledger.bookProvisionalFill(executedOrder.getFillAdjustment(message));
            return true;
        }
        int row = ledger.findExecution();
        if (row == NO_ROW && ledger.isImportedFill()) {
            // The order's state in the first report of an imported fill still needs its checks.
            boolean isFirstReport = !ledger.isReported(row, isInHistory) && !ledger.isBustReported();
            ledger.bookFill(row, false);
            return isFirstReport;
        }
        checkPossibleResend(row);
        if (!ledger.awaitsFill(row) && isRepetition(row, isInHistory)) {
            return false;
        }
        boolean isImported = ledger.isImportedFill();
        if (!ledger.bookFill(row, mayBeRecoveredFill())) {
            // The report that showed the provisional quantity was later than this one.
            return false;
        }
        executedOrder.addLateFill(isImported ? 0 : message.quantity);
        return true;
    }

    /** After a bust, a new fill too can have a CumQty within the booked fills, but it has no PossResend. */
    private boolean mayBeRecoveredFill() {
        if (ledger.getProvisionalQuantity() == 0 || message.cumulativeQuantity == InboundMessage.ABSENT) {
            return false;
        }
        long adjustment = executedOrder.getFillAdjustment(message);
        return message.isPossibleResend
                ? message.isPossibleDuplicate
                        || message.cumulativeQuantity - message.quantity
                                < executedOrder.filledQuantity + Math.max(0, adjustment)
                : message.cumulativeQuantity <= executedOrder.filledQuantity && adjustment == 0;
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
        return (hasTerms || isInHistory) && (message.isPossibleResend || !continuesFills());
    }

    private boolean applyCorrection(boolean isInHistory) {
        boolean hasOwnId = message.executionId != 0 && message.executionId != namedExecutionId;
        if (hasOwnId ? ledger.isReported(ledger.findExecution(), isInHistory) : isInHistory) {
            return false;
        }
        int row = ledger.findReferencedExecution();
        if (hasOwnId && row == NO_ROW && message.quantity > 0 && tryCorrectProvisionalFill()) {
            return true;
        }
        // A resent correction from a skipped gap may precede the one that has been booked under the same ExecRefID.
        boolean mayBeOutdated =
                message.isPossibleResend && message.isPossibleDuplicate && report.executionId != namedExecutionId;
        boolean needsProvisionalFills = message.isPossibleResend
                && lacksProvisionalFills
                && message.quantity > executions.get(row, RecentExecutionTable.QUANTITY);
        if (!hasOwnId
                || needsProvisionalFills
                || row == NO_ROW
                || executions.isSet(row, RecentExecutionTable.IS_BUSTED)
                || mayBeOutdated
                || message.quantity <= 0) {
            ledger.refuseCorrection();
            return false;
        }
        ledger.bookCorrection(row);
        return true;
    }

    /** Only the change of CumQty shows the quantity of the corrected fill, and not at every venue. */
    private boolean tryCorrectProvisionalFill() {
        long netFilledQuantity = executedOrder.filledQuantity + ledger.getProvisionalAdjustment();
        long quantity = message.quantity - (message.cumulativeQuantity - netFilledQuantity);
        if (message.cumulativeQuantity == InboundMessage.ABSENT || !ledger.tryCorrectProvisionalFill(quantity)) {
            return false;
        }
        services.alarms()
                .raiseReconciliationNeeded(
                        report.sessionId,
                        "the correction of executionId " + message.referencedExecutionId + " replaces quantity "
                                + quantity + " of a recovered fill, as its CumQty implies");
        return true;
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
        namedExecutionId = message.referencedExecutionId;
        lacksProvisionalFills = false;
        ledger.resetTerms();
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
            int[] accountIds = state.streamPossibleAccounts(report.sessionId, report.strategyId)
                    .limit(2)
                    .toArray();
            report.accountId = accountIds.length == 1 ? accountIds[0] : InboundMessage.UNKNOWN_ID;
        }
        if (report.symbolId < 0) {
            report.unknownSymbol = message.unknownSymbol.toString();
            report.symbolId = state.symbols.findId(report.unknownSymbol);
        }
    }

    /** Returns the account of an order that neither the tables of orders nor the event history has, or {@code UNKNOWN_ID}. */
    private int findRecordedAccount() {
        int row = state.detachedOrders.findOrder(message.strategyId, message.tradingDay, message.clientOrderId);
        // In a restore that version 4 began, the row can have a placeholder for its account.
        return row != NO_ROW && !state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)
                ? state.detachedOrders.getInt(row, DetachedOrderTable.ACCOUNT_ID)
                : fix.sessionAccounts.findAccount(report.sessionId, message.strategyId, message.tradingDay);
    }

    private static int selectId(int reportedId, int idCount, int orderValue) {
        return reportedId >= 0 && reportedId < idCount ? reportedId : orderValue;
    }
}
