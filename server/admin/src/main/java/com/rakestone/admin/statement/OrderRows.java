package com.rakestone.admin.statement;

import com.rakestone.config.csv.StatementRow;
import com.rakestone.engine.api.ImportOutcome;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rows of one order that are not booked yet. They are booked together or not at all. */
final class OrderRows {
    private record RowKey(String executionId, boolean isBust) {}

    final int groupId;
    private final Map<RowKey, StatementRow> rowsByKey = new LinkedHashMap<>();
    private long unfilledQuantity;
    private final long orderId;
    private boolean isWorking;
    private boolean hasFillInBackup;
    private boolean hasRejectedRow;
    private @Nullable StatementRow possiblyRoundedRow;

    OrderRows(int groupId, ImportOutcome order) {
        this.groupId = groupId;
        orderId = order.orderId();
        unfilledQuantity = order.unfilledQuantity();
    }

    /** Returns the earlier row with the same execution ID that {@code row} repeats or contradicts, if there is one. */
    Optional<StatementRow> addRow(StatementRow row, ImportOutcome outcome) {
        isWorking |= outcome.isWorking();
        hasFillInBackup |= outcome.hasFillInBackup();
        // Each row can name another replace of the order.
        unfilledQuantity = Math.max(unfilledQuantity, outcome.unfilledQuantity());
        if (outcome.mayHaveRoundedId()) {
            possiblyRoundedRow = row;
        }
        StatementRow other = rowsByKey.get(new RowKey(row.executionId(), !row.isBust()));
        return other != null && !hasSameTerms(row, other)
                ? Optional.of(other)
                : Optional.ofNullable(rowsByKey.putIfAbsent(new RowKey(row.executionId(), row.isBust()), row));
    }

    static boolean hasSameTerms(StatementRow first, StatementRow second) {
        return first.quantity().compareTo(second.quantity()) == 0
                && first.price().compareTo(second.price()) == 0;
    }

    void recordRejection() {
        hasRejectedRow = true;
    }

    List<StatementRow> listRows() {
        return List.copyOf(rowsByKey.values());
    }

    /**
     * Returns a rejection for each row if they cannot be booked, and otherwise none.
     *
     * @param hasUnroundedId whether an ID in the file proves that no spreadsheet has rounded it
     */
    List<Rejection> listRejections(boolean hasUnroundedId, RecoveredRows recoveredRows) {
        List<StatementRow> rows = listRows();
        StatementRow roundedRow = hasUnroundedId ? null : possiblyRoundedRow;
        if (hasRejectedRow || roundedRow != null) {
            return rows.stream()
                    .map(row -> row.equals(roundedRow)
                            ? Rejection.ofExecution(
                                    row,
                                    "may be that of a booked fill, rounded to 15 digits; use the venue's original file, with that fill's row")
                            : Rejection.ofOrder(row, "has another row that is rejected"))
                    .toList();
        }
        if (isWorking && rows.stream().map(StatementRow::isBust).distinct().count() > 1) {
            // A fill may be the second part of a correction, which does not lower what the order has left.
            return rows.stream()
                    .map(row -> Rejection.ofStatus(row, ImportOutcome.Status.ORDER_WORKING))
                    .toList();
        }
        if (hasFillInBackup
                && rows.stream().anyMatch(row -> !row.isBust() && !recoveredRows.hasKnownRow(row, orderId))) {
            // No quantity bounds a restored order, so a statement with other IDs would double the backup's fills.
            String problem = "is new, and the file has none of the fills that the backup has of its order;"
                    + " it must have them all, with their ExecID as execution_id";
            return rows.stream().map(row -> Rejection.ofExecution(row, problem)).toList();
        }
        BigDecimal addedQuantity = rows.stream()
                .map(row -> row.isBust() ? row.quantity().negate() : row.quantity())
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        BigDecimal unfilled = BigDecimal.valueOf(Math.max(0, unfilledQuantity), addedQuantity.scale());
        if (addedQuantity.compareTo(unfilled) <= 0) {
            return List.of();
        }
        // A statement with IDs other than the reports' ExecIDs would otherwise double every fill.
        String problem = "is new, but the new rows of its order add " + addedQuantity.toPlainString()
                + " to its fills, and it had only " + unfilled.toPlainString() + " unfilled";
        return rows.stream().map(row -> Rejection.ofExecution(row, problem)).toList();
    }
}
