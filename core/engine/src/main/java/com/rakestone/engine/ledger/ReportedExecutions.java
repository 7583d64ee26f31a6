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
    private final ProvisionalFills provisionalFills;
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
        provisionalFills = new ProvisionalFills(ledger, report);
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

    /** Gives the report the message's own execution. */
    public void resetTerms() {
        report.executionId = message.executionId;
        report.quantity = message.quantity;
        report.price = message.price;
        report.isCorrection = false;
        report.correctedQuantity = 0;
    }

    /** Returns whether the report's fill is booked, and in the table of imported executions. */
    public boolean isImportedFill() {
        return imported.isSet(findImportedRow(), ImportedExecutionTable.HAS_FILL);
    }

    /** As {@link #isImportedFill}, for a session's bust or correction of the report's execution. */
    public boolean isBustReported() {
        return imported.isSet(findImportedRow(), ImportedExecutionTable.IS_BUST_REPORTED);
    }

    /**
     * Returns whether the session has reported the report's fill before.
     *
     * @param row the result of {@link #findExecution}
     * @param isInHistory whether a lookup has found the fill, which an import may have booked
     */
    public boolean isReported(int row, boolean isInHistory) {
        return isImportedFill()
                ? imported.isSet(findImportedRow(), ImportedExecutionTable.IS_FILL_REPORTED)
                : !awaitsFill(row) && (row != NO_ROW || isInHistory);
    }

    /** Returns whether the session has busted or corrected the report's execution before its fill. */
    public boolean awaitsFill(int row) {
        return executions.isSet(row, RecentExecutionTable.AWAITS_FILL) || getReleasedQuantity() > 0;
    }

    /** Follows the corrections to the execution's latest version, whose ID it leaves in the report. */
    public int findReferencedExecution() {
        report.executionId = message.referencedExecutionId;
        // A venue that reuses the IDs of its corrections can make the links a cycle.
        for (int count = executions.size() + imported.size(); count > 0 && findCorrectionId() != 0; count--) {
            report.executionId = findCorrectionId();
        }
        int row = findExecution();
        if (row == NO_ROW) {
            return copyImportedExecution();
        }
        return executions.hasOtherSymbol(row, report) ? NO_ROW : row;
    }

    /** Puts the referenced execution that a lookup has found into the table, unless the table has it. */
    public void restoreReferencedExecution(long executionId, long quantity, long price, boolean isBusted) {
        message.referencedExecutionId = executionId;
        if (findReferencedExecution() == NO_ROW && report.executionId == executionId) {
            report.quantity = quantity;
            report.price = price;
            executions.setFlag(putExecution(), RecentExecutionTable.IS_BUSTED, isBusted && !hasUnreportedBust());
        }
    }

    /** As {@link #restoreReferencedExecution}, for the {@link ProvisionalFills}. */
    public void restoreProvisionalFills(long quantity, long price, long fillAdjustment) {
        if (!hasProvisionalRow()) {
            provisionalFills.putQuantity(orderId, quantity, price, fillAdjustment);
        }
    }

    public boolean hasProvisionalRow() {
        return provisionalFills.findRow(orderId) != NO_ROW;
    }

    public long getProvisionalQuantity() {
        return executions.get(provisionalFills.findRow(orderId), RecentExecutionTable.QUANTITY);
    }

    /** Returns what busts and corrections have added to the fills of an order with {@link ProvisionalFills}. */
    public long getProvisionalAdjustment() {
        return executions.get(provisionalFills.findRow(orderId), RecentExecutionTable.FILL_ADJUSTMENT);
    }

    /** Books a fill without an execution ID. {@code fillAdjustment} is its order's. */
    public void bookProvisionalFill(long fillAdjustment) {
        ledger.recordProvisionalFill(report, orderId);
        bookExecution(EventType.FILLED);
        long quantity = getProvisionalQuantity();
        provisionalFills.putQuantity(
                orderId,
                Amounts.addSaturated(quantity, Math.max(0, report.quantity)),
                quantity == 0 ? report.price : Math.min(report.price, getProvisionalPrice()),
                fillAdjustment);
    }

    /**
     * Returns false if the fill has replaced provisional quantity, which already counts toward its order.
     *
     * @param row the result of {@link #findExecution}
     * @param mayBeProvisional whether the order's provisional quantity may include the fill
     */
    public boolean bookFill(int row, boolean mayBeProvisional) {
        boolean followsItsBust = awaitsFill(row);
        long releasedQuantity = getReleasedQuantity();
        if ((mayBeProvisional || releasedQuantity > 0) && !isImportedFill()) {
            releaseForCorrection(report.quantity - releasedQuantity);
        }
        boolean isReplacement = report.correctedQuantity > 0 || releasedQuantity > 0;
        report.isCorrection = isReplacement;
        bookFillAndEarlyBust(followsItsBust);
        return !isReplacement;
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
        } else if (row == NO_ROW && canRelease(report.quantity)) {
            releaseReferencedExecution(report.quantity);
            return true;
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
        long bustedId = report.executionId;
        boolean hasImportedBust = hasUnreportedBust();
        boolean hasImportedPart = findImportedRow() != NO_ROW;
        executions.copyTerms(row, report);
        long bustedQuantity = report.quantity;
        report.executionId = message.executionId;
        hasImportedPart |= findImportedRow() != NO_ROW;
        boolean hasImportedFill = isImportedFill();
        if (message.isPossibleResend && !hasImportedFill) {
            // The provisional quantity includes what a discarded correction has added to CumQty.
            releaseForCorrection(message.quantity - bustedQuantity - getReleasedQuantity());
        }
        // An import books the two parts as unrelated executions, so the remaining part counts in full.
        report.correctedQuantity = hasImportedBust || hasImportedFill ? 0 : bustedQuantity;
        report.executionId = bustedId;
        executions.set(bookExecution(EventType.BUSTED), RecentExecutionTable.CORRECTION_ID, message.executionId);
        if (hasImportedPart && checkImportCapacity()) {
            imported.set(
                    ledger.recordBooking(report, orderId), ImportedExecutionTable.CORRECTION_ID, message.executionId);
        }
        bookCorrectedFill(hasImportedPart);
    }

    /**
     * Books the message's correction of a fill that has no record, and is estimated to be {@code quantity} of the
     * provisional ones. Returns false if they cannot include it.
     */
    public boolean tryCorrectProvisionalFill(long quantity) {
        if (!canRelease(quantity)) {
            return false;
        }
        report.correctedQuantity = quantity;
        imported.set(releaseReferencedExecution(quantity), ImportedExecutionTable.CORRECTION_ID, message.executionId);
        bookCorrectedFill(true);
        return true;
    }

    /** In a restore, the venue's statement books the correction with its fill, and the confirmation waits for an alarm. */
    public void refuseCorrection() {
        String problem = "the correction of executionId " + message.referencedExecutionId + " to quantity "
                + message.quantity + " is not booked";
        if (!ledger.awaitsStatement(report.sessionId)) {
            raiseBreak(problem);
        }
        if (ledger.isRestoring()) {
            alarms.raiseUnbookedExecution(
                    report.sessionId,
                    problem + ", in order " + report.clientOrderId + " of strategy " + report.strategyId);
        }
    }

    public void raiseBreak(String problem) {
        alarms.raiseBreak(report.sessionId, BreakCause.CONTRADICTORY_REPORT, message.sequenceNumber, problem);
    }

    private void bookCorrectedFill(boolean needsImportedRow) {
        report.executionId = message.executionId;
        report.quantity = message.quantity;
        report.price = message.price;
        report.isCorrection = true;
        bookFillAndEarlyBust(awaitsFill(findExecution()));
        if (needsImportedRow && findImportedRow() == NO_ROW && checkImportCapacity()) {
            report.typeCode = EventType.FILLED.value();
            int row = ledger.recordBooking(report, orderId);
            boolean isBusted = executions.isSet(findExecution(), RecentExecutionTable.IS_BUSTED);
            imported.setFlag(row, ImportedExecutionTable.HAS_BUST, isBusted);
            imported.setFlag(row, ImportedExecutionTable.IS_BUST_REPORTED, isBusted);
        }
    }

    private void bookFillAndEarlyBust(boolean followsItsBust) {
        boolean isReleased = followsItsBust && getReleasedQuantity() > 0;
        bookExecution(EventType.FILLED);
        if (followsItsBust) {
            report.isCorrection = false;
            report.correctedQuantity = 0;
            if (isReleased) {
                provisionalFills.runReversal(orderId, () -> bookExecution(EventType.BUSTED));
            } else {
                bookExecution(EventType.BUSTED);
            }
        }
    }

    private boolean canRelease(long quantity) {
        return quantity > 0 && quantity <= getProvisionalQuantity() && ledger.hasImportCapacity();
    }

    /**
     * The message need not have the terms of the fill, so no event gets that fill's ID until a source states it. Returns its
     * row in the table of imported executions.
     */
    private int releaseReferencedExecution(long quantity) {
        provisionalFills.bookBust(orderId, quantity, getProvisionalPrice());
        subtractProvisionalQuantity(quantity);
        report.quantity = quantity;
        int row = ledger.putImportedRow(report, orderId);
        imported.setFlag(row, ImportedExecutionTable.IS_BUST_REPORTED, true);
        return row;
    }

    /** Releases up to {@code maxQuantity} for the fill that is booked next. */
    private void releaseForCorrection(long maxQuantity) {
        report.correctedQuantity = Math.max(0, Math.min(maxQuantity, getProvisionalQuantity()));
        if (report.correctedQuantity > 0) {
            provisionalFills.bookRelease(orderId, report.correctedQuantity, getProvisionalPrice());
            subtractProvisionalQuantity(report.correctedQuantity);
        }
    }

    private void subtractProvisionalQuantity(long quantity) {
        provisionalFills.putQuantity(orderId, getProvisionalQuantity() - quantity, getProvisionalPrice(), 0);
        provisionalFills.addAdjustment(orderId, -quantity);
    }

    private long getProvisionalPrice() {
        return executions.get(provisionalFills.findRow(orderId), RecentExecutionTable.PRICE);
    }

    /** Returns false, with an alarm, if the report's execution needs a row that the table of imported ones cannot spare. */
    private boolean checkImportCapacity() {
        boolean hasCapacity = findImportedRow() != NO_ROW || (orderId != 0 && ledger.hasImportCapacity());
        if (!hasCapacity) {
            alarms.raiseReconciliationNeeded(
                    report.sessionId,
                    "a later bust of the corrected executionId " + message.referencedExecutionId + " may be lost");
        }
        return hasCapacity;
    }

    private long findCorrectionId() {
        long correctionId = executions.get(findExecution(), RecentExecutionTable.CORRECTION_ID);
        return correctionId != 0 || orderId == 0
                ? correctionId
                : imported.get(findImportedRow(), ImportedExecutionTable.CORRECTION_ID);
    }

    private int findImportedRow() {
        return ledger.findImportedRow(report, orderId);
    }

    private long getReleasedQuantity() {
        return imported.getReleasedQuantity(findImportedRow());
    }

    private int putExecution() {
        return executions.putExecution(report, orderId);
    }

    private boolean hasUnreportedBust() {
        return imported.isSet(findImportedRow(), ImportedExecutionTable.HAS_BUST) && !isBustReported();
    }

    /** Returns the new row of an execution whose state the table of imported ones has, or {@code NO_ROW}. */
    private int copyImportedExecution() {
        int importedRow = findImportedRow();
        // A bust need not name its account, and an order that a restore has lost has no other record of it.
        int accountId = report.accountId < 0 ? imported.getAccountId(importedRow) : report.accountId;
        if ((!isImportedFill() && !isBustReported()) || accountId < 0) {
            return NO_ROW;
        }
        report.accountId = accountId;
        report.quantity = imported.get(importedRow, ImportedExecutionTable.QUANTITY);
        report.price = imported.get(importedRow, ImportedExecutionTable.PRICE);
        int row = putExecution();
        executions.setFlag(row, RecentExecutionTable.IS_BUSTED, isBustReported());
        return row;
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
        if (type == EventType.BUSTED || report.isCorrection) {
            provisionalFills.addAdjustment(orderId, type == EventType.BUSTED ? -report.quantity : report.quantity);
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
