package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SequencedSessionTable.LAST_STORED_SLOT;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.PagedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.OutboundMessage;

/** The unconfirmed slots of the sequenced sessions, by session ID and slot. A slot without a row is a gap fill. */
final class OutboundSlotTable extends PagedTable {
    /** Bounds a resend, and the orders that only the venue can end. */
    static final int MAX_UNCONFIRMED_COUNT = 8192;

    private static final OutboundMessage.Type[] TYPES = OutboundMessage.Type.values();
    private static final RowLayout LAYOUT = new RowLayout();
    private static final Column IS_USED = LAYOUT.addFlag("is_used");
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

    private final SequencedSessionTable layers;

    OutboundSlotTable(SequencedSessionTable layers) {
        super(LAYOUT, 0);
        this.layers = layers;
    }

    /** Returns {@code NO_ROW} for a slot without a row. */
    int findRow(int sessionId, long slot) {
        int row = locateRow(sessionId, slot);
        return isSet(row, IS_USED) ? row : NO_ROW;
    }

    @SuppressWarnings("EnumOrdinal") // The enum states that its order is stored.
    int addSlot(
            int sessionId, long slot, OutboundMessage.Type type, long argument, long requestNumber, long wallClockNs) {
        layers.set(sessionId, LAST_STORED_SLOT, Math.max(slot, layers.get(sessionId, LAST_STORED_SLOT)));
        int row = claimRow(sessionId, slot);
        long offset = beginWrite(row);
        long[] words = getWords();
        endWrite(
                row,
                IS_USED.set(words, offset, 1)
                        + TYPE.set(words, offset, type.ordinal())
                        + ARGUMENT.set(words, offset, argument)
                        + REQUEST_NUMBER.set(words, offset, requestNumber)
                        + WALL_CLOCK_NS.set(words, offset, wallClockNs));
        return row;
    }

    /** Does nothing if the slot has no row. */
    void removeSlot(int sessionId, long slot) {
        int row = findRow(sessionId, slot);
        if (row == NO_ROW) {
            return;
        }
        long offset = beginWrite(row);
        long[] words = getWords();
        endWrite(
                row,
                IS_USED.set(words, offset, 0)
                        + TYPE.set(words, offset, 0)
                        + IS_RETRY.set(words, offset, 0)
                        + DETACHED_ORDER.set(words, offset, 0)
                        + NAMES_OPEN_ORDER.set(words, offset, 0)
                        + ARGUMENT.set(words, offset, 0)
                        + REQUEST_NUMBER.set(words, offset, 0)
                        + WALL_CLOCK_NS.set(words, offset, 0));
        if (isPageEmpty(row)) {
            deletePage(sessionId, slot, row >>> PAGE_SHIFT);
        }
    }

    OutboundMessage.Type getType(int row) {
        return TYPES[getInt(row, TYPE)];
    }

    /** Slots are confirmed in order, so the search starts after the removed one. */
    private boolean isPageEmpty(int removedRow) {
        for (int distance = 1; distance <= ROW_MASK; distance++) {
            if (isSet(toRow(removedRow >>> PAGE_SHIFT, removedRow + distance), IS_USED)) {
                return false;
            }
        }
        return true;
    }
}
