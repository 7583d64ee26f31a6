package com.rakestone.engine.fix;

import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.OrderExtensionTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import java.util.function.BooleanSupplier;

/**
 * What busts and corrections have done to the current day's orders, keyed by (strategy ID, order ID). An order without
 * a row has the CumQty and the OrderQty that its own row implies. {@link CumulativeOffsets} explains the offset.
 */
final class FillAdjustmentTable extends KeyedTable {

    private static final int MAX_PENDING_STATUS_COUNT = 7;

    private static final RowLayout LAYOUT = createKeyedLayout();

    /** The net change of the order's fills. */
    private static final Column ADJUSTMENT = LAYOUT.addLong("adjustment");

    /** The part of the net change that the venue has applied to CumQty. */
    static final Column COUNTED_ADJUSTMENT = LAYOUT.addLong("counted_adjustment");

    /** The net change at the latest {@link #recordCumulativeQuantity}. */
    private static final Column COMPARED_ADJUSTMENT = LAYOUT.addLong("compared_adjustment");

    /** The venue's CumQty minus the order's fills, or a lower bound while that is unknown. */
    static final Column CUMULATIVE_OFFSET = LAYOUT.addLong("cumulative_offset");

    /** The OrderQty at the venue; 0 if it is the order's quantity. */
    private static final Column VENUE_QUANTITY = LAYOUT.addLong("venue_quantity");

    /** No report has proven the offset since the latest bust or correction. */
    static final Column IS_OFFSET_UNKNOWN = LAYOUT.addFlag("is_offset_unknown");

    /** The order has had an OrderStatusRequest. */
    private static final Column HAS_STATUS_REQUEST = LAYOUT.addFlag("has_status_request");

    /** A further request may prove more than the latest one. */
    static final Column IS_STATUS_REQUEST_STALE = LAYOUT.addFlag("is_status_request_stale");

    /** The unanswered requests, up to {@link #MAX_PENDING_STATUS_COUNT}. */
    static final Column PENDING_STATUS_COUNT = LAYOUT.addBits("pending_status_count", 3);

    /** How many of those precede the latest bust or correction. */
    static final Column OUTDATED_STATUS_COUNT = LAYOUT.addBits("outdated_status_count", 7);

    private final OrderTable orders;
    private final BooleanSupplier hasRoom;

    FillAdjustmentTable(OrderTable orders, BooleanSupplier hasRoom) {
        super(LAYOUT, 0);
        this.orders = orders;
        this.hasRoom = hasRoom;
    }

    void addFillAdjustment(int strategyId, long orderId, long quantity) {
        int extension = orders.getExtension(orders.findRow(strategyId, orderId));
        if (hasRoom.getAsBoolean()) {
            int row = findRow(strategyId, orderId);
            if (row == NO_ROW) {
                row = insertRow(strategyId, orderId);
                setFlag(
                        row,
                        IS_OFFSET_UNKNOWN,
                        orders.extensions.isSet(extension, OrderExtensionTable.HAS_UNTRACKED_FILLS));
            }
            add(row, ADJUSTMENT, quantity);
        } else {
            if (extension != NO_ROW) {
                orders.extensions.setFlag(extension, OrderExtensionTable.LACKS_ADJUSTMENT, true);
            }
            // No order has this key.
            findOrInsertRow(0, 0);
        }
    }

    /** Must precede a replace. An order with fills from before version 4 may have had a bust, so its offset starts unknown. */
    void trackEarlierFills(int order) {
        if (orders.extensions.isSet(orders.getExtension(order), OrderExtensionTable.HAS_UNTRACKED_FILLS)
                && findAdjustment(order) == NO_ROW) {
            addFillAdjustment(orders.getInt(order, OrderTable.STRATEGY_ID), orders.get(order, OrderTable.ORDER_ID), 0);
        }
    }

    /** Returns whether {@link #addFillAdjustment} has dropped one today, because the table was full. */
    boolean mayLackAdjustments() {
        return findRow(0, 0) != NO_ROW;
    }

    /** Returns what busts and corrections have added to the sum of an order's fills. */
    long getFillAdjustment(int strategyId, long orderId) {
        return get(findRow(strategyId, orderId), ADJUSTMENT);
    }

    /** {@code row} is from {@link #findAdjustment}. */
    long getFillAdjustment(int row) {
        return get(row, ADJUSTMENT);
    }

    /**
     * Returns the net change by the busts and corrections since the previous call, and records whether it has changed CumQty.
     *
     * @param row the order's {@link #findAdjustment}
     */
    long recordCumulativeQuantity(int order, int row, long cumulativeQuantity) {
        long latestAdjustment = get(row, ADJUSTMENT) - get(row, COMPARED_ADJUSTMENT);
        if (latestAdjustment == 0) {
            return 0;
        }
        if (cumulativeQuantity >= 0 && cumulativeQuantity == getExpectedCumulativeQuantity(order) + latestAdjustment) {
            add(row, COUNTED_ADJUSTMENT, latestAdjustment);
        }
        set(row, COMPARED_ADJUSTMENT, get(row, ADJUSTMENT));
        return latestAdjustment;
    }

    /** Returns the part of {@link #getFillAdjustment} that the venue has applied to CumQty, as its own reports have shown. */
    long getCountedAdjustment(int strategyId, long orderId) {
        return get(findRow(strategyId, orderId), COUNTED_ADJUSTMENT);
    }

    boolean isCumulativeOffsetUnknown(int order) {
        return orders.getFilledQuantity(order) > 0 && isSet(findAdjustment(order), IS_OFFSET_UNKNOWN);
    }

    boolean hasStatusRequest(int order) {
        return isSet(findAdjustment(order), HAS_STATUS_REQUEST);
    }

    boolean hasCurrentStatusRequest(int order) {
        int row = findAdjustment(order);
        return isSet(row, HAS_STATUS_REQUEST) && !isSet(row, IS_STATUS_REQUEST_STALE);
    }

    /** {@link #isCumulativeOffsetUnknown} must be true. */
    void markStatusRequestStale(int order) {
        setFlag(findAdjustment(order), IS_STATUS_REQUEST_STALE, true);
    }

    /** The order must have a row. */
    void recordStatusRequest(int order) {
        int row = findAdjustment(order);
        setFlag(row, HAS_STATUS_REQUEST, true);
        set(row, PENDING_STATUS_COUNT, Math.min(MAX_PENDING_STATUS_COUNT, get(row, PENDING_STATUS_COUNT) + 1));
        setFlag(row, IS_STATUS_REQUEST_STALE, false);
    }

    /** Does nothing for an order without a bust or a correction, whose quantity is its OrderQty. */
    void recordVenueQuantity(int order, long orderQuantity) {
        int row = findAdjustment(order);
        if (row != NO_ROW) {
            set(row, VENUE_QUANTITY, orderQuantity);
        }
    }

    /** Returns the OrderQty of the order's confirmed version. */
    long getVenueQuantity(int order) {
        long quantity = orders.getFilledQuantity(order) == 0 ? 0 : get(findAdjustment(order), VENUE_QUANTITY);
        return quantity == 0 ? orders.get(order, OrderTable.QUANTITY) : quantity;
    }

    /** Returns the OrderQty of the order's confirmed version, for a report that omits it. */
    long estimateVenueQuantity(int order) {
        long offset = get(findAdjustment(order), CUMULATIVE_OFFSET);
        return Math.max(1, Amounts.addSaturated(orders.get(order, OrderTable.QUANTITY), offset));
    }

    /** Returns the sum of the order's fills, changed by only those busts and corrections that have changed its CumQty. */
    long getExpectedCumulativeQuantity(int order) {
        return orders.getFilledQuantity(order) + get(findAdjustment(order), COUNTED_ADJUSTMENT);
    }

    /**
     * Returns the OrderQty of a replace to {@code quantity}, or 0 if none is known to leave exactly its open quantity. An
     * order's quantity counts its fills as they were first reported, but the venue works OrderQty minus its CumQty.
     */
    long computeOrderQuantity(int order, long quantity) {
        if (orders.getFilledQuantity(order) == 0) {
            return quantity;
        }
        int row = findAdjustment(order);
        boolean isUnknown = isSet(row, IS_OFFSET_UNKNOWN)
                || get(row, ADJUSTMENT) != get(row, COMPARED_ADJUSTMENT)
                || orders.extensions.isSet(orders.getExtension(order), OrderExtensionTable.LACKS_ADJUSTMENT);
        return isUnknown ? 0 : Math.max(0, Amounts.addSaturated(quantity, get(row, CUMULATIVE_OFFSET)));
    }

    /** Returns {@code NO_ROW} for an order without a bust or a correction. */
    int findAdjustment(int order) {
        return size() == 0
                ? NO_ROW
                : findRow(orders.getInt(order, OrderTable.STRATEGY_ID), orders.get(order, OrderTable.ORDER_ID));
    }
}
