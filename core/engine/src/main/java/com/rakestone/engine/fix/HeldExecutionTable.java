package com.rakestone.engine.fix;

import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.sbe.InboundType;
import org.agrona.concurrent.UnsafeBuffer;

/** The queue of executions that wait for a search of the event history. Their numbers start at 1. */
public final class HeldExecutionTable extends KeyedTable {
    /** The full table takes about 5 MiB. A session without a row may still add one. */
    public static final int MAX_ROW_COUNT = 1 << 13;

    /** The table grows to at most this size, unless more than 1,024 sessions add such a row. */
    static final int MAX_CAPACITY = MAX_ROW_COUNT + 1024;

    /** Above the longest body of an inbound entry. */
    private static final int BODY_LENGTH = 576;

    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column ENTRY_TYPE = LAYOUT.addBits("entry_type", Byte.SIZE);

    /** It is held only because an earlier execution of its order is. */
    private static final Column IS_FOLLOWER = LAYOUT.addFlag("is_follower");

    private static final Column ORDER_KEY = LAYOUT.addLong("order_key");
    private static final Column FILL_QUANTITY = LAYOUT.addLong("fill_quantity");
    private static final BytesColumn BODY = LAYOUT.addBytes("body", BODY_LENGTH);

    final HeldOrderTable orders = new HeldOrderTable();
    private final InboundMessageCodec codec = new InboundMessageCodec();
    private final GroupTable group;

    HeldExecutionTable(GroupTable group) {
        super(LAYOUT, 0);
        this.group = group;
        limitGrowth(MAX_CAPACITY);
    }

    boolean isFull() {
        return size() >= MAX_ROW_COUNT;
    }

    void appendMessage(int sessionId, InboundMessage message, long orderId, boolean isFollower) {
        UnsafeBuffer body = new UnsafeBuffer(new byte[BODY_LENGTH]);
        codec.encodeBody(sessionId, message, body, 0);
        group.add(GroupTable.LAST_HELD_EXECUTION, 1);
        int row = insertRow(0, group.get(GroupTable.LAST_HELD_EXECUTION));
        set(row, ENTRY_TYPE, InboundMessageCodec.getEntryType(message));
        setBytes(row, BODY, body, 0);
        setFlag(row, IS_FOLLOWER, isFollower);
        set(row, ORDER_KEY, HeldOrderTable.computeKey(message.strategyId, message.tradingDay, orderId));
        set(row, FILL_QUANTITY, message.type == InboundType.FILLED ? Math.max(0, message.quantity) : 0);
        orders.addExecution(get(row, ORDER_KEY), get(row, FILL_QUANTITY));
    }

    boolean startsWithFollower() {
        return isSet(findRow(0, getFirstNumber()), IS_FOLLOWER);
    }

    /** Returns 0 if the queue is empty. */
    long getFirstNumber() {
        return size() == 0 ? 0 : group.get(GroupTable.LAST_HELD_EXECUTION) - size() + 1;
    }

    /** Returns the session ID of the message with {@code number}. */
    int decodeMessage(long number, InboundMessage message) {
        int row = findRow(0, number);
        byte[] body = new byte[BODY_LENGTH];
        getBytes(row, BODY, body, 0);
        return new InboundMessageCodec().decodeBody(getInt(row, ENTRY_TYPE), new UnsafeBuffer(body), 0, message);
    }

    void removeFirstMessage() {
        int row = findRow(0, getFirstNumber());
        orders.removeExecution(get(row, ORDER_KEY), get(row, FILL_QUANTITY));
        deleteRow(row);
    }
}
