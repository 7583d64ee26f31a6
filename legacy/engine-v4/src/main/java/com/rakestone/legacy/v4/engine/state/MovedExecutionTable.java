package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.api.ResultData;
import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.Hashes;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import com.rakestone.legacy.v4.protocol.VenueReport;
import com.rakestone.legacy.v4.protocol.reference.OpeningPosition;
import com.rakestone.legacy.v4.protocol.sbe.Side;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The position changes of accounts that have left the group, until their holders have booked them. They are kept apart
 * from the positions, which a move copies and erases in separate steps.
 */
public final class MovedExecutionTable extends KeyedTable {
    public static final int MAX_ROW_COUNT = 16_384;

    /** A transfer ID serves as a command ID, which must be positive, and exact as a double. */
    private static final int TRANSFER_ID_BITS = 52;

    private static final RowLayout LAYOUT = createKeyedLayout();

    public static final Column TRANSFER_ID = KEY;
    public static final Column ACCOUNT_ID = LAYOUT.addRowNumber("account_id");
    public static final Column SYMBOL_ID = LAYOUT.addRowNumber("symbol_id");
    public static final Column POSITION_CHANGE = LAYOUT.addLong("position_change");

    private static final Column STRATEGY_ID = LAYOUT.addBits("strategy_id", Short.SIZE);
    private static final Column SIDE = LAYOUT.addBits("side", Byte.SIZE);
    private static final Column TRADING_DAY = LAYOUT.addBits("trading_day", Integer.SIZE);
    private static final Column CLIENT_ORDER_ID = LAYOUT.addLong("client_order_id");
    private static final Column EXECUTION_ID = LAYOUT.addLong("execution_id");
    private static final Column PRICE = LAYOUT.addLong("price");

    /** Of a transferred execution: the group that has booked it. */
    public static final Column HOLDER_ID = LAYOUT.addBits("holder_id", Short.SIZE);

    MovedExecutionTable() {
        super(LAYOUT, 0);
    }

    /** Returns false if the table is full. The transfer ID depends on the report, so a restore derives the same one. */
    public boolean tryAddExecution(VenueReport report, long positionChange, boolean isPublished) {
        if (size() == MAX_ROW_COUNT) {
            return false;
        }
        // A FIX venue's execution ID may be unique only within its order.
        long hash = LongStream.of(
                        report.sessionId,
                        report.tradingDay,
                        report.strategyId,
                        report.orderId,
                        report.executionId,
                        report.price,
                        positionChange)
                .reduce(0, Hashes::combineHash);
        long transferId = 1 + (hash >>> (Long.SIZE - TRANSFER_ID_BITS));
        while (findRow(0, transferId) != NO_ROW) {
            transferId++;
        }
        int row = insertRow(0, transferId);
        set(row, ACCOUNT_ID, report.accountId);
        set(row, SYMBOL_ID, report.symbolId);
        set(row, POSITION_CHANGE, positionChange);
        if (!isPublished) {
            set(row, STRATEGY_ID, report.strategyId);
            set(row, TRADING_DAY, report.tradingDay);
            set(row, SIDE, report.sideCode);
            set(row, CLIENT_ORDER_ID, report.clientOrderId);
            set(row, EXECUTION_ID, report.executionId);
            set(row, PRICE, report.price);
        }
        return true;
    }

    public ResultData.MovedExecution describeExecution(int row, AccountTable accounts, SymbolTable symbols) {
        return new ResultData.MovedExecution(
                get(row, TRANSFER_ID),
                new OpeningPosition(
                        accounts.getName(getInt(row, ACCOUNT_ID)),
                        symbols.getName(getInt(row, SYMBOL_ID)),
                        get(row, POSITION_CHANGE)),
                isSet(row, STRATEGY_ID)
                        ? new ResultData.MovedEvent(
                                getInt(row, STRATEGY_ID),
                                getInt(row, TRADING_DAY),
                                get(row, CLIENT_ORDER_ID),
                                get(row, EXECUTION_ID),
                                get(row, PRICE),
                                Side.get((short) get(row, SIDE)))
                        : ResultData.MovedEvent.NONE);
    }

    /** Moves a row to {@code transferred}, unless that is full. Returns false if there was no such row. */
    public boolean endTransfer(long transferId, int holderId, MovedExecutionTable transferred) {
        int row = findRow(0, transferId);
        if (row == NO_ROW) {
            return false;
        }
        if (transferred.size() < MAX_ROW_COUNT) {
            int copy = transferred.findOrInsertRow(0, transferId);
            List.of(ACCOUNT_ID, SYMBOL_ID, POSITION_CHANGE)
                    .forEach(column -> transferred.set(copy, column, get(row, column)));
            transferred.set(copy, HOLDER_ID, holderId);
        }
        deleteRow(row);
        return true;
    }
}
