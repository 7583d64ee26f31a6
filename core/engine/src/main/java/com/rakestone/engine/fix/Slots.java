package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.OutboundSlotTable.MAX_UNCONFIRMED_COUNT;
import static com.rakestone.engine.fix.SequencedSessionTable.CONFIRMED_SLOT;
import static com.rakestone.engine.fix.SequencedSessionTable.LAST_ASSIGNED_NUMBER;
import static com.rakestone.engine.fix.SequencedSessionTable.LAST_REQUEST_DAY;
import static com.rakestone.engine.fix.SequencedSessionTable.NEXT_SLOT;
import static com.rakestone.engine.fix.SequencedSessionTable.STALE_DEADLINE_NS;
import static com.rakestone.engine.fix.SequencedSessionTable.STALE_END_SLOT;
import static com.rakestone.engine.fix.SequencedSessionTable.STALE_FIRST_SLOT;
import static com.rakestone.engine.state.Strides.ORDERS;
import static com.rakestone.engine.state.Strides.REQUESTS;
import static com.rakestone.engine.state.Strides.SESSIONS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.UnsentRequests;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Assigns, confirms and restarts the outbound numbers of the sequenced sessions. An order or replace gets one slot, ever. */
final class Slots {
    /** Leaves room for the session messages that an idle session has not confirmed yet. A low throttle gets less, so that the window and a TestRequest fit in three quarters of it. */
    private static final int MIN_THROTTLED_WINDOW = 32;

    /** Behind a throttle, a quarter of a second's requests have slots. */
    private static final int THROTTLED_WINDOWS_PER_SECOND = 4;

    /** QuickFIX engines reject a message whose SendingTime is over 2 minutes old. */
    static final long MAX_MESSAGE_AGE_NS = TimeUnit.MINUTES.toNanos(3);

    /** Only this many of the latest slots keep a session message, which bounds the rows while a venue confirms nothing. */
    private static final int SESSION_MESSAGE_WINDOW = 2 * MAX_UNCONFIRMED_COUNT;

    private final FixServices fix;
    private final State state;
    private final EntryContext context;
    private final SequencedSessionTable layers;
    private final OutboundSlotTable rows;
    private final SentRequestTable sentRequests;
    private final ImpliedRequests implied;
    private final UnsentRequests unsentRequests;
    private final OrderStatusRequests statusRequests;
    final MassCancelSlots massCancels;

    Slots(FixServices fix) {
        this.fix = fix;
        state = fix.state;
        context = fix.services.context();
        layers = fix.sequencedSessions;
        rows = fix.outboundSlots;
        sentRequests = fix.sentRequests;
        implied = sentRequests.implied;
        unsentRequests = new UnsentRequests(fix.services);
        statusRequests = new OrderStatusRequests(fix, this);
        massCancels = new MassCancelSlots(fix, this);
    }

    /** Returns the row of a slot that may be a request's, or {@code NO_ROW} for a gap fill. */
    int findRow(int sessionId, long slot) {
        implied.storeRequest(implied.findBySlot(sessionId, slot));
        return rows.findRow(sessionId, slot);
    }

    /** Returns the slot's row. */
    int assignSlot(int sessionId, OutboundMessage.Type type, long argument) {
        return assignSlot(sessionId, type, argument, 0);
    }

    private int assignSlot(int sessionId, OutboundMessage.Type type, long argument, long requestNumber) {
        layers.set(sessionId, SequencedSessionTable.LAST_SLOT_TIME_NS, context.journalTimeNs);
        long slot = layers.add(sessionId, NEXT_SLOT, 1) - 1;
        if (slot - SESSION_MESSAGE_WINDOW > layers.get(sessionId, CONFIRMED_SLOT)) {
            removeSessionMessage(sessionId, slot - SESSION_MESSAGE_WINDOW);
        }
        int row = rows.addSlot(sessionId, slot, type, argument, requestNumber, context.wallClockNs);
        if (type != OutboundMessage.Type.LOGOUT) {
            skipStaleSlots(sessionId);
        }
        return row;
    }

    /** One gap fill starts just below those slots, so that the venue never expects one of their numbers. */
    void skipStaleSlots(int sessionId) {
        long nextSlot = layers.get(sessionId, NEXT_SLOT);
        long endSlot = layers.get(sessionId, STALE_END_SLOT);
        if (nextSlot < endSlot
                && nextSlot >= layers.get(sessionId, STALE_FIRST_SLOT) - 1
                && context.journalTimeNs < layers.get(sessionId, STALE_DEADLINE_NS)
                && layers.isLoggedOn(sessionId)) {
            rows.addSlot(sessionId, nextSlot, OutboundMessage.Type.GAP_FILL, endSlot, 0, context.wallClockNs);
            layers.set(sessionId, NEXT_SLOT, endSlot);
            sendTestRequest(sessionId);
        }
    }

    /** The venue may lack the slots from {@code firstSlot} to before {@code endSlot}, which earlier connections have written. */
    void recordStaleSlots(int sessionId, long firstSlot, long endSlot) {
        if (!hasOrder(sessionId, firstSlot, endSlot)) {
            return;
        }
        boolean hasRange = context.journalTimeNs < layers.get(sessionId, STALE_DEADLINE_NS);
        layers.set(
                sessionId,
                STALE_FIRST_SLOT,
                hasRange ? Math.min(firstSlot, layers.get(sessionId, STALE_FIRST_SLOT)) : firstSlot);
        layers.set(
                sessionId,
                STALE_END_SLOT,
                hasRange ? Math.max(endSlot, layers.get(sessionId, STALE_END_SLOT)) : endSlot);
        layers.set(sessionId, STALE_DEADLINE_NS, context.journalTimeNs + MAX_MESSAGE_AGE_NS);
    }

    /** Returns whether a slot from {@code firstSlot} to before {@code endSlot} has a new order, a replace or a mass cancel. */
    boolean hasOrder(int sessionId, long firstSlot, long endSlot) {
        return LongStream.range(firstSlot, Math.min(endSlot, firstSlot + MAX_UNCONFIRMED_COUNT))
                .mapToObj(slot -> rows.getType(findRow(sessionId, slot)))
                .anyMatch(type -> type == OutboundMessage.Type.NEW_ORDER
                        || type == OutboundMessage.Type.REPLACE
                        || type == OutboundMessage.Type.MASS_CANCEL);
    }

    /** The slot becomes a gap fill, as every session message does in a resend. */
    private void removeSessionMessage(int sessionId, long slot) {
        int row = rows.findRow(sessionId, slot);
        if (!rows.isSet(row, OutboundSlotTable.REQUEST_NUMBER)
                && rows.getType(row) != OutboundMessage.Type.CANCEL
                && rows.getType(row) != OutboundMessage.Type.GAP_FILL) {
            rows.removeSlot(sessionId, slot);
        }
    }

    /** The TestReqID is the slot itself, so the Heartbeat tells how far the venue has read. */
    void sendTestRequest(int sessionId) {
        assignSlot(sessionId, OutboundMessage.Type.TEST_REQUEST, layers.get(sessionId, NEXT_SLOT));
    }

    /** Gives slots to the waiting requests, in order, while the session is open and the window has room. */
    void assignRequestSlots(int sessionId) {
        long[] words = layers.getWords();
        long layer = layers.getOffset(sessionId);
        if (LAST_ASSIGNED_NUMBER.get(words, layer)
                        != SessionTable.LAST_REQUEST_NUMBER.get(
                                state.sessions.getWords(), SESSIONS.getOffset(sessionId))
                && (SequencedSessionTable.hasPhase(words, layer, Phase.OPEN) || isRecoveryPaused(sessionId))) {
            assignRequestSlotsUpTo(sessionId, Long.MAX_VALUE);
        }
    }

    /** The session must be logged on. */
    void assignRequestSlotsUpTo(int sessionId, long lastNumber) {
        long[] words = layers.getWords();
        long layer = layers.getOffset(sessionId);
        boolean isFirstOfDay = LAST_REQUEST_DAY.get(words, layer) != state.group.getTradingDay();
        if ((isFirstOfDay && isDailyResetDue(sessionId))
                || SessionTable.IS_DETACHED.isSet(state.sessions.getWords(), SESSIONS.getOffset(sessionId))) {
            return;
        }
        long endSlot = CONFIRMED_SLOT.get(words, layer) + computeWindow(sessionId);
        RequestTable requests = state.requests;
        long endNumber = Math.min(
                lastNumber,
                SessionTable.LAST_REQUEST_NUMBER.get(state.sessions.getWords(), SESSIONS.getOffset(sessionId)));
        int dropCount = 0;
        for (long number = LAST_ASSIGNED_NUMBER.get(words, layer) + 1;
                number <= endNumber && NEXT_SLOT.get(words, layer) <= endSlot;
                number++) {
            int request = requests.findRow(sessionId, number);
            if (request == NO_ROW) {
                number = requests.findNextNumber(sessionId, number);
                if (number == VenueQueue.NO_REQUEST || number > endNumber) {
                    return;
                }
                request = requests.locateRow(sessionId, number);
            }
            int kind = RequestTable.KIND.getInt(requests.getWords(), REQUESTS.getOffset(request));
            int order = RequestTable.ORDER.getInt(requests.getWords(), REQUESTS.getOffset(request));
            if (SequencedSessionTable.DELAYS_AMENDMENTS.isSet(words, layer) && kind != RequestTable.NEW) {
                if (massCancels.tryDropCancel(sessionId, request)) {
                    layers.set(sessionId, LAST_ASSIGNED_NUMBER, number);
                    // A dropped cancel gets no answer, which would otherwise release the backlog's next request.
                    if (++dropCount < MAX_UNCONFIRMED_COUNT) {
                        fix.services.scheduler().releaseRequests(sessionId);
                        endNumber =
                                Math.min(lastNumber, state.sessions.get(sessionId, SessionTable.LAST_REQUEST_NUMBER));
                    }
                    continue;
                }
                if (massCancels.pollMassCancel(sessionId, request) || fix.venueOrderIds.isAwaited(sessionId, order)) {
                    return;
                }
            }
            if (kind == RequestTable.REPLACE && statusRequests.pollPendingStatus(sessionId, number, order)) {
                return;
            }
            LAST_ASSIGNED_NUMBER.set(words, layer, number);
            state.sessions.markAdvanced(sessionId);
            if (kind != RequestTable.END_OF_DAY
                    && !(isSlotHistoryComplete(sessionId) && unsentRequests.tryDropRequest(request))) {
                assignRequestSlot(sessionId, number, request, kind, order);
            }
        }
    }

    /** Such a recovery ends only after the searches of its executions, for which no cancel can wait. */
    private boolean isRecoveryPaused(int sessionId) {
        return layers.isSet(sessionId, SequencedSessionTable.HAS_SEARCH_BACKLOG)
                && layers.getPhase(sessionId) == Phase.RECOVERING
                && isSlotHistoryComplete(sessionId);
    }

    /** Gives a sent cancel a further slot, which names the order's latest ID. */
    void repeatCancel(int sessionId, int sentRequest) {
        int order = sentRequests.getOrder(sentRequest);
        long previousId = mayLackReports(sessionId) && sentRequests.isSet(sentRequest, SentRequestTable.LAST_SLOT)
                ? sentRequests.findNextPossibleId(order, sentRequests.get(sentRequest, SentRequestTable.PREVIOUS_ID))
                : sentRequests.findLatestId(order);
        sentRequests.set(sentRequest, SentRequestTable.PREVIOUS_ID, previousId);
        sentRequests.setFlag(
                sentRequest, SentRequestTable.FOLLOWS_REPLACE, previousId != state.orders.getCurrentId(order));
        sentRequests.set(sentRequest, SentRequestTable.LAST_SLOT, layers.get(sessionId, NEXT_SLOT));
        long slot = layers.get(sessionId, NEXT_SLOT);
        layers.set(sessionId, SequencedSessionTable.LAST_REQUEST_SLOT, slot);
        fix.orderIdentities.recordRequest(sessionId, slot, 0, order, true);
        int row = assignSlot(sessionId, OutboundMessage.Type.CANCEL, previousId, sentRequests.getNumber(sentRequest));
        rows.setFlag(row, OutboundSlotTable.IS_RETRY, true);
    }

    /** Ends the requests that have no slot and must not be sent any more. */
    void dropStaleRequests(int sessionId) {
        unsentRequests.dropStaleRequests(sessionId, getLastPossiblySentNumber(sessionId), context.wallClockNs);
    }

    /** No request above the result has a slot, in this journal or in a part that it may have lost. */
    long getLastPossiblySentNumber(int sessionId) {
        long lastAssignedNumber = layers.get(sessionId, LAST_ASSIGNED_NUMBER);
        if (isSlotHistoryComplete(sessionId)) {
            return lastAssignedNumber;
        }
        return state.sessions.isSet(sessionId, SessionTable.HAS_BREAK)
                ? state.sessions.get(sessionId, SessionTable.LAST_REQUEST_NUMBER)
                : Math.max(lastAssignedNumber, state.sessions.get(sessionId, SessionTable.FIRST_UNKNOWN_NUMBER) - 1);
    }

    /**
     * Follows the gap fill of a request. Only the current connection can have written a slot above its Logon, and only once
     * unless the slot is in a resend. So that gap fill proves a replace unsent, and its order need not be canceled.
     */
    boolean tryRejectUnwrittenReplace(int sessionId, long requestNumber) {
        int sentRequest = sentRequests.findByNumber(sessionId, requestNumber);
        long slot = sentRequests.get(sentRequest, SentRequestTable.FIRST_SLOT);
        if (sentRequests.getKind(sentRequest) != RequestTable.REPLACE
                || slot <= layers.get(sessionId, SequencedSessionTable.LOGON_SLOT)
                || slot < layers.get(sessionId, SequencedSessionTable.RESEND_END_SLOT)
                || !isSlotHistoryComplete(sessionId)) {
            return false;
        }
        sentRequests.removeRequest(sentRequest);
        unsentRequests.applyOmission(sessionId, requestNumber);
        return true;
    }

    /** Follows a request whose slot no report confirms. Without a TestRequest, a full window would wait for the timer's. */
    void confirmFullWindow(int sessionId) {
        if (countFreeSlots(sessionId) == 0) {
            requestConfirmation(sessionId);
        }
    }

    /** A gap-filled order gets no OrderID, so its cancel, and every request behind that, waits for a Heartbeat too. */
    void confirmGapFill(int sessionId) {
        if (countFreeSlots(sessionId) == 0 || fix.venueOrderIds.isEnabled(sessionId)) {
            requestConfirmation(sessionId);
        }
    }

    private void requestConfirmation(int sessionId) {
        int lastRow = rows.findRow(sessionId, layers.get(sessionId, NEXT_SLOT) - 1);
        if (layers.getPhase(sessionId) == Phase.OPEN && rows.getType(lastRow) != OutboundMessage.Type.TEST_REQUEST) {
            sendTestRequest(sessionId);
        }
    }

    /** Records that the venue has processed the request in these slots. */
    void confirmAnswer(int sessionId, long firstSlot, long lastSlot) {
        SequencedSessionTable.LAST_ANSWERED_SLOT.set(layers.getWords(), layers.getOffset(sessionId), lastSlot);
        confirmSlot(sessionId, firstSlot);
    }

    /** Records that the venue has consumed every number up to {@code slot}. */
    void confirmSlot(int sessionId, long slot) {
        long[] words = layers.getWords();
        long layer = layers.getOffset(sessionId);
        long confirmedSlot = CONFIRMED_SLOT.get(words, layer);
        CONFIRMED_SLOT.set(words, layer, Math.max(slot, confirmedSlot));
        state.sessions.markAdvanced(sessionId);
        long lastRemovedSlot = Math.min(slot, SequencedSessionTable.LAST_STORED_SLOT.get(words, layer));
        while (confirmedSlot < lastRemovedSlot) {
            rows.removeSlot(sessionId, ++confirmedSlot);
        }
    }

    /** Returns whether the NEW request of {@code order} has no slot yet. It scans the waiting requests. */
    boolean isAwaitingSlot(int sessionId, int order) {
        for (long number = state.requests.findNextNumber(sessionId, layers.get(sessionId, LAST_ASSIGNED_NUMBER));
                number != VenueQueue.NO_REQUEST;
                number = state.requests.findNextNumber(sessionId, number)) {
            int request = state.requests.findRow(sessionId, number);
            if (state.requests.getInt(request, RequestTable.ORDER) == order) {
                return state.requests.getInt(request, RequestTable.KIND) == RequestTable.NEW;
            }
        }
        return false;
    }

    long getUnconfirmedCount(int sessionId) {
        return layers.get(sessionId, NEXT_SLOT) - layers.get(sessionId, CONFIRMED_SLOT) - 1;
    }

    /** Returns whether an unanswered replace may have taken effect, although the venue has answered a later request. */
    boolean mayLackReports(int sessionId) {
        return state.sessions.isSet(sessionId, SessionTable.HAS_BREAK);
    }

    /** New requests can keep a throttle's window full, so repeated cancels have a second one. */
    boolean hasSlotForRepeat(int sessionId) {
        return getUnconfirmedCount(sessionId) < Math.min(MAX_UNCONFIRMED_COUNT, 2 * computeWindow(sessionId));
    }

    long countFreeSlots(int sessionId) {
        return Math.max(0, computeWindow(sessionId) - getUnconfirmedCount(sessionId));
    }

    /** The venue lacks slots of an earlier connection, so that connection's socket may still deliver them. */
    void deferDailyReset(int sessionId) {
        long lastWriteTimeNs = state.sessions.isSet(sessionId, SessionTable.UNANSWERED_COUNT)
                ? context.journalTimeNs
                : layers.get(sessionId, SequencedSessionTable.LAST_OPEN_TIME_NS);
        layers.set(sessionId, SequencedSessionTable.EARLIEST_RESET_TIME_NS, lastWriteTimeNs + MAX_MESSAGE_AGE_NS);
    }

    boolean isDailyResetDue(int sessionId) {
        return lacksDailyReset(sessionId)
                && context.journalTimeNs >= layers.get(sessionId, SequencedSessionTable.EARLIEST_RESET_TIME_NS);
    }

    /** Returns whether the day needs a Logon with ResetSeqNumFlag. None may follow the day's first request. */
    boolean lacksDailyReset(int sessionId) {
        return layers.hasResetPolicy(sessionId, SequenceResetPolicy.LOGON_FLAG)
                && layers.get(sessionId, SequencedSessionTable.NUMBERING_DAY) != state.group.getTradingDay()
                && layers.get(sessionId, LAST_REQUEST_DAY) != state.group.getTradingDay();
    }

    /** Returns whether a restart of the numbers can affect no order. */
    boolean isBetweenTradingDays(int sessionId) {
        return layers.get(sessionId, LAST_REQUEST_DAY) != state.group.getTradingDay()
                || (!state.group.isSet(GroupTable.IS_DAY_OPEN)
                        && !state.sessions.isSet(sessionId, SessionTable.IS_CLOSING));
    }

    void restartNumbering(int sessionId) {
        continueAt(sessionId, 1);
        restartInboundNumbering(sessionId);
    }

    void restartInboundNumbering(int sessionId) {
        layers.set(sessionId, SequencedSessionTable.NEXT_INBOUND_NUMBER, 1);
        layers.set(sessionId, SequencedSessionTable.REFUSAL_COUNT, 0);
        layers.set(sessionId, SequencedSessionTable.REPLAY_END_NUMBER, 0);
        layers.set(sessionId, SequencedSessionTable.GARBLED_NUMBER, 0);
        fix.resendRanges.setValue(sessionId, ResendRangeTable.REFUSED_FIRST_NUMBER, 0);
        layers.set(sessionId, SequencedSessionTable.FIRST_REPORT_HASH, -1);
        layers.setFlag(sessionId, SequencedSessionTable.AWAITS_FIRST_REPORT, true);
    }

    /** Forgets every slot, so that none is resent. Their requests stay unanswered. */
    void continueAt(int sessionId, long nextSlot) {
        implied.storeSessionRequests(sessionId);
        if (nextSlot <= layers.get(sessionId, CONFIRMED_SLOT)
                && layers.isSet(sessionId, LAST_REQUEST_DAY)
                && layers.get(sessionId, LAST_REQUEST_DAY) == state.group.getTradingDay()) {
            layers.add(sessionId, SequencedSessionTable.INTRADAY_RESET_COUNT, 1);
        }
        if (nextSlot == 1) {
            recordStaleSlots(sessionId, layers.get(sessionId, CONFIRMED_SLOT) + 1, layers.get(sessionId, NEXT_SLOT));
        }
        confirmSlot(sessionId, layers.get(sessionId, NEXT_SLOT) - 1);
        layers.set(sessionId, NEXT_SLOT, nextSlot);
        layers.set(sessionId, CONFIRMED_SLOT, nextSlot - 1);
        layers.set(sessionId, SequencedSessionTable.LAST_STORED_SLOT, 0);
        layers.set(sessionId, SequencedSessionTable.RESEND_END_SLOT, 0);
        layers.set(sessionId, SequencedSessionTable.FIRST_RESENDABLE_SLOT, 0);
        layers.set(sessionId, SequencedSessionTable.LAST_ANSWERED_SLOT, 0);
        layers.set(sessionId, SequencedSessionTable.LAST_REQUEST_SLOT, 0);
        layers.set(sessionId, SequencedSessionTable.MASS_CANCEL_SLOT, 0);
        for (long number = state.requests.findNextNumber(sessionId, 0);
                number != VenueQueue.NO_REQUEST;
                number = state.requests.findNextNumber(sessionId, number)) {
            int sentRequest = sentRequests.findByNumber(sessionId, number);
            if (sentRequest != NO_ROW) {
                sentRequests.set(sentRequest, SentRequestTable.FIRST_SLOT, 0);
                sentRequests.set(sentRequest, SentRequestTable.LAST_SLOT, 0);
            }
        }
    }

    private void assignRequestSlot(int sessionId, long number, int request, int kind, int order) {
        long[] words = layers.getWords();
        long layer = layers.getOffset(sessionId);
        long slot = NEXT_SLOT.get(words, layer);
        if (kind == RequestTable.NEW) {
            recordAccount(sessionId, order);
        } else {
            fix.orderIdentities.recordRequest(
                    sessionId, slot, state.getRequestId(request), order, kind == RequestTable.CANCEL);
        }
        LAST_REQUEST_DAY.set(words, layer, state.group.getTradingDay());
        SequencedSessionTable.LAST_REQUEST_SLOT.set(words, layer, slot);
        if (!implied.canImplyRequest(kind, order)) {
            long previousId = sentRequests.findLatestId(order);
            sentRequests.addRequest(request, slot, previousId);
            assignSlot(sessionId, OutboundMessage.Type.ofRequestKind(kind), previousId, number);
            return;
        }
        implied.addRequest(sessionId, number, request, slot, context.wallClockNs);
        SequencedSessionTable.LAST_SLOT_TIME_NS.set(words, layer, context.journalTimeNs);
        NEXT_SLOT.add(words, layer, 1);
        if (slot < STALE_END_SLOT.get(words, layer)) {
            skipStaleSlots(sessionId);
        }
    }

    private void recordAccount(int sessionId, int order) {
        long[] words = layers.getWords();
        long layer = layers.getOffset(sessionId);
        if (LAST_REQUEST_DAY.get(words, layer) != state.group.getTradingDay()) {
            SequencedSessionTable.RECORDS_ACCOUNTS.set(words, layer, 1);
        }
        if (SequencedSessionTable.RECORDS_ACCOUNTS.isSet(words, layer)) {
            long[] orderWords = state.orders.getWords();
            fix.sessionAccounts.recordOrder(
                    sessionId,
                    OrderTable.STRATEGY_ID.getInt(orderWords, ORDERS.getOffset(order)),
                    OrderTable.ACCOUNT_ID.getInt(orderWords, ORDERS.getOffset(order)));
        }
    }

    /** After a cold start or a break, a lost part of the journal may have given a waiting request a slot. */
    boolean isSlotHistoryComplete(int sessionId) {
        long[] words = state.sessions.getWords();
        return !SessionTable.HAS_BREAK.isSet(words, SESSIONS.getOffset(sessionId))
                && !SessionTable.FIRST_UNKNOWN_NUMBER.isSet(words, SESSIONS.getOffset(sessionId));
    }

    long computeWindow(int sessionId) {
        long requestsPerSecond =
                SessionTable.MAX_REQUESTS_PER_SECOND.get(state.sessions.getWords(), SESSIONS.getOffset(sessionId));
        return requestsPerSecond == 0
                ? MAX_UNCONFIRMED_COUNT
                : Math.min(
                        MAX_UNCONFIRMED_COUNT,
                        Math.max(1, Math.min(MIN_THROTTLED_WINDOW, requestsPerSecond / 2 - 1))
                                + requestsPerSecond / THROTTLED_WINDOWS_PER_SECOND);
    }
}
