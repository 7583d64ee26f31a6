package com.rakestone.engine.fix;

import com.rakestone.engine.state.DetachedOrderTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderInstructionTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.EvictingTable;
import com.rakestone.engine.table.Hashes;
import com.rakestone.engine.table.LookupBatch;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.OrderTerms;

/**
 * The orders behind the latest ClOrdIDs of sequenced sessions, keyed by strategy, day and client order ID. The ID of a
 * replace or a cancel only refers to its order. The row of a deleted order's own ID also has its terms.
 */
public final class OrderIdentityTable extends EvictingTable {
    /** The full table takes about 8 MiB. */
    public static final int MAX_ROW_COUNT = 1 << 17;

    private static final RowLayout LAYOUT = createKeyedLayout();

    /** Differs from the owner in the row of a gateway's cancel. */
    public static final Column STRATEGY_ID = LAYOUT.addBits("strategy_id", Short.SIZE);

    public static final Column IS_CANCEL = LAYOUT.addFlag("is_cancel");
    public static final Column ORDER_ID = LAYOUT.addLong("order_id");
    public static final Column CURRENT_ID = LAYOUT.addLong("current_id");

    /** See {@link OrderKeys}. */
    public static final Column ORDER_KEY = LAYOUT.addLong("order_key");

    /** The sum of the order's fills, which no bust lowers. */
    public static final Column FILLED_QUANTITY = LAYOUT.addLong("filled_quantity");

    public static final Column HAS_INSTRUCTIONS = LAYOUT.addFlag("has_instructions");

    /** The row is from a search of the event history, which has no instructions. */
    public static final Column IS_FROM_SEARCH = LAYOUT.addFlag("is_from_search");

    /** For the cancel of an order that works again after its end. */
    final OrderInstructionTable instructions = new OrderInstructionTable(0);

    private final FixTables fix;
    private final State state;

    OrderIdentityTable(FixTables fix) {
        super(LAYOUT, MAX_ROW_COUNT, fix.state.group, GroupTable.LAST_EVICTED_IDENTITY);
        this.fix = fix;
        state = fix.state;
        instructions.limitGrowth(MAX_ROW_COUNT);
    }

    int findId(int strategyId, int tradingDay, long clientOrderId) {
        return findRow(strategyId, computeKey(tradingDay, clientOrderId));
    }

    /** Adds the key of a client order ID of the current day to {@code batch}. */
    void addKeyOfId(LookupBatch batch, int strategyId, long clientOrderId) {
        batch.addKey(strategyId, computeKey(state.group.getTradingDay(), clientOrderId));
    }

    /** Returns the row with the terms of a deleted order, or {@code NO_ROW}. */
    int findOrder(int strategyId, int tradingDay, long clientOrderId) {
        int idRow = findId(strategyId, tradingDay, clientOrderId);
        int row = idRow == NO_ROW ? NO_ROW : findId(getInt(idRow, STRATEGY_ID), tradingDay, get(idRow, ORDER_ID));
        return isSet(row, ORDER_KEY) ? row : NO_ROW;
    }

    /** Records the ClOrdID in the last slot of a replace or a cancel. A repeated cancel has an ID of the gateway. */
    void recordRequest(int sentRequest, int sessionId) {
        SentRequestTable sentRequests = fix.sentRequests;
        int order = sentRequests.getOrder(sentRequest);
        long slot = sentRequests.get(sentRequest, SentRequestTable.LAST_SLOT);
        long requestId = slot == sentRequests.get(sentRequest, SentRequestTable.FIRST_SLOT)
                ? state.getRequestId(sentRequests.getRequest(sentRequest))
                : 0;
        int strategyId = state.orders.getInt(order, OrderTable.STRATEGY_ID);
        int row = putId(
                requestId == 0 ? FixOrderId.GATEWAY_STRATEGY_ID : strategyId,
                state.group.getTradingDay(),
                requestId == 0 ? fix.sequencedSessions.computeCancelId(sessionId, slot) : requestId,
                strategyId,
                state.orders.get(order, OrderTable.ORDER_ID));
        setFlag(row, IS_CANCEL, sentRequests.getKind(sentRequest) == RequestTable.CANCEL);
    }

    /** Records the ClOrdID in the slot of a row of {@link DetachedOrderTable}. It refers to that row's version. */
    void recordDetachedCancel(int detachedRow) {
        DetachedOrderTable rows = state.detachedOrders;
        int row = putId(
                FixOrderId.GATEWAY_STRATEGY_ID,
                rows.getInt(detachedRow, DetachedOrderTable.TRADING_DAY),
                fix.sequencedSessions.computeCancelId(
                        rows.getInt(detachedRow, DetachedOrderTable.SESSION_ID),
                        rows.get(detachedRow, DetachedOrderTable.SLOT)),
                rows.getInt(detachedRow, DetachedOrderTable.OWNER),
                rows.getClientOrderId(detachedRow));
        setFlag(row, IS_CANCEL, true);
    }

    /** Must precede the deletion of {@code order}. */
    void recordOrder(int order) {
        OrderTable orders = state.orders;

        int row = putOrder(
                orders.getInt(order, OrderTable.STRATEGY_ID),
                state.group.getTradingDay(),
                orders.get(order, OrderTable.ORDER_ID),
                orders.getCurrentId(order));
        set(
                row,
                ORDER_KEY,
                OrderKeys.packKey(
                        orders.getInt(order, OrderTable.ACCOUNT_ID), state.getSymbolId(order), orders.getSide(order)));
        set(row, FILLED_QUANTITY, orders.getFilledQuantity(order));
        if (OrderTerms.hasInstructions(orders.getAttributes(order))) {
            instructions.copyRowFrom(orders.instructions, order, row);
            setFlag(row, HAS_INSTRUCTIONS, true);
        }
    }

    /** Returns the row of a deleted order, whose {@link #ORDER_KEY} the caller sets. */
    int putOrder(int strategyId, int tradingDay, long orderId, long currentId) {
        if (currentId != orderId) {
            putId(strategyId, tradingDay, currentId, strategyId, orderId);
        }
        int row = putId(strategyId, tradingDay, orderId, strategyId, orderId);
        set(row, CURRENT_ID, currentId);
        return row;
    }

    /** Restores the reference from the current ID of the order in {@code row}, which may evict that row. Returns its new one. */
    int renewOrder(int row, int tradingDay) {
        long filledQuantity = get(row, FILLED_QUANTITY);
        boolean isFromSearch = isSet(row, IS_FROM_SEARCH);
        boolean hasInstructions = isSet(row, HAS_INSTRUCTIONS);
        int newRow = putOrder(getInt(row, STRATEGY_ID), tradingDay, get(row, ORDER_ID), get(row, CURRENT_ID));
        set(newRow, FILLED_QUANTITY, filledQuantity);
        setFlag(newRow, IS_FROM_SEARCH, isFromSearch);
        if (hasInstructions) {
            instructions.copyRowFrom(instructions, row, newRow);
            setFlag(newRow, HAS_INSTRUCTIONS, true);
        }
        return newRow;
    }

    void copyInstructions(DetachedOrderTable target, int targetRow, int row) {
        if (isSet(row, HAS_INSTRUCTIONS)) {
            target.setInstructions(targetRow, instructions, row);
        }
    }

    @Override
    protected long clearCommonColumns(long[] words, long offset) {
        return STRATEGY_ID.set(words, offset, 0)
                + IS_CANCEL.set(words, offset, 0)
                + ORDER_ID.set(words, offset, 0)
                + CURRENT_ID.set(words, offset, 0)
                + ORDER_KEY.set(words, offset, 0)
                + FILLED_QUANTITY.set(words, offset, 0);
    }

    private int putId(int owner, int tradingDay, long clientOrderId, int strategyId, long orderId) {
        int row = putRow(owner, computeKey(tradingDay, clientOrderId));
        set(row, STRATEGY_ID, strategyId);
        set(row, ORDER_ID, orderId);
        return row;
    }

    private static long computeKey(int tradingDay, long clientOrderId) {
        return clientOrderId + Hashes.combineHash(0, tradingDay);
    }
}
