package com.rakestone.engine.state;

import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.sbe.DeadlineOrderEntryDecoder;
import org.agrona.DirectBuffer;

/** A FIFO queue of the strategy requests that wait for allocation, or for an earlier request that does. */
public final class WaitingRequestTable extends SlotTable {
    private static final RowLayout LAYOUT = createSlotLayout();

    /** Row 0 is the list's sentinel: its NEXT is the oldest request. */
    private static final Column NEXT = LAYOUT.addRowNumber("next");

    /** In the sentinel only: the newest request, or the sentinel itself. */
    private static final Column TAIL = LAYOUT.addRowNumber("tail");

    /** Whether the last attempt deferred the request, rather than leaving it behind another. */
    public static final Column IS_DEFERRED = LAYOUT.addFlag("is_deferred");

    public static final Column ARRIVAL_INDEX = LAYOUT.addLong("arrival_index");
    public static final Column ARRIVAL_TIME_NS = LAYOUT.addLong("arrival_time_ns");
    static final BytesColumn FRAME = LAYOUT.addBytes(
            "frame", Frame.HEADER_LENGTH + DeadlineOrderEntryDecoder.BLOCK_LENGTH + OrderInstructions.LENGTH);

    /** Of the longest entry, with its padding. */
    public static final int FRAME_LENGTH = FRAME.getLength() + ExtraFields.MAX_LENGTH;

    final ExtraFieldTable tails = new ExtraFieldTable();

    WaitingRequestTable() {
        super(LAYOUT, 0);
    }

    /** {@code frame} wraps an array of {@link #FRAME_LENGTH} bytes. */
    public void setFrame(int row, DirectBuffer frame) {
        setBytes(row, FRAME, frame, 0);
        tails.putFrameTail(row, frame.byteArray(), FRAME.getLength());
    }

    public void copyFrame(int row, byte[] frame) {
        getBytes(row, FRAME, frame, 0);
        tails.copyFrameTail(row, frame, FRAME.getLength());
    }

    public int getOldest() {
        return getInt(NO_ROW, NEXT);
    }

    /** Returns the earliest journal time of the next pass over the queue. The sentinel's arrival time stores it. */
    public long getNextRetryTimeNs() {
        return get(NO_ROW, ARRIVAL_TIME_NS);
    }

    public void setNextRetryTimeNs(long timeNs) {
        set(NO_ROW, ARRIVAL_TIME_NS, timeNs);
    }

    public int getNext(int row) {
        return getInt(row, NEXT);
    }

    public int appendRow() {
        int row = allocateRow();
        set(getInt(NO_ROW, TAIL), NEXT, row);
        set(NO_ROW, TAIL, row);
        return row;
    }

    public void removeOldest() {
        int oldest = getOldest();
        set(NO_ROW, NEXT, get(oldest, NEXT));
        tails.removeBytes(oldest);
        freeRow(oldest);
        if (size() == 0) {
            set(NO_ROW, TAIL, NO_ROW);
        }
    }
}
