package com.rakestone.audit.reconcile;

import com.rakestone.audit.reconcile.VenueExecution.OrderKey;
import com.rakestone.config.csv.CsvColumns;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.Scale;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The executions in FIX venues' records that no journal has, as a statement for 'executions import'. */
public final class MissingExecutions {
    private static final CsvColumns COLUMNS = CsvColumns.of(
            "execution_id", "type", "cl_ord_id", "account", "symbol", "side", "quantity", "price", "venue_time");

    private record Row(VenueExecution execution, VenueExecution terms, OrderKey order, Scale scale) {}

    private final List<Row> rows = new ArrayList<>();
    private long incompleteCount;

    /** Returns the executions that {@link #writeFile} omits, because the record lacks their order, symbol or quantity. */
    public long getIncompleteCount() {
        return incompleteCount;
    }

    /** Returns the number of rows. */
    public int writeFile(Path file) {
        try (CsvWriter writer = CsvWriter.create(file, COLUMNS)) {
            rows.forEach(row -> writeRow(writer, row));
        }
        return rows.size();
    }

    /** {@code terms} is the execution itself, or the fill that it busts. */
    void addExecution(VenueExecution execution, VenueExecution terms, Scale scale) {
        OrderKey order = execution.order();
        if (order == null
                || order.isGatewayCancel()
                || terms.amounts().quantity().signum() == 0
                || terms.symbol().isEmpty()) {
            incompleteCount++;
        } else {
            rows.add(new Row(execution, terms, order, scale));
        }
    }

    private static void writeRow(CsvWriter writer, Row row) {
        VenueExecution terms = row.terms();
        long timeNs = row.execution().venueTimeNs();
        writer.addText(terms.formatExecutionId())
                .addText(row.execution().isBust() ? "BUSTED" : "FILLED")
                .addText(FixOrderId.format(
                        row.order().tradingDay(),
                        row.order().strategyId(),
                        row.order().clientOrderId()))
                .addText(terms.account())
                .addText(terms.symbol())
                .addText(VenueExecution.formatSide(terms.isBuy()))
                .addText(VenueAmounts.formatDecimal(terms.amounts().getQuantity(row.scale())))
                .addTextOrNumber(VenueAmounts.formatDecimal(terms.amounts().getPrice(row.scale())))
                .addText(timeNs <= 0 ? "" : Instant.EPOCH.plusNanos(timeNs).toString())
                .endRow();
    }
}
