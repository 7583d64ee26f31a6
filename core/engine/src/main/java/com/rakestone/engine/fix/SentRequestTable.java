package com.rakestone.engine.fix;

import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.ReplaceChainTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;

/**
 * The unanswered requests that have a slot, except the {@link ImpliedRequests}, which each search here adds. A request's
 * row in the {@link RequestTable} refers to its row here. For a
 * report, which names only an order, a row is also keyed by its kind and the row of its order or, if it is a replace,
 * of its alias.
 */
final class SentRequestTable extends KeyedTable {
    /** A numbering starts below 2^32, and a row number fits beside a slot. */
    private static final int SLOT_BIT_COUNT = 38;

    private static final RowLayout LAYOUT = createKeyedLayout();

    private static final Column REQUEST = LAYOUT.addRowNumber("request");
    private static final Column ORDER = LAYOUT.addRowNumber("order");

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

    /** 0 if the request has no slot in the current numbering, and yet may have been sent. */
    static final Column FIRST_SLOT = LAYOUT.addBits("first_slot", SLOT_BIT_COUNT);
    /** Only a cancel can have more than one slot. */
    static final Column LAST_SLOT = LAYOUT.addBits("last_slot", SLOT_BIT_COUNT);
    /** The version of the order that a replace, or the last slot of a cancel, names. A replace skips answered ones once it has its slot. */
    static final Column PREVIOUS_ID = LAYOUT.addLong("previous_id");

    private static final RowLayout LATEST_LAYOUT = createKeyedLayout();
    private static final Column LATEST_REPLACE = LATEST_LAYOUT.addRowNumber("sent_request");

    /** The row of each order's latest replace with a slot, keyed by the order's row. */
    final KeyedTable latestReplaces = new KeyedTable(LATEST_LAYOUT, 0);

    final ImpliedRequests implied;

    private final OrderTable orders;
    private final RequestTable requests;
    private final ReplaceChainTable aliases;

    SentRequestTable(FixTables fix) {
        super(LAYOUT, 0);
        orders = fix.state.orders;
        requests = fix.state.requests;
        aliases = fix.state.replaceChains;
        implied = new ImpliedRequests(fix, this);
    }

    /** Adds the row of an unanswered request of an order, whose slot names {@code previousId}, and returns it. */
    int addRequest(int request, long slot, long previousId) {
        int order = requests.getInt(request, RequestTable.ORDER);
        int kind = requests.getInt(request, RequestTable.KIND);
        long key = kind == RequestTable.REPLACE ? requests.get(request, RequestTable.ARGUMENT) : order;
        int row = reserveIndexedRow(kind, key);
        long offset = beginWrite(row);
        long[] words = getWords();
        endWrite(
                row,
                IS_ALLOCATED.add(words, offset, 1)
                        + OWNER.add(words, offset, kind)
                        + KEY.add(words, offset, key)
                        + REQUEST.add(words, offset, request)
                        + ORDER.add(words, offset, order)
                        + FIRST_SLOT.add(words, offset, slot)
                        + LAST_SLOT.add(words, offset, slot)
                        + PREVIOUS_ID.add(words, offset, previousId));
        requests.setLayerData(request, row);
        if (kind == RequestTable.REPLACE) {
            latestReplaces.set(latestReplaces.findOrInsertRow(0, order), LATEST_REPLACE, row);
        } else if (kind == RequestTable.CANCEL && previousId != orders.getCurrentId(order)) {
            setFlag(row, FOLLOWS_REPLACE, true);
        }
        return row;
    }

    /** The request must still be unanswered. */
    void removeRequest(int row) {
        if (getKind(row) == RequestTable.REPLACE) {
            removeReplace(getOrder(row), row);
        }
        requests.setLayerData(getRequest(row), 0);
        deleteRow(row);
    }

    /** Precedes the removal of a sent request. Its slot stays until it is confirmed, so an implied one gets its row. */
    void forgetRequest(int request) {
        removeRequest(implied.storeRequest(request));
    }

    private void removeReplace(int order, int row) {
        int latestRow = latestReplaces.findRow(0, order);
        if (latestReplaces.get(latestRow, LATEST_REPLACE) == row) {
            int previousRow = findReplace(order, get(row, PREVIOUS_ID));
            if (previousRow == NO_ROW) {
                latestReplaces.deleteRow(latestRow);
            } else {
                latestReplaces.set(latestRow, LATEST_REPLACE, previousRow);
            }
        } else if (latestRow != NO_ROW) {
            unlinkReplace(order, row);
        }
    }

    /** Keeps an earlier unanswered replace reachable from the later ones. Answers in request order need no search. */
    private void unlinkReplace(int order, int row) {
        if (findReplace(order, get(row, PREVIOUS_ID)) == NO_ROW) {
            return;
        }
        int nextRow = findLatestReplace(order);
        while (nextRow != NO_ROW && get(nextRow, PREVIOUS_ID) != getReplaceId(row)) {
            nextRow = findReplace(order, get(nextRow, PREVIOUS_ID));
        }
        if (nextRow != NO_ROW) {
            set(nextRow, PREVIOUS_ID, get(row, PREVIOUS_ID));
        }
    }

    /** Returns {@code NO_ROW} unless the request is unanswered and has a slot. */
    int findByNumber(int sessionId, long number) {
        return implied.storeRequest(requests.locateRow(sessionId, number));
    }

    int findNewOrder(int order) {
        implied.storeOrderRequests(order);
        return findRow(RequestTable.NEW, order);
    }

    int findCancel(int order) {
        implied.storeOrderRequests(order);
        return findRow(RequestTable.CANCEL, order);
    }

    int findReplace(int order, long clientOrderId) {
        if (orders.getPendingReplaceCount(order) == 0) {
            return NO_ROW;
        }
        implied.storeOrderRequests(order);
        int row = findRow(
                RequestTable.REPLACE, aliases.findRow(orders.getInt(order, OrderTable.STRATEGY_ID), clientOrderId));
        return getOrder(row) == order ? row : NO_ROW;
    }

    private int findLatestReplace(int order) {
        if (orders.getPendingReplaceCount(order) == 0) {
            return NO_ROW;
        }
        implied.storeOrderRequests(order);
        return latestReplaces.getInt(latestReplaces.findRow(0, order), LATEST_REPLACE);
    }

    /** Returns the ID that the order has at the venue if every replace that the venue has received succeeds. */
    long findLatestId(int order) {
        int row = findLatestReplace(order);
        while (isSet(row, IS_PRESUMED_LOST)) {
            row = findReplace(order, get(row, PREVIOUS_ID));
        }
        return row == NO_ROW ? orders.getCurrentId(order) : getReplaceId(row);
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
        return row == NO_ROW ? orders.getCurrentId(order) : getReplaceId(row);
    }

    /** Returns the row in the {@link RequestTable}. */
    int getRequest(int row) {
        return getInt(row, REQUEST);
    }

    long getNumber(int row) {
        return requests.getNumber(getRequest(row));
    }

    int getOrder(int row) {
        return getInt(row, ORDER);
    }

    int getKind(int row) {
        return getInt(row, OWNER);
    }

    @Override
    protected long clearCommonColumns(long[] words, long offset) {
        return REQUEST.set(words, offset, 0)
                + ORDER.set(words, offset, 0)
                + FIRST_SLOT.set(words, offset, 0)
                + LAST_SLOT.set(words, offset, 0)
                + PREVIOUS_ID.set(words, offset, 0);
    }

    private long getReplaceId(int row) {
        return aliases.get(getInt(row, KEY), ReplaceChainTable.CLIENT_ORDER_ID);
    }
}
