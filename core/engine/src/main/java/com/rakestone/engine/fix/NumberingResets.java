package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SequencedSessionTable.CONFIRMED_SLOT;
import static com.rakestone.engine.fix.SequencedSessionTable.HAS_RENUMBERED_REFUSAL;
import static com.rakestone.engine.fix.SequencedSessionTable.IS_RESET_PENDING;
import static com.rakestone.engine.fix.SequencedSessionTable.MAY_NEED_RESET;
import static com.rakestone.engine.fix.SequencedSessionTable.NEXT_INBOUND_NUMBER;
import static com.rakestone.engine.fix.SequencedSessionTable.NEXT_SLOT;
import static com.rakestone.engine.fix.SequencedSessionTable.PREVIOUS_CONFIRMED_SLOT;
import static com.rakestone.engine.fix.SequencedSessionTable.PREVIOUS_INBOUND_NUMBER;
import static com.rakestone.engine.fix.SequencedSessionTable.PREVIOUS_NEXT_SLOT;
import static com.rakestone.engine.fix.SequencedSessionTable.PREVIOUS_REPORT_HASH;

import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.SessionOrders;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SequenceResetPolicy;

/** Decides when a sequenced session's numbers restart, from its venue's low numbers and refused logons. */
final class NumberingResets {
    /** A numbering that has just restarted has at most this many messages: Logons, Logouts and ResendRequests. */
    private static final int MAX_INITIAL_NUMBER = 8;

    private final FixServices fix;
    private final EngineServices services;
    private final State state;
    private final SessionTable sessions;
    private final SequencedSessionTable layers;
    private final InboundMessage message;
    private final Connections connections;
    private final Slots slots;

    /** {@code message} holds each message while it is applied. */
    NumberingResets(FixServices fix, InboundMessage message, Connections connections) {
        this.fix = fix;
        services = fix.services;
        this.message = message;
        this.connections = connections;
        state = fix.state;
        sessions = state.sessions;
        layers = fix.sequencedSessions;
        slots = fix.slots;
    }

    /** The venue has shown that it uses the current numbering, as with its reply to a connection's first Logon. */
    void confirmNumbering(int sessionId) {
        if (layers.isSet(sessionId, IS_RESET_PENDING)) {
            reportFlaggedReset(sessionId);
        } else if (layers.isSet(sessionId, MAY_NEED_RESET) && layers.isSet(sessionId, PREVIOUS_NEXT_SLOT)) {
            reportScheduledReset(sessionId, layers.get(sessionId, PREVIOUS_INBOUND_NUMBER));
        } else if (layers.isSet(sessionId, HAS_RENUMBERED_REFUSAL)
                && message.sequenceNumber >= layers.get(sessionId, NEXT_INBOUND_NUMBER)) {
            // The refusals have raised the new numbers above the previous ones. A lower Logon is a rewind.
            raiseAlarm(sessionId, "the venue's sequence reset between refused logons may have discarded reports");
        }
        layers.setFlag(sessionId, HAS_RENUMBERED_REFUSAL, false);
        layers.setFlag(sessionId, MAY_NEED_RESET, false);
        savePreviousNumbers(sessionId, 0, 0, 0, 0);
    }

    /** Returns whether the message is the venue's own reset of the open connection, and has been answered. */
    boolean tryAnswerReset(int sessionId) {
        if (message.type != InboundType.LOGON
                || message.argument == 0
                || message.sequenceNumber != 1
                || message.isPossibleDuplicate
                || layers.getPhase(sessionId) != Phase.OPEN
                || !mayFollowScheduledReset(sessionId)) {
            return false;
        }
        if (layers.isSet(sessionId, SequencedSessionTable.GAP_END_NUMBER)) {
            reportScheduledReset(sessionId, layers.get(sessionId, NEXT_INBOUND_NUMBER));
        }
        connections.answerReset(sessionId);
        return true;
    }

    /** Returns whether the numbers have restarted, because the venue has sent or requested the low {@code number}. */
    boolean tryApplyRewind(int sessionId, long number) {
        // The reply to a deposed primary's delayed reset can arrive on the open connection.
        boolean mayEndOpenConnection = number <= MAX_INITIAL_NUMBER;
        boolean isBetweenDays = !layers.hasResetPolicy(sessionId, SequenceResetPolicy.NEVER)
                && (layers.getPhase(sessionId) != Phase.OPEN || mayEndOpenConnection)
                && slots.isBetweenTradingDays(sessionId);
        if (!isBetweenDays && (number > MAX_INITIAL_NUMBER || !mayFollowScheduledReset(sessionId))) {
            return false;
        }
        connections.endConnection(sessionId);
        boolean usesFlag = layers.hasResetPolicy(sessionId, SequenceResetPolicy.LOGON_FLAG);
        if (!usesFlag) {
            reportScheduledReset(sessionId, layers.get(sessionId, NEXT_INBOUND_NUMBER));
        } else {
            reportFlaggedReset(sessionId);
        }
        restartNumbering(sessionId);
        // A deposed primary's reset has consumed number 1, so only another reset gives both sides the same numbers.
        layers.setFlag(sessionId, IS_RESET_PENDING, usesFlag && slots.isSlotHistoryComplete(sessionId));
        return true;
    }

    /**
     * Returns whether the Logout that refuses a logon has changed the next Logon's number or flag. {@code expectedNumber}
     * is the inbound number before that Logout.
     */
    boolean tryApplyRefusal(int sessionId, long expectedNumber, boolean isVenueAhead) {
        // Some venues give every refusal number 1.
        if (message.sequenceNumber > 1
                && message.sequenceNumber < Math.max(expectedNumber, layers.get(sessionId, PREVIOUS_INBOUND_NUMBER))) {
            layers.setFlag(sessionId, HAS_RENUMBERED_REFUSAL, true);
        }
        if (layers.isSet(sessionId, PREVIOUS_NEXT_SLOT) && !layers.isSet(sessionId, IS_RESET_PENDING)) {
            return tryApplyRefusalOfNewNumbering(sessionId, isVenueAhead);
        }
        if ((isVenueAhead || slots.lacksDailyReset(sessionId))
                && mayResetNumbers(sessionId)
                && (slots.isSlotHistoryComplete(sessionId)
                        || (!isVenueAhead && mayResetAfterColdStart(sessionId, expectedNumber)))) {
            // The venue may insist on ResetSeqNumFlag, or has read a delayed Logon with that flag.
            layers.setFlag(sessionId, IS_RESET_PENDING, true);
            return true;
        }
        if (layers.isSet(sessionId, SequencedSessionTable.HAS_ABANDONED_RESET) || mayRestoreNeedReset(sessionId)) {
            // The venue may insist on a reset. That discards the lost history's reports, so only a resync starts it.
            layers.setFlag(sessionId, MAY_NEED_RESET, !isVenueAhead);
        }
        if (isVenueAhead
                || layers.isSet(sessionId, IS_RESET_PENDING)
                || state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)) {
            return false;
        }
        boolean hasLostFirstLogon =
                !layers.isSet(sessionId, CONFIRMED_SLOT) && layers.get(sessionId, SequencedSessionTable.LOGON_SLOT) > 1;
        if (message.sequenceNumber < expectedNumber || hasLostFirstLogon || slots.lacksDailyReset(sessionId)) {
            layers.setFlag(sessionId, MAY_NEED_RESET, true);
        }
        if (!layers.isSet(sessionId, MAY_NEED_RESET) || !mayFollowScheduledReset(sessionId)) {
            return false;
        }
        restartNumbering(sessionId);
        return true;
    }

    /** The backup cannot show whether the venue's day has had its reset. A scheduled one shows in the refusal's number. */
    private boolean mayRestoreNeedReset(int sessionId) {
        return isRestoring()
                && (layers.hasResetPolicy(sessionId, SequenceResetPolicy.LOGON_FLAG)
                        || message.sequenceNumber < layers.get(sessionId, SequencedSessionTable.REPLAY_END_NUMBER));
    }

    private boolean isRestoring() {
        return state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED);
    }

    /** A low Logout proves no reset, because some venues give every refusal number 1. So the old numbers can return. */
    private boolean tryApplyRefusalOfNewNumbering(int sessionId, boolean isVenueAhead) {
        if (mayUsePreviousNumbers(sessionId, isVenueAhead)) {
            slots.continueAt(sessionId, layers.get(sessionId, PREVIOUS_NEXT_SLOT));
            layers.set(sessionId, CONFIRMED_SLOT, layers.get(sessionId, PREVIOUS_CONFIRMED_SLOT));
            layers.set(sessionId, NEXT_INBOUND_NUMBER, layers.get(sessionId, PREVIOUS_INBOUND_NUMBER));
            long reportHash = layers.get(sessionId, PREVIOUS_REPORT_HASH);
            layers.setFlag(sessionId, SequencedSessionTable.AWAITS_FIRST_REPORT, reportHash == -1);
            layers.set(sessionId, SequencedSessionTable.FIRST_REPORT_HASH, reportHash);
            savePreviousNumbers(sessionId, 0, 0, 0, 0);
            return true;
        }
        slots.restartInboundNumbering(sessionId);
        if (!isVenueAhead) {
            if (layers.isSet(sessionId, MAY_NEED_RESET)) {
                slots.continueAt(sessionId, 1);
            }
            return true;
        }
        confirmNumbering(sessionId);
        // After a cold start, any number but that of the numbering's first Logon may be a lost request's.
        if (message.argument
                > (slots.isSlotHistoryComplete(sessionId)
                        ? MAX_INITIAL_NUMBER
                        : InboundSequence.MAX_REQUESTED_SLOT_AFTER_RESET)) {
            return false;
        }
        // The venue has consumed a Logon that it refused, or whose reply was lost.
        slots.continueAt(sessionId, message.argument);
        return true;
    }

    /** If a refusal shows nothing, and only such refusals have suggested the reset, the two numberings alternate. */
    private boolean mayUsePreviousNumbers(int sessionId, boolean isVenueAhead) {
        // Refusals can raise the new numbering above the previous one, so the venue's expected number decides first.
        if (isVenueAhead
                && message.argument <= InboundSequence.MAX_REQUESTED_SLOT_AFTER_RESET
                && message.argument <= layers.get(sessionId, PREVIOUS_CONFIRMED_SLOT)) {
            return false;
        }
        if (message.sequenceNumber >= layers.get(sessionId, PREVIOUS_INBOUND_NUMBER)) {
            return true;
        }
        return isVenueAhead
                ? message.argument > Math.max(MAX_INITIAL_NUMBER, layers.get(sessionId, PREVIOUS_CONFIRMED_SLOT))
                        && message.argument <= layers.get(sessionId, PREVIOUS_NEXT_SLOT)
                : message.sequenceNumber == 1 && layers.isSet(sessionId, MAY_NEED_RESET);
    }

    private void restartNumbering(int sessionId) {
        if (layers.hasResetPolicy(sessionId, SequenceResetPolicy.VENUE_SCHEDULE)) {
            savePreviousNumbers(
                    sessionId,
                    layers.get(sessionId, NEXT_SLOT),
                    layers.get(sessionId, CONFIRMED_SLOT),
                    layers.get(sessionId, NEXT_INBOUND_NUMBER),
                    layers.get(sessionId, SequencedSessionTable.FIRST_REPORT_HASH));
        }
        slots.restartNumbering(sessionId);
    }

    private void savePreviousNumbers(
            int sessionId, long nextSlot, long confirmedSlot, long inboundNumber, long reportHash) {
        layers.set(sessionId, PREVIOUS_REPORT_HASH, reportHash);
        layers.set(sessionId, PREVIOUS_NEXT_SLOT, nextSlot);
        layers.set(sessionId, PREVIOUS_CONFIRMED_SLOT, confirmedSlot);
        layers.set(sessionId, PREVIOUS_INBOUND_NUMBER, inboundNumber);
    }

    private boolean mayFollowScheduledReset(int sessionId) {
        return layers.hasResetPolicy(sessionId, SequenceResetPolicy.VENUE_SCHEDULE)
                && (slots.isBetweenTradingDays(sessionId) || !hasSentOrder(sessionId));
    }

    /** Returns whether the venue may hold an open order or an unanswered request. It scans the session's requests. */
    private boolean hasSentOrder(int sessionId) {
        state.backlog.numberAllRequests(sessionId);
        int unsentOrderCount = 0;
        for (long number = state.requests.findNextNumber(sessionId, 0);
                number != VenueQueue.NO_REQUEST;
                number = state.requests.findNextNumber(sessionId, number)) {
            int kind = state.requests.getInt(state.requests.findRow(sessionId, number), RequestTable.KIND);
            if (kind != RequestTable.END_OF_DAY
                    && (number <= layers.get(sessionId, SequencedSessionTable.LAST_ASSIGNED_NUMBER)
                            || !slots.isSlotHistoryComplete(sessionId))) {
                return true;
            }
            unsentOrderCount += kind == RequestTable.NEW ? 1 : 0;
        }
        return new SessionOrders(services).finishOrders(sessionId, unsentOrderCount + 1, order -> {})
                > unsentOrderCount;
    }

    /** Returns whether the venue accepts ResetSeqNumFlag, and every order of the session is known to have ended. */
    private boolean mayResetNumbers(int sessionId) {
        return layers.hasResetPolicy(sessionId, SequenceResetPolicy.LOGON_FLAG)
                && slots.isBetweenTradingDays(sessionId)
                && !state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)
                && !sessions.isSet(sessionId, SessionTable.IS_DETACHED);
    }

    /**
     * A reset destroys the evidence of a lost part of the journal. So the Logout's number must show that the venue holds
     * no more than the end of the last connection, unless an operator has accepted the journal.
     */
    private boolean mayResetAfterColdStart(int sessionId, long expectedNumber) {
        long unreadCount = message.sequenceNumber
                - (message.sequenceNumber < expectedNumber
                        ? 1
                        : expectedNumber + layers.get(sessionId, SequencedSessionTable.REFUSAL_COUNT));
        return !sessions.isSet(sessionId, SessionTable.HAS_BREAK)
                && (unreadCount < MAX_INITIAL_NUMBER || !state.group.isSet(GroupTable.IS_AWAITING_VENUES));
    }

    /**
     * A reset between two connections discards what the venue has reported since the first, and no number shows whether
     * it had reported anything. See journal/bugs/fix-reset-discards-reports.md.
     */
    private void reportFlaggedReset(int sessionId) {
        raiseAlarm(sessionId, "a sequence reset between two connections may have discarded reports");
    }

    private void reportScheduledReset(int sessionId, long firstUnreadNumber) {
        raiseAlarm(
                sessionId,
                "the venue's sequence reset has discarded any report from MsgSeqNum " + firstUnreadNumber + " on");
    }

    private void raiseAlarm(int sessionId, String problem) {
        if (sessions.isSet(sessionId, SessionTable.IS_DETACHED)) {
            fix.sequencedSessions.recordDiscardedReports(sessionId);
        }
        // The session's first request may be in the history that a restore has lost.
        if (layers.isSet(sessionId, SequencedSessionTable.LAST_REQUEST_DAY) || isRestoring()) {
            services.alarms().raiseReconciliationNeeded(sessionId, problem);
        }
    }
}
