package com.rakestone.engine.fix;

import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.OrderExtensionTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.ReplaceChainTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;

/**
 * Finds the unanswered requests that have a slot by what their answers name: a replace by its own ID, and a new order or
 * a cancel by the order ID. A request that a reset or a detach removes leaves its row until the next day.
 */
final class SentRequestTable extends KeyedTable {
    /** The kind of the row that has, as its PREVIOUS_ID, the ID of the order's latest replace with a slot. */
    private static final int LATEST_REPLACE = 1;

    /** The kind of the row of an order that has ended because the venue did not know it. It stays until the next day. */
    private static final int ABSENT_ORDER = 5;

    /** The kind of the row that has, as its PREVIOUS_ID, the net change of an order's fills by busts and corrections. */
    private static final int FILL_ADJUSTMENT = 6;

    /** The kind of the row that has, as its PREVIOUS_ID, the CumQty of a final report that awaits a held execution. */
    private static final int DEFERRED_END = 7;

    /** The kind of the row that has, as its PREVIOUS_ID, the OrderQty at the venue of an order with a bust or a correction. */
    private static final int VENUE_QUANTITY = 8;

    static final int MAX_SIZE_FOR_ABSENT_ORDERS = 1 << 17;

    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column SESSION_ID = LAYOUT.addBits("session_id", Short.SIZE);

    /** The venue has reported the new order or the replace as pending, or canceled the order without naming the cancel. */
    static final Column HAS_REPORT = LAYOUT.addFlag("has_report");
    /** The request was gap-filled or has timed out, so the venue probably lacks it. */
    static final Column IS_PRESUMED_LOST = LAYOUT.addFlag("is_presumed_lost");
    /** A primary may have gap-filled the request, and lost that entry. */
    static final Column MAY_BE_GAP_FILLED = LAYOUT.addFlag("may_be_gap_filled");

    /** The cancel followed a replace that was unanswered. */
    static final Column FOLLOWS_REPLACE = LAYOUT.addFlag("follows_replace");
    /** The venue has rejected the cancel's last slot. For a replace: it has no open order with that ID. */
    static final Column IS_REFUSED = LAYOUT.addFlag("is_refused");
    /** The cancel's latest reject suggested that the order has ended. */
    static final Column HAS_END_CLAIM = LAYOUT.addFlag("has_end_claim");
    /** The cancel's repetitions after a timeout, up to 7. */
    static final Column REPEAT_COUNT = LAYOUT.addBits("repeat_count", 3);
    /** The report timeouts that the cancel's next repetition skips, up to 127. */
    static final Column BACKOFF_COUNT = LAYOUT.addBits("backoff_count", 7);

    static final Column REQUEST_NUMBER = LAYOUT.addLong("request_number");
    /** 0 if the request has no slot in the current numbering, and yet may have been sent. */
    static final Column FIRST_SLOT = LAYOUT.addLong("first_slot");
    /** Only a cancel can have more than one slot. */
    static final Column LAST_SLOT = LAYOUT.addLong("last_slot");
    /** The version of the order that a replace, or the last slot of a cancel, names. A replace skips answered ones once it has its slot. */
    static final Column PREVIOUS_ID = LAYOUT.addLong("previous_id");

    /** In a {@link #FILL_ADJUSTMENT} row: the part of the net change that the venue has applied to CumQty. */
    static final Column COUNTED_ADJUSTMENT = FIRST_SLOT;
    /** In a {@link #FILL_ADJUSTMENT} row: the net change at the latest {@link #recordCumulativeQuantity}. */
    private static final Column COMPARED_ADJUSTMENT = LAST_SLOT;

    /** In a {@link #FILL_ADJUSTMENT} row: the venue's CumQty minus the order's fills, or a lower bound while that is unknown. */
    static final Column CUMULATIVE_OFFSET = REQUEST_NUMBER;
    /** In a {@link #FILL_ADJUSTMENT} row: no report has proven the offset since the latest bust or correction. */
    static final Column IS_OFFSET_UNKNOWN = HAS_REPORT;
    /** In a {@link #FILL_ADJUSTMENT} row: the order has had an OrderStatusRequest. */
    private static final Column HAS_STATUS_REQUEST = IS_REFUSED;
    /** In a {@link #FILL_ADJUSTMENT} row: a further request may prove more than the latest one. */
    static final Column IS_STATUS_REQUEST_STALE = HAS_END_CLAIM;
    /** In a {@link #FILL_ADJUSTMENT} row: the unanswered requests, up to {@link #MAX_PENDING_STATUS_COUNT}. */
    static final Column PENDING_STATUS_COUNT = REPEAT_COUNT;
    /** In a {@link #FILL_ADJUSTMENT} row: how many of those precede the latest bust or correction. */
    static final Column OUTDATED_STATUS_COUNT = BACKOFF_COUNT;

    private static final int MAX_PENDING_STATUS_COUNT = 7;

    private final OrderTable orders;
    private final RequestTable requests;
    private final ReplaceChainTable aliases;

    SentRequestTable(OrderTable orders, RequestTable requests, ReplaceChainTable aliases) {
        super(LAYOUT, 0);
        this.orders = orders;
        this.requests = requests;
        this.aliases = aliases;
    }

    static int packOwner(int kind, int strategyId) {
        return kind << Short.SIZE | strategyId;
    }

    /** Adds the row of an unanswered request of an order, and returns it. */
    int addRequest(int sessionId, long number) {
        int request = requests.findRow(sessionId, number);
        int order = requests.getInt(request, RequestTable.ORDER);
        int kind = requests.getInt(request, RequestTable.KIND);
        int row = replaceRow(getOwner(order, kind), getKey(request));
        set(row, SESSION_ID, sessionId);
        set(row, REQUEST_NUMBER, number);
        set(row, PREVIOUS_ID, findLatestId(order));
        if (kind == RequestTable.REPLACE) {
            set(replaceRow(getOwner(order, LATEST_REPLACE), getOrderId(order)), PREVIOUS_ID, getKey(request));
        }
        return row;
    }

    /** The request must still be unanswered. */
    void removeRequest(int row) {
        int order = getOrder(row);
        if (getKind(row) == RequestTable.REPLACE) {
            int latestRow = findRow(getOwner(order, LATEST_REPLACE), getOrderId(order));
            if (latestRow != NO_ROW && get(latestRow, PREVIOUS_ID) == get(row, KEY)) {
                if (findReplace(order, get(row, PREVIOUS_ID)) != NO_ROW) {
                    set(latestRow, PREVIOUS_ID, get(row, PREVIOUS_ID));
                } else {
                    deleteRow(latestRow);
                }
            } else if (latestRow != NO_ROW) {
                unlinkReplace(order, row);
            }
        }
        deleteRow(row);
    }

    /** Keeps an earlier unanswered replace reachable from the later ones. Answers in request order need no search. */
    private void unlinkReplace(int order, int row) {
        if (findReplace(order, get(row, PREVIOUS_ID)) == NO_ROW) {
            return;
        }
        int nextRow = findLatestReplace(order);
        while (nextRow != NO_ROW && get(nextRow, PREVIOUS_ID) != get(row, KEY)) {
            nextRow = findReplace(order, get(nextRow, PREVIOUS_ID));
        }
        if (nextRow != NO_ROW) {
            set(nextRow, PREVIOUS_ID, get(row, PREVIOUS_ID));
        }
    }

    /** Returns {@code NO_ROW} unless the request is unanswered and has a row. */
    int findByNumber(int sessionId, long number) {
        int request = requests.findRow(sessionId, number);
        int order = requests.getInt(request, RequestTable.ORDER);
        int row = findByKey(order, requests.getInt(request, RequestTable.KIND), getKey(request));
        return get(row, REQUEST_NUMBER) == number ? row : NO_ROW;
    }

    void recordAbsentOrder(int order) {
        if (size() < MAX_SIZE_FOR_ABSENT_ORDERS) {
            findOrInsertRow(getOwner(order, ABSENT_ORDER), getOrderId(order));
        }
    }

    boolean isAbsentOrder(int strategyId, long orderId) {
        return findRow(packOwner(ABSENT_ORDER, strategyId), orderId) != NO_ROW;
    }

    void addFillAdjustment(int strategyId, long orderId, long quantity) {
        int extension = orders.getExtension(orders.findRow(strategyId, orderId));
        if (size() < MAX_SIZE_FOR_ABSENT_ORDERS) {
            int row = findRow(packOwner(FILL_ADJUSTMENT, strategyId), orderId);
            if (row == NO_ROW) {
                row = insertRow(packOwner(FILL_ADJUSTMENT, strategyId), orderId);
                setFlag(
                        row,
                        IS_OFFSET_UNKNOWN,
                        orders.extensions.isSet(extension, OrderExtensionTable.HAS_UNTRACKED_FILLS));
            }
            add(row, PREVIOUS_ID, quantity);
        } else {
            if (extension != NO_ROW) {
                orders.extensions.setFlag(extension, OrderExtensionTable.LACKS_ADJUSTMENT, true);
            }
            // No order has this key.
            findOrInsertRow(packOwner(FILL_ADJUSTMENT, 0), 0);
        }
    }

    /** Must precede a replace. An order with fills from before version 4 may have had a bust, so its offset starts unknown. */
    void trackEarlierFills(int order) {
        if (orders.extensions.isSet(orders.getExtension(order), OrderExtensionTable.HAS_UNTRACKED_FILLS)
                && findAdjustment(order) == NO_ROW) {
            addFillAdjustment(orders.getInt(order, OrderTable.STRATEGY_ID), getOrderId(order), 0);
        }
    }

    /** Returns whether {@link #addFillAdjustment} has dropped one today, because the table was full. */
    boolean mayLackAdjustments() {
        return findRow(packOwner(FILL_ADJUSTMENT, 0), 0) != NO_ROW;
    }

    /** Returns what busts and corrections have added to the sum of an order's fills. */
    long getFillAdjustment(int strategyId, long orderId) {
        return get(findRow(packOwner(FILL_ADJUSTMENT, strategyId), orderId), PREVIOUS_ID);
    }

    /** {@code row} is from {@link #findAdjustment}. */
    long getFillAdjustment(int row) {
        return get(row, PREVIOUS_ID);
    }

    /**
     * Returns the net change by the busts and corrections since the previous call, and records whether it has changed CumQty.
     *
     * @param row the order's {@link #findAdjustment}
     */
    long recordCumulativeQuantity(int order, int row, long cumulativeQuantity) {
        long latestAdjustment = get(row, PREVIOUS_ID) - get(row, COMPARED_ADJUSTMENT);
        if (latestAdjustment == 0) {
            return 0;
        }
        if (cumulativeQuantity >= 0 && cumulativeQuantity == getExpectedCumulativeQuantity(order) + latestAdjustment) {
            add(row, COUNTED_ADJUSTMENT, latestAdjustment);
        }
        set(row, COMPARED_ADJUSTMENT, get(row, PREVIOUS_ID));
        return latestAdjustment;
    }

    /** Returns the part of {@link #getFillAdjustment} that the venue has applied to CumQty, as its own reports have shown. */
    long getCountedAdjustment(int strategyId, long orderId) {
        return get(findRow(packOwner(FILL_ADJUSTMENT, strategyId), orderId), COUNTED_ADJUSTMENT);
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

    /** {@link #isCumulativeOffsetUnknown} must be true. */
    void recordStatusRequest(int order) {
        int row = findAdjustment(order);
        setFlag(row, HAS_STATUS_REQUEST, true);
        set(row, PENDING_STATUS_COUNT, Math.min(MAX_PENDING_STATUS_COUNT, get(row, PENDING_STATUS_COUNT) + 1));
        setFlag(row, IS_STATUS_REQUEST_STALE, false);
    }

    /** Does nothing for an order without a bust or a correction, whose quantity is its OrderQty. */
    void recordVenueQuantity(int order, long orderQuantity) {
        if (findAdjustment(order) != NO_ROW && size() < MAX_SIZE_FOR_ABSENT_ORDERS) {
            set(findOrInsertRow(getOwner(order, VENUE_QUANTITY), getOrderId(order)), PREVIOUS_ID, orderQuantity);
        }
    }

    /** Returns the OrderQty of the order's confirmed version. */
    long getVenueQuantity(int order) {
        int row = orders.getFilledQuantity(order) == 0
                ? NO_ROW
                : findRow(getOwner(order, VENUE_QUANTITY), getOrderId(order));
        return row == NO_ROW ? orders.get(order, OrderTable.QUANTITY) : get(row, PREVIOUS_ID);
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
                || get(row, PREVIOUS_ID) != get(row, COMPARED_ADJUSTMENT)
                || orders.extensions.isSet(orders.getExtension(order), OrderExtensionTable.LACKS_ADJUSTMENT);
        return isUnknown ? 0 : Math.max(0, Amounts.addSaturated(quantity, get(row, CUMULATIVE_OFFSET)));
    }

    /** Returns false if the table is full. The row has {@link #HAS_REPORT} if the report answers the order's cancel. */
    boolean tryDeferEnd(int order, long cumulativeQuantity, boolean answersCancel) {
        if (size() >= MAX_SIZE_FOR_ABSENT_ORDERS) {
            return false;
        }
        int row = findOrInsertRow(getOwner(order, DEFERRED_END), getOrderId(order));
        set(row, PREVIOUS_ID, cumulativeQuantity);
        setFlag(row, HAS_REPORT, answersCancel);
        return true;
    }

    int findDeferredEnd(int order) {
        return findRow(getOwner(order, DEFERRED_END), getOrderId(order));
    }

    /** Returns {@code NO_ROW} for an order without a bust or a correction. */
    int findAdjustment(int order) {
        return findRow(getOwner(order, FILL_ADJUSTMENT), getOrderId(order));
    }

    int findNewOrder(int order) {
        return findByKey(order, RequestTable.NEW, getOrderId(order));
    }

    int findCancel(int order) {
        return findByKey(order, RequestTable.CANCEL, getOrderId(order));
    }

    int findReplace(int order, long clientOrderId) {
        return findByKey(order, RequestTable.REPLACE, clientOrderId);
    }

    private int findLatestReplace(int order) {
        return orders.getPendingReplaceCount(order) == 0
                ? NO_ROW
                : findReplace(order, get(findRow(getOwner(order, LATEST_REPLACE), getOrderId(order)), PREVIOUS_ID));
    }

    /** Returns the ID that the order has at the venue if every replace that the venue has received succeeds. */
    long findLatestId(int order) {
        int row = findLatestReplace(order);
        while (isSet(row, IS_PRESUMED_LOST)) {
            row = findReplace(order, get(row, PREVIOUS_ID));
        }
        return row == NO_ROW ? orders.getCurrentId(order) : get(row, KEY);
    }

    /**
     * Returns the ID that a cancel names after {@code lastId}, if reports may have been lost. It cycles through the
     * unanswered replaces that may have taken effect, newest first, and the current ID.
     */
    long findNextPossibleId(int order, long lastId) {
        int lastRow = findReplace(order, lastId);
        int row = lastRow == NO_ROW ? findLatestReplace(order) : findReplace(order, get(lastRow, PREVIOUS_ID));
        while (isSet(row, IS_REFUSED)) {
            row = findReplace(order, get(row, PREVIOUS_ID));
        }
        return row == NO_ROW ? orders.getCurrentId(order) : get(row, KEY);
    }

    /** Returns the row in the {@link RequestTable}. */
    int getRequest(int row) {
        return requests.findRow(getInt(row, SESSION_ID), get(row, REQUEST_NUMBER));
    }

    int getOrder(int row) {
        return requests.getInt(getRequest(row), RequestTable.ORDER);
    }

    /** Returns 0 unless the row is that of a request. */
    int getSessionId(int row) {
        return getInt(row, SESSION_ID);
    }

    int getKind(int row) {
        return getInt(row, OWNER) >>> Short.SIZE;
    }

    @Override
    protected long clearCommonColumns(long[] words, long offset) {
        return SESSION_ID.set(words, offset, 0)
                + REQUEST_NUMBER.set(words, offset, 0)
                + FIRST_SLOT.set(words, offset, 0)
                + LAST_SLOT.set(words, offset, 0)
                + PREVIOUS_ID.set(words, offset, 0);
    }

    private int findByKey(int order, int kind, long key) {
        int row = findRow(getOwner(order, kind), key);
        return order != NO_ROW && row != NO_ROW && getOrder(row) == order ? row : NO_ROW;
    }

    private int replaceRow(int owner, long key) {
        int staleRow = findRow(owner, key);
        if (staleRow != NO_ROW) {
            deleteRow(staleRow);
        }
        return insertRow(owner, key);
    }

    private int getOwner(int order, int kind) {
        return packOwner(kind, orders.getInt(order, OrderTable.STRATEGY_ID));
    }

    private long getKey(int request) {
        return requests.getInt(request, RequestTable.KIND) == RequestTable.REPLACE
                ? aliases.get(requests.getInt(request, RequestTable.ARGUMENT), ReplaceChainTable.CLIENT_ORDER_ID)
                : getOrderId(requests.getInt(request, RequestTable.ORDER));
    }

    private long getOrderId(int order) {
        return orders.get(order, OrderTable.ORDER_ID);
    }
}
