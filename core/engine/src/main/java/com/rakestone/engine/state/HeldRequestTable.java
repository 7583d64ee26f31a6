package com.rakestone.engine.state;

import static com.rakestone.engine.state.StrategyTable.NEWEST_HELD_REQUEST;
import static com.rakestone.engine.state.StrategyTable.OLDEST_HELD_REQUEST;

import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.SlotTable;
import org.agrona.DirectBuffer;

/** Each strategy's FIFO queue of the request entries that wait for cancels of its bulk cancel. */
public final class HeldRequestTable extends SlotTable {
    public static final int FRAME_LENGTH = WaitingRequestTable.FRAME_LENGTH;

    /** Each arrival beyond this takes a step, which bounds the table. A logon has far fewer requests in flight. */
    public static final int MAX_ROW_COUNT = 65_536;

    private static final RowLayout LAYOUT = createSlotLayout();
    private static final Column NEXT = LAYOUT.addRowNumber("next");
    private static final BytesColumn FRAME = LAYOUT.addBytes("frame", WaitingRequestTable.FRAME.getLength());

    /** A row of {@link #tails} takes less heap than this many rows here. */
    private static final int TAIL_WEIGHT = 3;

    final ExtraFieldTable tails = new ExtraFieldTable();

    private final StrategyTable strategies;

    HeldRequestTable(StrategyTable strategies) {
        super(LAYOUT, 0);
        this.strategies = strategies;
    }

    public boolean isOverfull() {
        return size() + TAIL_WEIGHT * tails.size() > MAX_ROW_COUNT;
    }

    public boolean hasRequests(int strategyId) {
        return strategies.isSet(strategyId, OLDEST_HELD_REQUEST);
    }

    /** {@code frame} has {@link #FRAME_LENGTH} bytes, with its padding. */
    public void appendRequest(int strategyId, DirectBuffer frame) {
        int row = allocateRow();
        setBytes(row, FRAME, frame, 0);
        tails.putFrameTail(row, frame.byteArray(), FRAME.getLength());
        if (hasRequests(strategyId)) {
            set(strategies.getInt(strategyId, NEWEST_HELD_REQUEST), NEXT, row);
        } else {
            strategies.set(strategyId, OLDEST_HELD_REQUEST, row);
        }
        strategies.set(strategyId, NEWEST_HELD_REQUEST, row);
    }

    public int getOldestRow(int strategyId) {
        return strategies.getInt(strategyId, OLDEST_HELD_REQUEST);
    }

    /** Copies the request into {@code frame}, and returns the row of the next one in its queue. */
    public int copyRequest(int row, byte[] frame) {
        getBytes(row, FRAME, frame, 0);
        tails.copyFrameTail(row, frame, FRAME.getLength());
        return getInt(row, NEXT);
    }

    /** Moves the strategy's oldest request into {@code frame}. */
    public void removeOldestRequest(int strategyId, byte[] frame) {
        int row = getOldestRow(strategyId);
        strategies.set(strategyId, OLDEST_HELD_REQUEST, copyRequest(row, frame));
        tails.removeBytes(row);
        freeRow(row);
    }
}
