package com.rakestone.engine.fix;

import static com.rakestone.engine.state.Strides.ORDERS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.state.DetachedOrderTable;
import com.rakestone.engine.state.OrderInstructionTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.Hashes;
import com.rakestone.engine.table.LazyRingIndex;
import com.rakestone.engine.table.RingTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.OrderTerms;

/**
 * The orders behind the latest ClOrdIDs of sequenced sessions, found by strategy, day and client order ID. The ID of a
 * replace or a cancel only refers to its order. The row of a deleted order's own ID also has its terms. Most rows
 * are never read, so they are only appended. A newer row hides an older one with the same key.
 */
public final class OrderIdentityTable extends RingTable {
    /** The full table takes about 8 MiB. */
    public static final int MAX_ROW_COUNT = 1 << 17;

    private static final RowLayout LAYOUT = new RowLayout();

    /** It is first because the ring's header replaces the first word of {@code NO_ROW}, whose other columns read as 0. */
    private static final Column KEY = LAYOUT.addLong("key");

    private static final Column OWNER = LAYOUT.addBits("owner", Short.SIZE);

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
    private final LazyRingIndex index = new LazyRingIndex(this, OWNER, KEY);

    OrderIdentityTable(FixTables fix) {
        super(LAYOUT, MAX_ROW_COUNT);
        this.fix = fix;
        state = fix.state;
        instructions.limitGrowth(MAX_ROW_COUNT);
    }

    int findId(int strategyId, int tradingDay, long clientOrderId) {
        return index.findRow(strategyId, computeKey(tradingDay, clientOrderId));
    }

    /** Returns the row with the terms of a deleted order, or {@code NO_ROW}. */
    int findOrder(int strategyId, int tradingDay, long clientOrderId) {
        int idRow = findId(strategyId, tradingDay, clientOrderId);
        int row = idRow == NO_ROW ? NO_ROW : findId(getInt(idRow, STRATEGY_ID), tradingDay, get(idRow, ORDER_ID));
        return isSet(row, ORDER_KEY) ? row : NO_ROW;
    }

    /** Records the ClOrdID in the slot of a row of {@link DetachedOrderTable}. It refers to that row's version. */
    void recordDetachedCancel(int detachedRow) {
        DetachedOrderTable rows = state.detachedOrders;
        putId(
                FixOrderId.GATEWAY_STRATEGY_ID,
                computeKey(
                        rows.getInt(detachedRow, DetachedOrderTable.TRADING_DAY),
                        fix.sequencedSessions.computeCancelId(
                                rows.getInt(detachedRow, DetachedOrderTable.SESSION_ID),
                                rows.get(detachedRow, DetachedOrderTable.SLOT))),
                rows.getInt(detachedRow, DetachedOrderTable.OWNER),
                rows.getClientOrderId(detachedRow),
                true);
    }

    /** Records the ClOrdID of a replace or a cancel. {@code requestId} is 0 if {@code slot} has an ID of the gateway. */
    void recordRequest(int sessionId, long slot, long requestId, int order, boolean isCancel) {
        long[] words = state.orders.getWords();
        int strategyId = OrderTable.STRATEGY_ID.getInt(words, ORDERS.getOffset(order));
        putId(
                requestId == 0 ? FixOrderId.GATEWAY_STRATEGY_ID : strategyId,
                computeKey(
                        state.group.getTradingDay(),
                        requestId == 0 ? fix.sequencedSessions.computeCancelId(sessionId, slot) : requestId),
                strategyId,
                OrderTable.ORDER_ID.get(words, ORDERS.getOffset(order)),
                isCancel);
    }

    /** Must precede the deletion of {@code order}. */
    void recordOrder(int order) {
        OrderTable orders = state.orders;
        long[] words = orders.getWords();
        long offset = ORDERS.getOffset(order);
        long attributes = OrderTable.ATTRIBUTES.get(words, offset);
        int row = putOrder(
                OrderTable.STRATEGY_ID.getInt(words, offset),
                state.group.getTradingDay(),
                OrderTable.ORDER_ID.get(words, offset),
                orders.getCurrentId(order),
                OrderKeys.packKey(OrderTable.ACCOUNT_ID.getInt(words, offset), attributes),
                orders.getFilledQuantity(order));
        if (OrderTerms.hasInstructions(attributes)) {
            instructions.copyRowFrom(orders.instructions, order, row);
            setFlag(row, HAS_INSTRUCTIONS, true);
        }
    }

    /** Returns the row of a deleted order, whose {@link #ORDER_KEY} the caller sets. */
    int putOrder(int strategyId, int tradingDay, long orderId, long currentId) {
        return putOrder(strategyId, tradingDay, orderId, currentId, OrderKeys.NONE, 0);
    }

    private int putOrder(
            int strategyId, int tradingDay, long orderId, long currentId, long orderKey, long filledQuantity) {
        if (currentId != orderId) {
            putId(strategyId, computeKey(tradingDay, currentId), strategyId, orderId, false);
        }
        return putRow(
                strategyId,
                computeKey(tradingDay, orderId),
                strategyId,
                orderId,
                false,
                currentId,
                orderKey,
                filledQuantity);
    }

    /** Appends the order in {@code row} again, with the reference from its current ID. Returns its new row. */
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
    public long getBytesPerRow() {
        return super.getBytesPerRow() + LazyRingIndex.getBytesPerRow();
    }

    @Override
    protected void rebuildIndexes() {
        index.clear();
    }

    private void putId(int owner, long key, int strategyId, long orderId, boolean isCancel) {
        putRow(owner, key, strategyId, orderId, isCancel, 0, OrderKeys.NONE, 0);
    }

    private int putRow(
            int owner,
            long key,
            int strategyId,
            long orderId,
            boolean isCancel,
            long currentId,
            long orderKey,
            long filledQuantity) {
        int row = claimRow();
        long offset = beginWrite(row);
        long[] words = getWords();
        endWrite(
                row,
                OWNER.set(words, offset, owner)
                        + STRATEGY_ID.set(words, offset, strategyId)
                        + IS_CANCEL.set(words, offset, isCancel ? 1 : 0)
                        + HAS_INSTRUCTIONS.set(words, offset, 0)
                        + IS_FROM_SEARCH.set(words, offset, 0)
                        + KEY.set(words, offset, key)
                        + ORDER_ID.set(words, offset, orderId)
                        + CURRENT_ID.set(words, offset, currentId)
                        + ORDER_KEY.set(words, offset, orderKey)
                        + FILLED_QUANTITY.set(words, offset, filledQuantity));
        return row;
    }

    private static long computeKey(int tradingDay, long clientOrderId) {
        return clientOrderId + Hashes.combineHash(0, tradingDay);
    }
}
