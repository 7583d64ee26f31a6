package com.rakestone.engine.ledger;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.EvictingTable;
import com.rakestone.engine.table.Hashes;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Side;

/**
 * The executions that an import has booked first. Their session can still report them, and such a report looks new, so a row
 * stays as long as the event history has the day of its booking. The table also has what that history cannot show: the
 * corrections to and from such an execution, and the busts and corrections of a fill that was only provisional.
 */
final class ImportedExecutionTable extends EvictingTable {
    /** The full table takes about 2 MiB. */
    static final int MAX_ROW_COUNT = Command.ImportExecutions.MAX_BOOKED_COUNT;

    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column BOOKING_DAY = LAYOUT.addBits("booking_day", Integer.SIZE);

    /** The account ID plus one; 0 if no source has stated it. */
    private static final Column ACCOUNT_NUMBER = LAYOUT.addRowNumber("account_number");

    private static final Column ORDER_ID = LAYOUT.addLong("order_id");
    static final Column QUANTITY = LAYOUT.addLong("quantity");
    static final Column PRICE = LAYOUT.addLong("price");
    static final Column HAS_FILL = LAYOUT.addFlag("has_fill");
    static final Column HAS_BUST = LAYOUT.addFlag("has_bust");

    /** The session has reported a bust or a correction of the execution, before or after an import. */
    static final Column IS_BUST_REPORTED = LAYOUT.addFlag("is_bust_reported");

    static final Column IS_FILL_REPORTED = LAYOUT.addFlag("is_fill_reported");

    /** The execution that has replaced this one; 0 if none. */
    static final Column CORRECTION_ID = LAYOUT.addLong("correction_id");

    ImportedExecutionTable(ImportStatusTable status) {
        super(LAYOUT, MAX_ROW_COUNT, status, ImportStatusTable.LAST_EVICTED_EXECUTION);
    }

    /** Returns false if a new row would evict one that was booked on the current or the previous trading day. */
    boolean hasCapacity(GroupTable group) {
        int row = findEvictedRow();
        return row == NO_ROW || !group.isRetainedDay(getInt(row, BOOKING_DAY));
    }

    /** If {@code orderId} or that of the row is 0, for an unknown order, the row must have the terms that {@code report} states. */
    int findExecution(VenueReport report, int venueId, long orderId) {
        if (size() == 0) {
            return NO_ROW;
        }
        long key = computeKey(report, venueId);
        int row = findRow(report.strategyId, key);
        boolean isMatch =
                (orderId == 0 || !isSet(row, ORDER_ID)) ? hasStatedTerms(row, report) : get(row, ORDER_ID) == orderId;
        return isMatch ? row : findRow(report.strategyId, addOrderId(key, report, orderId));
    }

    /** A correction states the terms of only one of its two executions. */
    private boolean hasStatedTerms(int row, VenueReport report) {
        if (row != NO_ROW
                && !isSet(row, ORDER_ID)
                && report.message != null
                && report.message.type == InboundType.CORRECTED) {
            return true;
        }
        return row != NO_ROW
                && (report.quantity == 0 || report.quantity == get(row, QUANTITY))
                && (report.price == 0 || report.price == VenueReport.NO_PRICE || report.price == get(row, PRICE));
    }

    /**
     * Returns what a session's bust or correction of the execution has released of its order's provisional quantity, or 0
     * once the fill is booked.
     */
    long getReleasedQuantity(int row) {
        return isSet(row, HAS_FILL) || isSet(row, HAS_BUST) ? 0 : get(row, QUANTITY);
    }

    /**
     * Returns the execution's row, which has the terms of {@code report}. If a venue reuses an execution ID for another
     * order, the key of that execution also has its order.
     */
    int putExecution(VenueReport report, int venueId, long orderId, int bookingDay) {
        int row = findExecution(report, venueId, orderId);
        if (row == NO_ROW) {
            long key = computeKey(report, venueId);
            row = putRow(
                    report.strategyId,
                    findRow(report.strategyId, key) == NO_ROW ? key : addOrderId(key, report, orderId));
            set(row, ORDER_ID, orderId);
        }
        set(row, QUANTITY, report.quantity);
        set(row, PRICE, report.price);
        set(row, BOOKING_DAY, bookingDay);
        if (report.accountId >= 0) {
            set(row, ACCOUNT_NUMBER, report.accountId + 1);
        }
        return row;
    }

    /** Returns a negative number if the execution's account is unknown. */
    int getAccountId(int row) {
        return getInt(row, ACCOUNT_NUMBER) - 1;
    }

    /** {@code key} is mixed first, because small execution IDs and order IDs would otherwise offset each other. */
    private static long addOrderId(long key, VenueReport report, long orderId) {
        return Hashes.combineHash(Hashes.combineHash(0, key), orderId == 0 ? report.clientOrderId : orderId);
    }

    private static long computeKey(VenueReport report, int venueId) {
        long market = ((long) report.symbolId << Short.SIZE | venueId) << 1 | (report.getSide() == Side.BUY ? 1 : 0);
        return report.executionId + Hashes.combineHash(Hashes.combineHash(0, report.tradingDay), market);
    }
}
