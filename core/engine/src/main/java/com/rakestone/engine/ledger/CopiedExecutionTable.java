package com.rakestone.engine.ledger;

import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Side;

/** The executions of drop-copy sessions that are not known to be booked, keyed by (session ID, arrival number). */
final class CopiedExecutionTable extends KeyedTable {
    /** The full table takes about 1.3 MiB. */
    static final int MAX_ROW_COUNT = 8192;

    private static final RowLayout LAYOUT = createKeyedLayout();

    static final Column SESSION_ID = OWNER;
    static final Column ARRIVAL_NUMBER = KEY;

    /** The journal time from which the row may be imported. */
    static final Column DUE_TIME_NS = LAYOUT.addLong("due_time_ns");

    /** The row in the {@link ImportRowTable} of the current batch, or {@code NO_ROW}. */
    static final Column IMPORT_ROW = LAYOUT.addRowNumber("import_row");

    private static final Column TYPE = LAYOUT.addBits("type", Byte.SIZE);
    private static final Column SIDE = LAYOUT.addBits("side", Byte.SIZE);
    private static final Column STRATEGY_ID = LAYOUT.addBits("strategy_id", Short.SIZE);
    private static final Column TRADING_DAY = LAYOUT.addBits("trading_day", Integer.SIZE);
    private static final Column CLIENT_ORDER_ID = LAYOUT.addLong("client_order_id");

    /** That of the fill, in a bust too. */
    private static final Column EXECUTION_ID = LAYOUT.addLong("execution_id");

    private static final Column QUANTITY = LAYOUT.addLong("quantity");
    private static final Column PRICE = LAYOUT.addLong("price");
    private static final Column VENUE_TIME_NS = LAYOUT.addLong("venue_time_ns");
    private static final BytesColumn VENUE_EXECUTION_ID =
            LAYOUT.addBytes("venue_execution_id", InboundMessageCodec.MAX_ID_LENGTH);

    CopiedExecutionTable() {
        super(LAYOUT, 0);
    }

    /** A bust gets no terms, because some venues omit them, and others state those of a later correction. */
    int insertExecution(int sessionId, long arrivalNumber, InboundMessage message) {
        boolean isBust =
                message.type == InboundType.BUSTED || (message.type == InboundType.CORRECTED && message.quantity == 0);
        int row = insertRow(sessionId, arrivalNumber);
        set(row, TYPE, (isBust ? InboundType.BUSTED : message.type).value());
        set(row, SIDE, message.side.value());
        set(row, STRATEGY_ID, message.strategyId);
        set(row, TRADING_DAY, message.tradingDay);
        set(row, CLIENT_ORDER_ID, message.clientOrderId);
        set(row, EXECUTION_ID, isBust ? message.referencedExecutionId : message.executionId);
        set(row, QUANTITY, isBust ? 0 : message.quantity);
        set(row, PRICE, isBust ? 0 : message.price);
        set(row, VENUE_TIME_NS, message.transactTimeNs);
        String executionId = message.venueExecutionId.toString();
        setText(row, VENUE_EXECUTION_ID, InboundMessageCodec.isValidId(executionId) ? executionId : "");
        return row;
    }

    /** Sets every stored field of {@code message} but the text of its ID. */
    void loadMessage(int row, InboundMessage message) {
        message.reset(InboundType.get((short) getInt(row, TYPE)), 0, false);
        message.side = Side.get((short) getInt(row, SIDE));
        message.strategyId = getInt(row, STRATEGY_ID);
        message.tradingDay = getInt(row, TRADING_DAY);
        message.clientOrderId = get(row, CLIENT_ORDER_ID);
        message.executionId = get(row, EXECUTION_ID);
        message.quantity = get(row, QUANTITY);
        message.price = get(row, PRICE);
        message.transactTimeNs = get(row, VENUE_TIME_NS);
    }

    String getVenueExecutionId(int row) {
        return getText(row, VENUE_EXECUTION_ID);
    }
}
