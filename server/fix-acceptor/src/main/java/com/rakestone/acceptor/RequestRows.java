package com.rakestone.acceptor;

/** One row for each ClOrdID of the day, indexed by its text and by its native ID. A row is an {@link Arena} address. */
final class RequestRows {
    // The values of STATE.
    static final int UNANSWERED = 0;
    static final int ACKED = 1;

    /** The venue has accepted the order, or the cancel or replace has its final answer. */
    static final int CONFIRMED = 2;

    // The int fields of every row.
    static final int NOTE = 0;
    static final int KIND = 4;
    static final int STATE = 8;

    /** The new order's row, or NONE if a cancel or replace names no order. */
    static final int ORDER = 12;

    /** The message that has rejected the request. */
    static final int REJECTION = 16;

    static final int NEXT_SUBMITTED = 20;

    /** Links an order's acked cancels and replaces, from the order's own row. */
    static final int NEXT_PENDING = 24;

    private static final int NEXT_BY_TEXT = 28;
    private static final int NEXT_BY_ID = 32;
    private static final int HASH = 36;

    // The long fields of every row.
    static final int ID = 40;
    static final int QUANTITY = 48;

    // The long fields of an order.
    static final int PRICE = 56;

    /** It includes busted fills, which do not reopen the order. */
    static final int FILLED_QUANTITY = 64;

    static final int NET_QUANTITY = 72;

    /** The bits of a double: the sum of quantity times price over NET_QUANTITY. */
    static final int NET_VALUE = 80;

    // The int fields of an order.

    /** The note of the new order or of its last confirmed replace. */
    static final int CURRENT_NOTE = 88;

    /** The OrdStatus with which it was canceled or rejected, DONE_FOR_DAY if a restore has lost it, or 0. */
    static final int END_STATUS = 92;

    private static final int ORDER_LENGTH = 96;

    private final Arena arena;
    private final NoteStore notes;
    private final IdHasher hasher;
    private final HashIndex rowsByText;
    private final HashIndex rowsById;
    private final Note candidate = new Note();
    private boolean isEmpty = true;

    RequestRows(Arena arena, NoteStore notes, IdHasher hasher) {
        this.arena = arena;
        this.notes = notes;
        this.hasher = hasher;
        rowsByText = new HashIndex(arena, NEXT_BY_TEXT, row -> getInt(row, HASH));
        rowsById = new HashIndex(arena, NEXT_BY_ID, row -> computeIdHash(getLong(row, ID)));
    }

    boolean isEmpty() {
        return isEmpty;
    }

    /** No row may have the note's ClOrdID. That of a lost order is empty, and is not indexed. */
    int addRow(long requestId, Note note, int noteAddress) {
        boolean isOrder = note.kind == Fix.NEW_ORDER;
        int row = arena.allocate(isOrder ? ORDER_LENGTH : PRICE);
        putInt(row, NOTE, noteAddress);
        putInt(row, KIND, note.kind);
        putInt(row, ORDER, isOrder ? row : findOrder(note.orderId));
        putInt(row, HASH, hasher.computeHash(note.clientId));
        putLong(row, ID, requestId);
        putLong(row, QUANTITY, note.quantity);
        if (isOrder) {
            putLong(row, PRICE, note.price);
            putInt(row, CURRENT_NOTE, noteAddress);
        }
        if (note.clientId.length() > 0) {
            rowsByText.addEntry(row);
        }
        rowsById.addEntry(row);
        isEmpty = false;
        return row;
    }

    int findByText(StringBuilder clientId) {
        int hash = hasher.computeHash(clientId);
        int row = rowsByText.getFirstEntry(hash);
        while (row != Arena.NONE
                && (getInt(row, HASH) != hash
                        || notes.loadNote(getInt(row, NOTE), candidate).clientId.compareTo(clientId) != 0)) {
            row = getInt(row, NEXT_BY_TEXT);
        }
        return row;
    }

    int findById(long requestId) {
        int row = rowsById.getFirstEntry(computeIdHash(requestId));
        while (row != Arena.NONE && getLong(row, ID) != requestId) {
            row = getInt(row, NEXT_BY_ID);
        }
        return row;
    }

    /** Returns the order of the request with {@code requestId}. */
    int findOrder(long requestId) {
        int row = findById(requestId);
        return row == Arena.NONE ? Arena.NONE : getInt(row, ORDER);
    }

    int getInt(int row, int field) {
        return arena.getInt(row, field);
    }

    void putInt(int row, int field, int value) {
        arena.putInt(row, field, value);
    }

    long getLong(int row, int field) {
        return arena.getLong(row, field);
    }

    void putLong(int row, int field, long value) {
        arena.putLong(row, field, value);
    }

    /** Each request and its note take two consecutive IDs. */
    private static int computeIdHash(long requestId) {
        return (int) (requestId >> 1);
    }
}
