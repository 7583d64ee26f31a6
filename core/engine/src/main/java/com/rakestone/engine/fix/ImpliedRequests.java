package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SequencedSessionTable.CONFIRMED_SLOT;
import static com.rakestone.engine.fix.SequencedSessionTable.FIRST_IMPLIED_NUMBER;
import static com.rakestone.engine.fix.SequencedSessionTable.IMPLIED_SLOT_OFFSET;
import static com.rakestone.engine.fix.SequencedSessionTable.IMPLIED_TIME_NS;
import static com.rakestone.engine.fix.SequencedSessionTable.LAST_ASSIGNED_NUMBER;
import static com.rakestone.engine.state.RequestTable.LAYER_DATA;
import static com.rakestone.engine.state.Strides.REQUESTS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.protocol.OutboundMessage;

/**
 * The sent requests that have no row in {@link SentRequestTable} or {@link OutboundSlotTable}, because both rows follow
 * from the request's own. Its slot is its number plus an offset of its session, and it names its order's current ID.
 * Whatever searches for one of those rows first <i>stores</i> the request, which adds them. Most requests are answered
 * before that happens. See journal/implied-requests.md.
 */
final class ImpliedRequests {
    /** In {@link RequestTable#LAYER_DATA}. The other bits are then the time of the slot, from IMPLIED_TIME_NS on. */
    private static final long IMPLIED_FLAG = Long.highestOneBit(LAYER_DATA.mask());

    /** A longer search stores the whole range, so that no request is scanned again and again. */
    private static final int MAX_SCANNED_COUNT = 2048;

    private final OrderTable orders;
    private final RequestTable requests;
    private final SequencedSessionTable layers;
    private final OutboundSlotTable slots;
    private final SentRequestTable sentRequests;

    ImpliedRequests(FixTables fix, SentRequestTable sentRequests) {
        this.sentRequests = sentRequests;
        orders = fix.state.orders;
        requests = fix.state.requests;
        layers = fix.sequencedSessions;
        slots = fix.outboundSlots;
    }

    static boolean isImplied(long layerData) {
        return layerData >= IMPLIED_FLAG;
    }

    /** Returns false if another replace of the order is pending, whose answer could change the order's current ID. */
    boolean canImplyRequest(int kind, int order) {
        return kind == RequestTable.NEW
                || orders.getPendingReplaceCount(order) == (kind == RequestTable.REPLACE ? 1 : 0);
    }

    void addRequest(int sessionId, long number, int request, long slot, long wallClockNs) {
        long[] words = layers.getWords();
        long layer = layers.getOffset(sessionId);
        if (slot - number != IMPLIED_SLOT_OFFSET.get(words, layer)
                || ((wallClockNs - IMPLIED_TIME_NS.get(words, layer)) & -IMPLIED_FLAG) != 0
                || number < FIRST_IMPLIED_NUMBER.get(words, layer)) {
            startRange(sessionId, number, slot, wallClockNs);
        }
        requests.setLayerData(request, IMPLIED_FLAG | (wallClockNs - IMPLIED_TIME_NS.get(words, layer)));
    }

    /** Returns the request that implies {@code slot}, unless that is confirmed; or {@code NO_ROW}. */
    int findBySlot(int sessionId, long slot) {
        long[] words = layers.getWords();
        long layer = layers.getOffset(sessionId);
        int request = requests.locateRow(sessionId, slot - IMPLIED_SLOT_OFFSET.get(words, layer));
        return isImplied(LAYER_DATA.get(requests.getWords(), REQUESTS.getOffset(request)))
                        && slot > CONFIRMED_SLOT.get(words, layer)
                ? request
                : NO_ROW;
    }

    long getWallClockNs(int sessionId, int request) {
        return getWallClockNs(layers.getWords(), layers.getOffset(sessionId), requests.get(request, LAYER_DATA));
    }

    static long getWallClockNs(long[] layerWords, long layer, long layerData) {
        return IMPLIED_TIME_NS.get(layerWords, layer) + layerData - IMPLIED_FLAG;
    }

    /** Returns the request's row in {@link SentRequestTable}, or {@code NO_ROW} if it has not been sent. */
    int storeRequest(int request) {
        long layerData = requests.get(request, LAYER_DATA);
        if (!isImplied(layerData)) {
            return (int) layerData;
        }
        int order = requests.getInt(request, RequestTable.ORDER);
        int sessionId = requests.getSessionId(request);
        long number = requests.getNumber(request);
        long slot = number + layers.get(sessionId, IMPLIED_SLOT_OFFSET);
        if (slot > layers.get(sessionId, CONFIRMED_SLOT)) {
            slots.addSlot(
                    sessionId,
                    slot,
                    OutboundMessage.Type.ofRequestKind(requests.getInt(request, RequestTable.KIND)),
                    orders.getCurrentId(order),
                    number,
                    getWallClockNs(sessionId, request));
        }
        return sentRequests.addRequest(request, slot, orders.getCurrentId(order));
    }

    void storeOrderRequests(int order) {
        int remainingCount = orders.getInt(order, OrderTable.UNANSWERED_COUNT);
        if (remainingCount == 0) {
            return;
        }
        int sessionId = orders.getInt(order, OrderTable.SESSION_ID);
        long number = findFirstNumber(sessionId);
        long lastNumber = layers.get(sessionId, LAST_ASSIGNED_NUMBER);
        if (number == VenueQueue.NO_REQUEST) {
            return;
        }
        long lastScannedNumber = Math.min(lastNumber, number + MAX_SCANNED_COUNT - 1);
        for (; remainingCount > 0; remainingCount--) {
            int request = requests.findOrderRequest(sessionId, order, number, lastScannedNumber);
            if (request == NO_ROW) {
                if (lastScannedNumber < lastNumber) {
                    storeSessionRequests(sessionId);
                }
                return;
            }
            storeRequest(request);
            number = requests.getNumber(request) + 1;
        }
    }

    void storeSessionRequests(int sessionId) {
        long lastNumber = layers.get(sessionId, LAST_ASSIGNED_NUMBER);
        for (long number = findFirstNumber(sessionId);
                number != VenueQueue.NO_REQUEST && number <= lastNumber;
                number = requests.findNextNumber(sessionId, number)) {
            storeRequest(requests.locateRow(sessionId, number));
        }
        layers.set(sessionId, FIRST_IMPLIED_NUMBER, lastNumber + 1);
    }

    private long findFirstNumber(int sessionId) {
        return requests.findNextNumber(sessionId, layers.get(sessionId, FIRST_IMPLIED_NUMBER) - 1);
    }

    /** A session message, a dropped request or half a second ends the previous range. */
    private void startRange(int sessionId, long number, long slot, long wallClockNs) {
        storeSessionRequests(sessionId);
        layers.set(sessionId, FIRST_IMPLIED_NUMBER, number);
        layers.set(sessionId, IMPLIED_SLOT_OFFSET, slot - number);
        layers.set(sessionId, IMPLIED_TIME_NS, wallClockNs);
    }
}
