package com.rakestone.engine.ledger;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.Alarms;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.EventType;

/**
 * Books the fills, busts and corrections that a session reports, each once. A bust needs only its fill's ID. The session's
 * layer identifies the order, sets {@link #report} and calls {@link #setOrder} before each message's other calls.
 */
public final class ReportedExecutions {
    public final VenueReport report = new VenueReport();
    private final ExecutionLedger ledger;
    private final RecentExecutionTable executions;
    private final ImportedExecutionTable imported;
    private final InboundMessage message;
    private final Alarms alarms;
    private long orderId;

    /** {@code message} holds each message while it is applied. */
    public ReportedExecutions(ExecutionLedger ledger, Alarms alarms, InboundMessage message) {
        this.ledger = ledger;
        this.alarms = alarms;
        this.message = message;
        executions = ledger.tables.recentExecutions;
        imported = ledger.tables.importedExecutions;
        report.isExecution = true;
        report.message = message;
    }

    /** {@code orderId} is the first ID of the report's order, or 0 if that order is unknown. */
    public void setOrder(long orderId) {
        this.orderId = orderId;
    }

    /** Returns the row of the report's execution in the {@link RecentExecutionTable}, or {@code NO_ROW}. */
    public int findExecution() {
        return executions.findExecution(report, orderId);
    }

    public int putExecution() {
        return executions.putExecution(report, orderId);
    }

    /** Returns whether an import has booked the report's execution as a fill. */
    public boolean isImportedFill() {
        return imported.isSet(ledger.findImportedRow(report, orderId), ImportedExecutionTable.HAS_FILL);
    }

    /** Returns whether the session has busted or corrected the report's execution, which an import must have booked. */
    public boolean isBustReported() {
        return imported.isSet(ledger.findImportedRow(report, orderId), ImportedExecutionTable.IS_BUST_REPORTED);
    }

    /** Follows the corrections to the execution's latest version, whose ID it leaves in the report. */
    public int findReferencedExecution() {
        report.executionId = message.referencedExecutionId;
        int row = findExecution();
        while (executions.isSet(row, RecentExecutionTable.CORRECTION_ID)) {
            report.executionId = executions.get(row, RecentExecutionTable.CORRECTION_ID);
            row = findExecution();
        }
        if (row == NO_ROW) {
            return copyImportedFill();
        }
        return executions.hasOtherSymbol(row, report) ? NO_ROW : row;
    }

    /** Puts the referenced execution that a lookup has found into the table, unless the table has it. */
    public void restoreReferencedExecution(long executionId, long quantity, long price, boolean isBusted) {
        message.referencedExecutionId = executionId;
        if (findReferencedExecution() == NO_ROW) {
            report.quantity = quantity;
            report.price = price;
            executions.setFlag(putExecution(), RecentExecutionTable.IS_BUSTED, isBusted && !hasUnreportedBust());
        }
    }

    /** {@code row} is the result of {@link #findExecution}. */
    public void bookFill(int row) {
        boolean followsItsBust = executions.isSet(row, RecentExecutionTable.AWAITS_FILL);
        bookExecution(EventType.FILLED);
        if (followsItsBust) {
            bookExecution(EventType.BUSTED);
        }
    }

    /**
     * Returns false if the bust is a repetition, or waits for its fill. That of an execution that may precede the stored
     * history is booked from its own fields.
     *
     * @param row the result of {@link #findReferencedExecution}
     * @param isHistoryComplete whether the table has each execution of the order that the bust can name
     */
    public boolean bookBust(int row, boolean isHistoryComplete) {
        if (executions.isSet(row, RecentExecutionTable.IS_BUSTED)) {
            return false;
        }
        long recoveredQuantity = getRecoveredQuantity();
        if (row == NO_ROW && report.quantity > 0 && report.quantity <= recoveredQuantity) {
            putRecoveredQuantity(recoveredQuantity - report.quantity, 0);
        } else if (row == NO_ROW && isHistoryComplete) {
            recordEarlyBust();
            return false;
        }
        if (row != NO_ROW) {
            executions.copyTerms(row, report);
        } else if (report.price == 0) {
            report.price = VenueReport.NO_PRICE;
        }
        bookExecution(EventType.BUSTED);
        return true;
    }

    /** Busts the execution in {@code row} and books the message's, which changes the position but not the order. */
    public void bookCorrection(int row) {
        executions.copyTerms(row, report);
        long bustedId = report.executionId;
        boolean hasImportedBust = hasUnreportedBust();
        report.executionId = message.executionId;
        // An import books the two parts as unrelated executions, so the remaining part counts in full.
        report.correctedQuantity = hasImportedBust || isImportedFill() ? 0 : report.quantity;
        report.executionId = bustedId;
        executions.set(bookExecution(EventType.BUSTED), RecentExecutionTable.CORRECTION_ID, message.executionId);
        report.executionId = message.executionId;
        report.quantity = message.quantity;
        report.price = message.price;
        report.isCorrection = true;
        bookExecution(EventType.FILLED);
    }

    /** Returns the order's row for the execution ID 0, which has the sum of its fills without an ID; or {@code NO_ROW}. */
    public int findRecoveredFills() {
        long executionId = report.executionId;
        report.executionId = 0;
        int row = orderId == 0 ? NO_ROW : findExecution();
        report.executionId = executionId;
        return row;
    }

    public long getRecoveredQuantity() {
        return executions.get(findRecoveredFills(), RecentExecutionTable.QUANTITY);
    }

    /** {@code fillAdjustment} is the initial {@link RecentExecutionTable#FILL_ADJUSTMENT} of a new row. */
    public void putRecoveredQuantity(long quantity, long fillAdjustment) {
        int row = findRecoveredFills();
        if (row == NO_ROW) {
            long executionId = report.executionId;
            report.executionId = 0;
            row = putExecution();
            report.executionId = executionId;
            executions.set(row, RecentExecutionTable.FILL_ADJUSTMENT, fillAdjustment);
        }
        executions.set(row, RecentExecutionTable.QUANTITY, quantity);
    }

    public void raiseBreak(String problem) {
        alarms.raiseBreak(report.sessionId, BreakCause.CONTRADICTORY_REPORT, message.sequenceNumber, problem);
    }

    private boolean hasUnreportedBust() {
        int row = ledger.findImportedRow(report, orderId);
        return imported.isSet(row, ImportedExecutionTable.HAS_BUST)
                && !imported.isSet(row, ImportedExecutionTable.IS_BUST_REPORTED);
    }

    /**
     * A session can bust or correct a fill that only an import has stated. Returns its new row, or {@code NO_ROW}. After such
     * a report, only the event history has the fill's state.
     */
    private int copyImportedFill() {
        int importedRow = ledger.findImportedRow(report, orderId);
        if (!imported.isSet(importedRow, ImportedExecutionTable.HAS_FILL)
                || imported.isSet(importedRow, ImportedExecutionTable.IS_BUST_REPORTED)) {
            return NO_ROW;
        }
        report.quantity = imported.get(importedRow, ImportedExecutionTable.QUANTITY);
        report.price = imported.get(importedRow, ImportedExecutionTable.PRICE);
        return putExecution();
    }

    private void recordEarlyBust() {
        int row = putExecution();
        executions.setFlag(row, RecentExecutionTable.IS_BUSTED, true);
        executions.setFlag(row, RecentExecutionTable.AWAITS_FILL, true);
        raiseBreak("order " + report.orderId + " of strategy " + report.strategyId + " has no fill with executionId "
                + report.executionId + ", so its bust is booked only if that fill follows");
    }

    /** Returns the execution's row, or {@code NO_ROW} if it lacks an ID or a known name. */
    private int bookExecution(EventType type) {
        report.typeCode = type.value();
        ledger.bookExecution(report, orderId);
        int recoveredRow = type == EventType.BUSTED || report.isCorrection ? findRecoveredFills() : NO_ROW;
        if (recoveredRow != NO_ROW) {
            long change = type == EventType.BUSTED ? -report.quantity : report.quantity;
            executions.set(
                    recoveredRow,
                    RecentExecutionTable.FILL_ADJUSTMENT,
                    Amounts.addSaturated(executions.get(recoveredRow, RecentExecutionTable.FILL_ADJUSTMENT), change));
        }
        if (report.executionId == 0 || report.accountId < 0 || report.symbolId < 0) {
            return NO_ROW;
        }
        int fillRow = type == EventType.BUSTED ? findExecution() : NO_ROW;
        long clientOrderId = fillRow == NO_ROW
                ? message.clientOrderId
                : executions.get(fillRow, RecentExecutionTable.CLIENT_ORDER_ID);
        int row = putExecution();
        executions.set(row, RecentExecutionTable.CLIENT_ORDER_ID, clientOrderId);
        // A repeated correction can name an imported fill that has been busted and evicted since.
        executions.setFlag(row, RecentExecutionTable.IS_BUSTED, type == EventType.BUSTED || isBustReported());
        return row;
    }
}
