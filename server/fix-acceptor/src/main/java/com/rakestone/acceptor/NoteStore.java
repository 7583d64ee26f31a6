package com.rakestone.acceptor;

import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.VenueDetails;

/** The day's notes, as their events have them. */
final class NoteStore {
    private static final int TEXTS_OFFSET = 2 * Long.BYTES;

    private final Arena arena;
    private final byte[] bytes = new byte[TEXTS_OFFSET + VenueDetails.MAX_LENGTH];
    private final VenueDetails texts = new VenueDetails(bytes).setOffset(TEXTS_OFFSET);

    NoteStore(Arena arena) {
        this.arena = arena;
    }

    /** Returns the note's address. */
    int storeNote(long quantity, long price, VenueDetails source) {
        source.copyTo(bytes, TEXTS_OFFSET);
        return storeTexts(quantity, price);
    }

    int storeNote(Note note) {
        note.encodeTexts(texts);
        return storeTexts(note.quantity, note.price);
    }

    /** Overwrites and returns {@code target}. */
    Note loadNote(int address, Note target) {
        arena.loadBytes(address, bytes);
        return target.decode(LittleEndian.getLong(bytes, 0), LittleEndian.getLong(bytes, Long.BYTES), texts);
    }

    private int storeTexts(long quantity, long price) {
        LittleEndian.putLong(bytes, 0, quantity);
        LittleEndian.putLong(bytes, Long.BYTES, price);
        return arena.storeBytes(bytes, TEXTS_OFFSET + texts.getEncodedLength());
    }
}
