package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.Hashes;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.RequestRecord;
import java.util.stream.IntStream;

/**
 * The fields of a cancel for each deleted order of a detached sequenced session, keyed by strategy, day and client order
 * ID. An order with unanswered replaces has a row for each ID that it may have at the venue.
 */
public final class DetachedOrderTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    public static final Column SESSION_ID = LAYOUT.addBits("session_id", Short.SIZE);
    public static final Column TRADING_DAY = LAYOUT.addBits("trading_day", Integer.SIZE);
    public static final Column ACCOUNT_ID = LAYOUT.addRowNumber("account_id");
    public static final Column QUANTITY = LAYOUT.addLong("quantity");
    public static final Column ATTRIBUTES = LAYOUT.addLong("attributes");

    /** The slot of the latest cancel; 0 if a cancel is due. */
    public static final Column SLOT = LAYOUT.addLong("slot");

    /** A venue break has told the operator that the venue refused or ignored this order's cancel. */
    public static final Column IS_REPORTED = LAYOUT.addFlag("is_reported");

    /** The order ID, if the order may have several rows; otherwise 0. */
    public static final Column ORDER_ID = LAYOUT.addLong("order_id");

    /** The venue has shown that the order of this row is canceled or expired, under all its IDs. A filled one can reopen. */
    public static final Column HAS_ORDER_ENDED = LAYOUT.addFlag("has_order_ended");

    /** The unfilled quantity that is carried exposure for this row's order. */
    public static final Column LEAVES_QUANTITY = LAYOUT.addLong("leaves_quantity");

    /** The order ID in {@link DetachedOutcomeTable}; 0 if the order has had its final event. */
    public static final Column OUTCOME_ID = LAYOUT.addLong("outcome_id");

    /** The quantity of the unanswered replace that has this row's ID; otherwise 0. */
    public static final Column REPLACE_QUANTITY = LAYOUT.addLong("replace_quantity");

    /** The price that belongs to {@link #REPLACE_QUANTITY}. */
    public static final Column REPLACE_PRICE = LAYOUT.addLong("replace_price");

    /** That replace's request number, which orders an order's versions. Client order IDs need not ascend. */
    public static final Column REPLACE_NUMBER = LAYOUT.addLong("replace_number");

    /** The row's slot is an OrderStatusRequest instead of a cancel. */
    public static final Column REQUESTS_STATUS = LAYOUT.addFlag("requests_status");

    /** The slot of the refused cancel that the status request follows, and whose timeout it keeps; otherwise 0. */
    public static final Column REFUSED_SLOT = LAYOUT.addLong("refused_slot");

    /** The venue has refused the latest cancel while the order's trading day was the current one. */
    public static final Column IS_REFUSED_ON_OWN_DAY = LAYOUT.addFlag("is_refused_on_own_day");

    /** The venue has no open order with this ID, and only its filled quantity is unknown. */
    public static final Column HAS_END_PROOF = LAYOUT.addFlag("has_end_proof");

    /** A bust may have restored quantity after the fill that completed this order, so only a cancel's answer ends it. */
    public static final Column MAY_BE_RESTORED = LAYOUT.addFlag("may_be_restored");

    /** {@link #instructions} has the order's, whose header tags a venue may need to find it. */
    private static final Column HAS_INSTRUCTIONS = LAYOUT.addFlag("has_instructions");

    final OrderInstructionTable instructions = new OrderInstructionTable(0);

    DetachedOrderTable() {
        super(LAYOUT, 0);
    }

    public int addOrder(OrderTable orders, int order, int tradingDay, long clientOrderId) {
        int row = findOrInsertRow(orders.getInt(order, OrderTable.STRATEGY_ID), computeKey(tradingDay, clientOrderId));
        set(row, SESSION_ID, orders.get(order, OrderTable.SESSION_ID));
        set(row, TRADING_DAY, tradingDay);
        set(row, ACCOUNT_ID, orders.get(order, OrderTable.ACCOUNT_ID));
        set(row, QUANTITY, orders.get(order, OrderTable.QUANTITY));
        set(row, ATTRIBUTES, orders.get(order, OrderTable.ATTRIBUTES));
        return row;
    }

    /** Adds an order that the venue reports as open after its end. The caller sets its terms. */
    public int addReopenedOrder(int sessionId, int strategyId, int tradingDay, long clientOrderId) {
        int row = findOrInsertRow(strategyId, computeKey(tradingDay, clientOrderId));
        set(row, SESSION_ID, sessionId);
        set(row, TRADING_DAY, tradingDay);
        return row;
    }

    public void copyInstructions(int row, OrderTable orders, int order) {
        if (OrderTerms.hasInstructions(orders.getAttributes(order))) {
            setInstructions(row, orders.instructions, order);
        }
    }

    /** {@code identityRow} may be {@code NO_ROW}. */
    public void copyInstructions(int row, int sourceRow) {
        if (isSet(sourceRow, HAS_INSTRUCTIONS)) {
            setInstructions(row, instructions, sourceRow);
        }
    }

    public void setInstructions(int row, byte[] encodedInstructions) {
        instructions.setInstructions(row, encodedInstructions);
        markInstructions(row);
    }

    public int findOrder(int strategyId, int tradingDay, long clientOrderId) {
        return findRow(strategyId, computeKey(tradingDay, clientOrderId));
    }

    public IntStream streamSessionRows(int sessionId) {
        return streamRows().filter(row -> getInt(row, SESSION_ID) == sessionId);
    }

    public boolean hasSlot(int row, int sessionId, long slot) {
        return getInt(row, SESSION_ID) == sessionId && get(row, SLOT) == slot;
    }

    public long getClientOrderId(int row) {
        return get(row, KEY) - computeKey(getInt(row, TRADING_DAY), 0);
    }

    /** Writes the {@link RequestRecord} of the row's cancel, whose request number is 0. */
    public void copyCancel(int row, long[] words, int offset) {
        RequestRecord.putHeader(words, offset, 0, RequestRecord.CANCEL, getInt(row, OWNER), NO_ROW);
        RequestRecord.putIds(
                words, offset, getClientOrderId(row), 0, getInt(row, ACCOUNT_ID), getInt(row, TRADING_DAY));
        long attributes = isSet(row, HAS_INSTRUCTIONS)
                ? get(row, ATTRIBUTES)
                : OrderTerms.removeInstructionsFlag(get(row, ATTRIBUTES));
        RequestRecord.putTerms(words, offset, get(row, QUANTITY), 0, attributes);
        RequestRecord.putSendDeadline(words, offset, 0);
        if (isSet(row, HAS_INSTRUCTIONS)) {
            instructions.copyInstructions(row, words, RequestRecord.getInstructionsOffset(words, offset));
        }
    }

    public void setInstructions(int row, OrderInstructionTable source, int sourceRow) {
        instructions.copyRowFrom(source, sourceRow, row);
        markInstructions(row);
    }

    private void markInstructions(int row) {
        setFlag(row, HAS_INSTRUCTIONS, true);
        set(row, ATTRIBUTES, OrderTerms.addInstructionsFlag(get(row, ATTRIBUTES)));
    }

    private static long computeKey(int tradingDay, long clientOrderId) {
        return clientOrderId + Hashes.combineHash(0, tradingDay);
    }
}
