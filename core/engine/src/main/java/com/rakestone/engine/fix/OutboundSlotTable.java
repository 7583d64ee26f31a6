package com.rakestone.engine.fix;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.OutboundMessage;

/** The unconfirmed slots of the sequenced sessions, keyed by (session ID, slot). A slot without a row is a gap fill. */
final class OutboundSlotTable extends KeyedTable {
    /** Bounds a resend, and the orders that only the venue can end. */
    static final int MAX_UNCONFIRMED_COUNT = 8192;

    private static final OutboundMessage.Type[] TYPES = OutboundMessage.Type.values();
    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column TYPE = LAYOUT.addBits("type", Byte.SIZE);

    /** A further slot of a cancel, which must not repeat the cancel's ID. */
    static final Column IS_RETRY = LAYOUT.addFlag("is_retry");
    /** The row in {@link DetachedOrderTable} that the slot cancels. It is valid while that row names this slot. */
    static final Column DETACHED_ORDER = LAYOUT.addRowNumber("detached_order");

    /** The slot is a status request, and DETACHED_ORDER is a row in {@link OrderTable} instead. */
    static final Column NAMES_OPEN_ORDER = LAYOUT.addFlag("names_open_order");

    /** See {@link OutboundMessage.Type}. */
    static final Column ARGUMENT = LAYOUT.addLong("argument");
    /** 0 for a session message, and for the cancel of a detached order. */
    static final Column REQUEST_NUMBER = LAYOUT.addLong("request_number");

    static final Column WALL_CLOCK_NS = LAYOUT.addLong("wall_clock_ns");

    OutboundSlotTable() {
        super(LAYOUT, 0);
    }

    @SuppressWarnings("EnumOrdinal") // The enum states that its order is stored.
    int addSlot(int sessionId, long slot, OutboundMessage.Type type, long argument, long wallClockNs) {
        int row = insertRow(sessionId, slot);
        set(row, TYPE, type.ordinal());
        set(row, ARGUMENT, argument);
        set(row, WALL_CLOCK_NS, wallClockNs);
        return row;
    }

    /** Does nothing if the slot has no row. */
    void removeSlot(int sessionId, long slot) {
        int row = findRow(sessionId, slot);
        if (row != NO_ROW) {
            deleteRow(row);
        }
    }

    @Override
    protected long clearCommonColumns(long[] words, long offset) {
        return TYPE.set(words, offset, 0)
                + ARGUMENT.set(words, offset, 0)
                + REQUEST_NUMBER.set(words, offset, 0)
                + WALL_CLOCK_NS.set(words, offset, 0);
    }

    OutboundMessage.Type getType(int row) {
        return TYPES[getInt(row, TYPE)];
    }
}
