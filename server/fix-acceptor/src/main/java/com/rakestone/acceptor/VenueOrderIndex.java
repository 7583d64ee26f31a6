package com.rakestone.acceptor;

import com.rakestone.protocol.VenueDetails;

/** Finds an order by its venue's OrderID. After a restore, nothing else links a FIX venue's fill of a lost replace to its order. */
final class VenueOrderIndex {
    // The int fields of an entry.
    private static final int NEXT = 0;
    private static final int VENUE_ID = 4;
    private static final int ORDER = 8;

    /** The message that has the OrderID. */
    private static final int MESSAGE = 12;

    private static final int HASH = 16;
    private static final int ENTRY_LENGTH = 20;

    private final Arena arena;
    private final IdHasher hasher;
    private final MessageStore messages;
    private final HashIndex entries;
    private final Message message = new Message();
    private final StringBuilder venueOrderId = new StringBuilder();
    private final StringBuilder candidateId = new StringBuilder();
    private final StringBuilder unusedText = new StringBuilder();

    VenueOrderIndex(Arena arena, IdHasher hasher, MessageStore messages) {
        this.arena = arena;
        this.hasher = hasher;
        this.messages = messages;
        entries = new HashIndex(arena, NEXT, entry -> arena.getInt(entry, HASH));
    }

    /** {@code details} are those of the message at {@code messageAddress}. */
    void addOrder(int order, int venueId, VenueDetails details, int messageAddress) {
        int hash = computeHash(details);
        if (venueId != 0 && venueOrderId.length() > 0) {
            int entry = arena.allocate(ENTRY_LENGTH);
            arena.putInt(entry, HASH, hash);
            arena.putInt(entry, VENUE_ID, venueId);
            arena.putInt(entry, ORDER, order);
            arena.putInt(entry, MESSAGE, messageAddress);
            entries.addEntry(entry);
        }
    }

    /** Returns the row of the newest such order, or {@link Arena#NONE}. */
    int findOrder(int venueId, VenueDetails details) {
        for (int entry = entries.getFirstEntry(computeHash(details));
                entry != Arena.NONE;
                entry = entries.getNextEntry(entry)) {
            messages.loadMessage(arena.getInt(entry, MESSAGE), message)
                    .details
                    .copyStrings(candidateId, unusedText, unusedText);
            if (arena.getInt(entry, VENUE_ID) == venueId && candidateId.compareTo(venueOrderId) == 0) {
                return arena.getInt(entry, ORDER);
            }
        }
        return Arena.NONE;
    }

    private int computeHash(VenueDetails details) {
        details.copyStrings(venueOrderId, unusedText, unusedText);
        return hasher.computeHash(venueOrderId);
    }
}
