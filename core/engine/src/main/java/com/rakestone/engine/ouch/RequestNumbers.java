package com.rakestone.engine.ouch;

import static com.rakestone.engine.ouch.OuchSessionTable.CONSUMED_NUMBER;
import static com.rakestone.engine.ouch.OuchSessionTable.LAST_ASSIGNED_NUMBER;
import static com.rakestone.engine.ouch.OuchSessionTable.NUMBER_BASE;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.Strides;
import com.rakestone.engine.venue.UnsentRequests;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OuchTerms;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.Reason;

/**
 * Releases requests for sending, and ends those whose numbers the venue has passed. Every primary sends the same message
 * under a UserRefNum, or a void order in its place, and the venue consumes the number once.
 */
final class RequestNumbers {
    private static final long MAX_USER_REF_NUM = 0xFFFF_FFFFL;

    /** New orders stop this far below the highest UserRefNum, so that the open ones can still be canceled. */
    private static final long RESERVED_COUNT = 1 << 27;

    private final EngineServices services;
    private final OuchTables tables;
    private final State state;
    private final RequestTable requests;
    private final OuchSessionTable sessions;
    private final Amendments amendments;
    private final UnsentRequests unsentRequests;

    RequestNumbers(EngineServices services, OuchTables tables, Amendments amendments) {
        this.services = services;
        this.tables = tables;
        this.amendments = amendments;
        state = services.state();
        requests = state.requests;
        sessions = tables.sessions;
        unsentRequests = new UnsentRequests(services);
    }

    /** Releases the waiting requests of an open session. */
    void assignRequests(int sessionId) {
        long lastNumber = state.sessions.get(sessionId, SessionTable.LAST_REQUEST_NUMBER);
        if (lastNumber != sessions.get(sessionId, LAST_ASSIGNED_NUMBER)
                && sessions.isOpen(sessionId)
                && !state.sessions.isSet(sessionId, SessionTable.IS_DETACHING)) {
            assignRequests(sessionId, lastNumber, true);
        }
    }

    /**
     * As {@link #assignRequests(int)}, for the end of an entry. Without a throttle, a single request has just passed
     * admission, and the adapter checks it again before its write, so this does not.
     */
    void assignQueuedRequests(int sessionId) {
        long[] words = sessions.getWords();
        long layer = OuchSessionTable.STRIDE.getOffset(sessionId);
        long[] sessionWords = state.sessions.getWords();
        long session = Strides.SESSIONS.getOffset(sessionId);
        long number = SessionTable.LAST_REQUEST_NUMBER.get(sessionWords, session);
        long userRefNum = number - NUMBER_BASE.get(words, layer);
        if (number != LAST_ASSIGNED_NUMBER.get(words, layer) + 1
                || userRefNum > MAX_USER_REF_NUM - RESERVED_COUNT
                || SessionTable.MAX_REQUESTS_PER_SECOND.isSet(sessionWords, session)
                || SessionTable.IS_DETACHING.isSet(sessionWords, session)
                || !sessions.isOpen(sessionId)) {
            assignRequests(sessionId);
            return;
        }
        LAST_ASSIGNED_NUMBER.setWord(words, layer, number);
        assignRequest(sessionId, userRefNum, requests.locateRow(sessionId, number));
    }

    /** After a cold start, a lost part of the journal may have sent the waiting requests, under the same numbers. */
    void assignPossiblySentRequests(int sessionId) {
        assignRequests(sessionId, getLastPossiblySentNumber(sessionId), false);
    }

    long getLastPossiblySentNumber(int sessionId) {
        return Math.max(
                sessions.get(sessionId, LAST_ASSIGNED_NUMBER),
                state.sessions.get(sessionId, SessionTable.FIRST_UNKNOWN_NUMBER) - 1);
    }

    /** Ends the waiting requests that must not be sent any more, or whose order has ended. It scans them. */
    void dropStaleRequests(int sessionId) {
        long lastSentNumber = getLastPossiblySentNumber(sessionId);
        unsentRequests.dropStaleRequests(sessionId, lastSentNumber, services.context().wallClockNs);
        for (long number = requests.findNextNumber(sessionId, lastSentNumber);
                number != VenueQueue.NO_REQUEST;
                number = requests.findNextNumber(sessionId, number)) {
            int request = requests.findRow(sessionId, number);
            int order = requests.getInt(request, RequestTable.ORDER);
            if (order != NO_ROW && !state.orders.isSet(order, OrderTable.IS_OPEN)) {
                amendments.rejectRequest(request, Reason.TOO_LATE);
            }
        }
    }

    /** Adds to the record of an assigned request its UserRefNum and that of its target. */
    void completeRecord(int sessionId, int request, long[] words, int offset) {
        long userRefNum = RequestRecord.getNumber(words, offset) - sessions.toNumber(sessionId, 0);
        int kind = RequestRecord.getKind(words, offset);
        int order = RequestRecord.getOrderHandle(words, offset);
        long target = 0;
        if (order == NO_ROW) {
            target = requests.get(request, RequestTable.ARGUMENT);
        } else if (kind != RequestTable.NEW) {
            target = amendments.getTarget(userRefNum, request, order);
        }
        RequestRecord.putVenueNumbers(words, offset, userRefNum, target);
        if (kind == RequestTable.REPLACE && OrderTerms.hasInstructions(RequestRecord.getAttributes(words, offset))) {
            state.orders.instructions.copyInstructions(
                    order, words, RequestRecord.getInstructionsOffset(words, offset));
        }
    }

    /** Queues the cancel of a deleted order, or a void order if {@code target} is 0. Returns its number. */
    long queueOwnRequest(int sessionId, long target) {
        requests.enqueueRequest(sessionId, RequestTable.CANCEL, NO_ROW, target);
        return state.sessions.get(sessionId, SessionTable.LAST_REQUEST_NUMBER);
    }

    /** Removes the results of {@link #queueOwnRequest}, which would keep the next day from opening. */
    void removeOwnRequests(int sessionId) {
        for (long number = requests.findNextNumber(sessionId, 0);
                number != VenueQueue.NO_REQUEST;
                number = requests.findNextNumber(sessionId, number)) {
            int request = requests.findRow(sessionId, number);
            if (isOwnRequest(request)) {
                services.lifecycle().retireRequest(request);
            }
        }
    }

    /** Records that the venue has consumed {@code number}. Reports are in sequence, so a lower one without an answer will never get one. */
    void consumeNumber(int sessionId, long number) {
        long consumedNumber = sessions.get(sessionId, CONSUMED_NUMBER);
        sessions.raiseValue(sessionId, CONSUMED_NUMBER, number);
        if (number == consumedNumber + 1) {
            return;
        }
        for (long passed = requests.findNextNumber(sessionId, consumedNumber);
                passed != VenueQueue.NO_REQUEST && passed < number;
                passed = requests.findNextNumber(sessionId, passed)) {
            if (!sessions.isSet(sessionId, OuchSessionTable.HAS_DISCARDED_REPORTS)
                    || isOwnRequest(requests.findRow(sessionId, passed))) {
                endPassedRequest(sessionId, passed);
            }
        }
    }

    /** Ends the new order or replace with {@code number}, if it is unanswered. The venue has consumed that number without it. */
    void endPassedRequest(int sessionId, long number) {
        int request = requests.findRow(sessionId, number);
        int kind = requests.getInt(request, RequestTable.KIND);
        int order = requests.getInt(request, RequestTable.ORDER);
        if (isOwnRequest(request)) {
            services.lifecycle().retireRequest(request);
        } else if (kind == RequestTable.NEW) {
            endUnsentOrder(sessionId, request, order);
        } else if (kind == RequestTable.REPLACE) {
            Reason reason = findUnsentReason(sessionId, request);
            if (number <= sessions.get(sessionId, LAST_ASSIGNED_NUMBER) && tables.orders.containsOrder(order)) {
                amendments.unlinkRequests(sessionId, order);
                amendments.restartCollectedRequests(sessionId, reason);
            } else {
                amendments.rejectRequest(request, reason);
            }
        }
    }

    /** Continues above a number that the venue has consumed, and that this journal may not have assigned. */
    void skipNumbers(int sessionId, long number) {
        if (number > state.sessions.get(sessionId, SessionTable.LAST_REQUEST_NUMBER)) {
            state.sessions.set(sessionId, SessionTable.LAST_REQUEST_NUMBER, number);
        }
    }

    /** Returns how many requests follow the last one that the venue is known to have read. */
    long countQueuedRequests(int sessionId) {
        long readNumber = Math.max(
                sessions.get(sessionId, CONSUMED_NUMBER),
                sessions.get(sessionId, OuchSessionTable.ANSWERED_CANCEL_NUMBER));
        long firstNumber = requests.findNextNumber(sessionId, readNumber);
        return firstNumber == VenueQueue.NO_REQUEST
                ? 0
                : state.sessions.get(sessionId, SessionTable.LAST_REQUEST_NUMBER) - firstNumber + 1;
    }

    private void assignRequests(int sessionId, long requestedNumber, boolean isProvenUnsent) {
        long base = sessions.get(sessionId, NUMBER_BASE);
        if (requestedNumber - base > MAX_USER_REF_NUM - RESERVED_COUNT) {
            services.alarms()
                    .raiseBreak(
                            sessionId,
                            BreakCause.STATUS_MISMATCH,
                            requestedNumber - base,
                            "the venue's session has used up its UserRefNums");
        }
        long lastNumber = Math.min(requestedNumber, base + MAX_USER_REF_NUM);
        long previousNumber = sessions.get(sessionId, LAST_ASSIGNED_NUMBER);
        sessions.raiseValue(sessionId, LAST_ASSIGNED_NUMBER, lastNumber);
        state.sessions.markAdvanced(sessionId);
        for (long number = previousNumber + 1; number <= lastNumber; number++) {
            int request = requests.findRow(sessionId, number);
            if (request == NO_ROW) {
                long nextNumber = requests.findNextNumber(sessionId, number);
                number = nextNumber == VenueQueue.NO_REQUEST ? lastNumber : nextNumber - 1;
            } else if (!isProvenUnsent || !unsentRequests.tryDropRequest(request)) {
                assignRequest(sessionId, number - base, request);
            }
        }
    }

    private void assignRequest(int sessionId, long userRefNum, int request) {
        int order = RequestTable.ORDER.getInt(requests.getWords(), Strides.REQUESTS.getOffset(request));
        if (RequestTable.KIND.get(requests.getWords(), Strides.REQUESTS.getOffset(request)) == RequestTable.NEW) {
            long quantity = OrderTable.QUANTITY.get(state.orders.getWords(), Strides.ORDERS.getOffset(order));
            tables.orders.addOrder(order, sessionId, userRefNum, OuchTerms.toShares(quantity, tables.getScale(order)));
        } else if (order != NO_ROW) {
            amendments.linkRequest(sessionId, userRefNum, request, order);
        }
    }

    private void endUnsentOrder(int sessionId, int request, int order) {
        Reason reason = findUnsentReason(sessionId, request);
        boolean isAssigned = tables.orders.containsOrder(order);
        if (isAssigned) {
            amendments.removeOrder(sessionId, order);
        }
        if (state.orders.isSet(order, OrderTable.IS_OPEN)) {
            services.lifecycle().endUnsentOrder(order, reason);
        }
        services.lifecycle().retireRequest(request);
        if (isAssigned) {
            amendments.rejectCollectedRequests(sessionId);
        }
    }

    /** The cause of an omission can end before the proof, as a halt does at its resume. */
    private Reason findUnsentReason(int sessionId, int request) {
        Reason reason = unsentRequests.findEndReason(request, services.context().wallClockNs);
        if (reason != Reason.NONE) {
            return reason;
        }
        return state.sessions.isSet(sessionId, SessionTable.HAS_BREAK) ? Reason.VENUE_BREAK : Reason.UNSENT;
    }

    private boolean isOwnRequest(int request) {
        return requests.getInt(request, RequestTable.KIND) == RequestTable.CANCEL
                && !requests.isSet(request, RequestTable.ORDER);
    }
}
