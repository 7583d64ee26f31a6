package com.rakestone.acceptor;

import com.rakestone.protocol.VenueDetails;
import java.util.Arrays;

/** The first uses of ClOrdIDs whose notes may not have returned as events, so that a request can follow its order at once. */
final class UncommittedRequests {
    /** More than the notes that may be pending, so that only a committed one is overwritten. */
    static final int CAPACITY = 2048;

    static final int NO_SLOT = -1;

    private final IdHasher hasher;

    /** A position counts the requests from 1, and its low bits are its slot. */
    private final long[] newestPositions = new long[CAPACITY];

    private final long[] previousPositions = new long[CAPACITY];
    private final int[] hashes = new int[CAPACITY];
    private final long[] orderIds = new long[CAPACITY];
    private final long[] requestIds = new long[CAPACITY];
    private final byte[] textBytes = new byte[CAPACITY * VenueDetails.MAX_LENGTH];
    private final VenueDetails texts = new VenueDetails(textBytes);
    private final Note candidate = new Note();
    private long lastPosition;

    UncommittedRequests(IdHasher hasher) {
        this.hasher = hasher;
    }

    /** Another connection may find that some were never committed. */
    void clear() {
        Arrays.fill(newestPositions, 0);
        Arrays.fill(requestIds, 0);
    }

    void addRequest(long requestId, Note note, VenueDetails encodedTexts) {
        int slot = getSlot(++lastPosition);
        hashes[slot] = hasher.computeHash(note.clientId);
        requestIds[slot] = requestId;
        orderIds[slot] = note.kind == Fix.NEW_ORDER ? requestId : note.orderId;
        encodedTexts.copyTo(textBytes, slot * VenueDetails.MAX_LENGTH);
        previousPositions[slot] = newestPositions[getSlot(hashes[slot])];
        newestPositions[getSlot(hashes[slot])] = lastPosition;
    }

    int findByText(StringBuilder clientId) {
        int hash = hasher.computeHash(clientId);
        for (long position = newestPositions[getSlot(hash)];
                position > Math.max(0, lastPosition - CAPACITY);
                position = previousPositions[getSlot(position)]) {
            int slot = getSlot(position);
            if (hashes[slot] == hash && loadTexts(slot, candidate).clientId.compareTo(clientId) == 0) {
                return slot;
            }
        }
        return NO_SLOT;
    }

    /** Returns the native ID of the request's order, or 0. */
    long getOrderId(int slot) {
        return orderIds[slot];
    }

    /** The request must be uncommitted. The result lacks its quantity and price. */
    Note loadRequest(long requestId, Note target) {
        long position = lastPosition;
        while (position > lastPosition - CAPACITY && requestIds[getSlot(position)] != requestId) {
            position--;
        }
        return loadTexts(getSlot(position), target);
    }

    private Note loadTexts(int slot, Note target) {
        return target.decode(0, 0, texts.setOffset(slot * VenueDetails.MAX_LENGTH));
    }

    private static int getSlot(long position) {
        return (int) position & (CAPACITY - 1);
    }
}
