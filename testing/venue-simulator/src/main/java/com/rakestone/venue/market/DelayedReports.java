package com.rakestone.venue.market;

import com.rakestone.protocol.sbe.Reason;
import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The busts and unsolicited cancels that the switches have decided on. A decision is dropped if the queue is full or the
 * venue restarts, which nobody can observe, since nothing has been reported yet.
 */
final class DelayedReports {
    private static final long DELAY_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int CAPACITY = 1024;

    private final ArrayDeque<LedgerRow> causes = new ArrayDeque<>();
    private final ArrayDeque<LedgerRow> freeRows = new ArrayDeque<>();
    private final VenueState state;

    DelayedReports(VenueState state) {
        this.state = state;
    }

    /** Schedules the bust of a FILLED row, or the cancel of an ACCEPTED row's order. */
    void scheduleAfter(LedgerRow cause) {
        if (causes.size() < CAPACITY) {
            causes.add((freeRows.isEmpty() ? new LedgerRow() : freeRows.remove()).copyFrom(cause));
        }
    }

    /** Updates scheduled busts, which carry the order's current ID even if the order has finished by then. */
    void onOrderReplaced(LedgerRow replacedRow) {
        if (causes.isEmpty()) {
            return;
        }
        for (LedgerRow cause : causes) {
            if (cause.getOrderId() == replacedRow.getOrderId()
                    && cause.getStrategyId() == replacedRow.getStrategyId()) {
                cause.setField(LedgerField.CLIENT_ORDER_ID, replacedRow.getClientOrderId());
            }
        }
    }

    void recordDueReports(long nowNs) {
        while (!causes.isEmpty() && nowNs - causes.element().getTimeNs() >= DELAY_NS) {
            LedgerRow cause = causes.remove();
            if (cause.getType() == LedgerRowType.FILLED) {
                state.beginCopiedRow(cause);
                state.recordRow(LedgerRowType.BUSTED, Reason.NONE);
            } else {
                cancelIfOpen(state.getBook().getOrders().findOrder(cause));
            }
            freeRows.add(cause);
        }
    }

    private void cancelIfOpen(int order) {
        if (order != OrderTable.NO_ORDER) {
            state.recordCancel(order, 0, Reason.VENUE_UNSOLICITED);
        }
    }
}
