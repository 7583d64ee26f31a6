package com.rakestone.engine.ledger;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.risk.Amounts;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.EventType;

/**
 * The quantity that an order has booked from its CumQty, with the execution ID 0 and an estimated price. Each real
 * execution of that gap releases its own part, whichever source states it first. The order's row for the ID 0 in the
 * {@link RecentExecutionTable} caches what remains. No method changes the terms of {@code report}.
 */
final class ProvisionalFills {
    private final ExecutionLedger ledger;
    private final RecentExecutionTable executions;
    private final ProvisionalOrderTable orders;
    private final VenueReport report;

    /** {@code report} identifies the order and its session. */
    ProvisionalFills(ExecutionLedger ledger, VenueReport report) {
        this.ledger = ledger;
        this.report = report;
        executions = ledger.tables.recentExecutions;
        orders = ledger.tables.provisionalOrders;
    }

    /** Returns the row of the order with the first ID {@code orderId}, or {@code NO_ROW}. */
    int findRow(long orderId) {
        long executionId = report.executionId;
        report.executionId = 0;
        int row = orderId == 0 ? NO_ROW : executions.findExecution(report, orderId);
        report.executionId = executionId;
        return row;
    }

    /** {@code fillAdjustment} is the initial {@link RecentExecutionTable#FILL_ADJUSTMENT} of a new row. */
    void putQuantity(long orderId, long quantity, long price, long fillAdjustment) {
        int row = findRow(orderId);
        if (row == NO_ROW) {
            long executionId = report.executionId;
            report.executionId = 0;
            row = executions.putExecution(report, orderId);
            report.executionId = executionId;
            executions.set(row, RecentExecutionTable.FILL_ADJUSTMENT, fillAdjustment);
        }
        executions.set(row, RecentExecutionTable.QUANTITY, quantity);
        executions.set(row, RecentExecutionTable.PRICE, price);
    }

    /** Adds what a bust or a correction has changed to the order's row, if it has one. */
    void addAdjustment(long orderId, long quantity) {
        int row = findRow(orderId);
        if (row != NO_ROW) {
            executions.set(
                    row,
                    RecentExecutionTable.FILL_ADJUSTMENT,
                    Amounts.addSaturated(executions.get(row, RecentExecutionTable.FILL_ADJUSTMENT), quantity));
        }
    }

    /**
     * As {@link #putQuantity}, for the report's order in the whole venue. Any session may have its row. One with held
     * executions may also get it from a lookup that precedes this booking.
     */
    void putVenueQuantity(int venueId, long quantity, long price) {
        int bookingSessionId = report.sessionId;
        for (int sessionId : ledger.streamSessionIds(venueId).toArray()) {
            report.sessionId = sessionId;
            if (findRow(report.orderId) != NO_ROW || ledger.hasHeldExecutions(sessionId)) {
                putQuantity(report.orderId, quantity, price, 0);
            }
        }
        report.sessionId = bookingSessionId;
    }

    /**
     * Runs the {@code booking} of a bust that reverses provisional quantity. It has that quantity's time, so that a position's
     * cutoff includes either both or neither.
     */
    void runReversal(long orderId, Runnable booking) {
        report.provisionalTimeNs = orders.get(orders.findOrder(report, orderId), ProvisionalOrderTable.TIME_NS);
        booking.run();
        report.provisionalTimeNs = 0;
    }

    /** Reverses provisional quantity, by a bust with the execution ID 0. The caller updates the row. */
    void bookRelease(long orderId, long quantity, long price) {
        runReversal(orderId, () -> bookBust(orderId, quantity, price));
    }

    /** As {@link #bookRelease}, for a bust that has happened at the report's own time. */
    void bookBust(long orderId, long quantity, long price) {
        long executionId = report.executionId;
        long executionQuantity = report.quantity;
        long executionPrice = report.price;
        report.typeCode = EventType.BUSTED.value();
        report.executionId = 0;
        report.quantity = quantity;
        report.price = price;
        ledger.bookExecution(report, orderId);
        orders.subtractRelease(report, orderId);
        report.executionId = executionId;
        report.quantity = executionQuantity;
        report.price = executionPrice;
    }
}
