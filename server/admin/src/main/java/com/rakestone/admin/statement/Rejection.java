package com.rakestone.admin.statement;

import com.rakestone.config.csv.StatementRow;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ImportOutcome;

/** A row that an import does not book. {@code problem} follows the value, as in "is unknown". */
public record Rejection(long lineNumber, String column, String value, String problem) {
    static Rejection ofOrder(StatementRow row, String problem) {
        return new Rejection(row.lineNumber(), "cl_ord_id", row.clOrdId(), problem);
    }

    static Rejection ofExecution(StatementRow row, String problem) {
        return new Rejection(row.lineNumber(), "execution_id", row.executionId(), problem);
    }

    static Rejection ofStatus(StatementRow row, ImportOutcome.Status status) {
        return switch (status) {
            case OTHER_TERMS -> ofExecution(row, "is booked with another quantity or price; 'order explain' shows it");
            case ORDER_WORKING ->
                ofOrder(
                        row,
                        "is still working, and has a bust, an unanswered request or too little open quantity; cancel it, and import again");
            case CHANGED_ID ->
                ofExecution(
                        row, "differs from that of a booked fill only in leading zeros; use the venue's original file");
            case ACCOUNT_MOVED -> ofOrder(row, "is of an account that has left its group; use 'positions set'");
            case FORMER_SCALE -> ofOrder(row, "is of a day before its symbol's decimals changed; use 'positions set'");
            case TIME_UNKNOWN ->
                ofExecution(
                        row,
                        "may precede its position's cutoff, so it needs a venue_time, and a bust needs its fill's row");
            case CAPACITY ->
                ofExecution(
                        row,
                        "exceeds the " + Command.ImportExecutions.MAX_BOOKED_COUNT
                                + " executions that a group can import in two trading days");
            default ->
                ofOrder(
                        row,
                        "is no FIX order of the current or the previous trading day; one that a restore has lost needs VENUE=FILE and an account");
        };
    }

    public String describeProblem() {
        return "line " + lineNumber + ": " + column + " '" + value.replaceAll("\\p{Cntrl}", "?") + "' " + problem;
    }
}
