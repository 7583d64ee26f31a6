package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SequencedSessionTable.GAP_END_NUMBER;
import static com.rakestone.engine.fix.SequencedSessionTable.LOGON_SLOT;
import static com.rakestone.engine.fix.SequencedSessionTable.NEXT_INBOUND_NUMBER;
import static com.rakestone.engine.fix.SequencedSessionTable.NEXT_SLOT;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.JournalRestore;
import com.rakestone.engine.venue.ReportEntries;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SequenceResetPolicy;

/** Checks the number of each message from a sequenced session's venue, and answers the session messages. */
final class InboundSequence {
    /** An entry stores a message's number in 32 bits. */
    private static final long MAX_NUMBER = 0xFFFF_FFFFL;

    /** After a reset, the venue has consumed at most a Logon of a deposed primary. */
    static final int MAX_REQUESTED_SLOT_AFTER_RESET = 2;

    private final FixServices fix;
    private final EngineServices services;
    private final State state;
    private final SequencedSessionTable layers;
    private final InboundMessage message;
    private final JournalRestore restore;
    private final Slots slots;
    private final Connections connections;
    private final NumberingResets resets;
    private final SequencedReports reports;
    private final MissedFills missedFills;
    private final ReportScaling scaling;
    private final CopiedReports copiedReports;
    private final Resends resends;
    private final RecoveryCancels recoveryCancels;
    private final HeldExecutions heldExecutions;

    /** {@code message} holds each message while it is applied. */
    InboundSequence(
            FixServices fix,
            InboundMessage message,
            ReportEntries reportEntries,
            JournalRestore restore,
            Connections connections) {
        this.fix = fix;
        services = fix.services;
        this.message = message;
        this.restore = restore;
        this.connections = connections;
        state = fix.state;
        layers = fix.sequencedSessions;
        slots = fix.slots;
        resends = new Resends(fix);
        recoveryCancels = new RecoveryCancels(fix, connections);
        heldExecutions = new HeldExecutions(fix);
        scaling = new ReportScaling(fix, message);
        copiedReports = new CopiedReports(fix, message);
        missedFills = new MissedFills(fix, reportEntries, restore);
        resets = new NumberingResets(fix, message, connections);
        reports = new SequencedReports(fix, message, reportEntries, restore);
    }

    /** A message that is ignored here keeps its number unconsumed, so the next connection requests it again. */
    void applyMessage(int sessionId) {
        boolean awaitsLogon = layers.getPhase(sessionId) == Phase.LOGON_SENT;
        if (message.type == InboundType.GARBLED) {
            raiseAlarm(sessionId, "received garbled input");
            new GarbledMessages(fix).applyInput(sessionId, message);
        } else if (layers.getPhase(sessionId) == Phase.RESET_SENT || resets.tryAnswerReset(sessionId)) {
            applyMessageDuringReset(sessionId);
        } else if (message.type == InboundType.LOGOUT && (awaitsLogon || layers.isLoggedOn(sessionId))) {
            applyLogout(sessionId, awaitsLogon);
        } else if (awaitsLogon ? message.type == InboundType.LOGON : layers.isLoggedOn(sessionId)) {
            if (awaitsLogon) {
                resets.confirmNumbering(sessionId);
            }
            checkNumber(sessionId);
            if (layers.isLoggedOn(sessionId) && !layers.isSet(sessionId, GAP_END_NUMBER)) {
                resends.startDeferredResend(sessionId);
            }
        }
    }

    /** The venue may have reset its numbers already, so no message of the old numbering is answered or requested. */
    private void applyMessageDuringReset(int sessionId) {
        if (message.type == InboundType.LOGON) {
            slots.restartInboundNumbering(sessionId);
            layers.setPhase(sessionId, Phase.LOGON_SENT);
            checkNumber(sessionId);
            return;
        }
        long expectedNumber = layers.get(sessionId, NEXT_INBOUND_NUMBER);
        boolean isSequenceReset = message.type == InboundType.SEQUENCE_RESET;
        long number = isSequenceReset ? message.argument : message.sequenceNumber;
        if (number > expectedNumber) {
            services.alarms()
                    .raiseBreak(
                            sessionId,
                            BreakCause.REPORTS_UNAVAILABLE,
                            expectedNumber,
                            "MsgSeqNum skips to " + number + " during the daily reset");
        }
        if (message.type == InboundType.LOGOUT || message.type == InboundType.MESSAGE_REJECT) {
            connections.endConnection(sessionId);
        } else if (number >= expectedNumber && !isSequenceReset) {
            layers.set(sessionId, NEXT_INBOUND_NUMBER, number + 1);
            if (message.isReport() || message.type == InboundType.UNEXPECTED) {
                applyInSequence(sessionId);
            }
        }
    }

    private void checkNumber(int sessionId) {
        long expectedNumber = layers.get(sessionId, NEXT_INBOUND_NUMBER);
        if (message.type == InboundType.SEQUENCE_RESET) {
            applySequenceReset(sessionId, expectedNumber);
        } else if (message.sequenceNumber >= expectedNumber) {
            applyNewMessage(sessionId, expectedNumber);
        } else if (!message.isPossibleDuplicate) {
            applyRewind(sessionId, message.sequenceNumber, "MsgSeqNum is below the expected " + expectedNumber);
        } else if (message.type == InboundType.GAP_FILL && message.argument > expectedNumber) {
            advanceNumber(sessionId, message.argument);
        }
    }

    /** Each side may wait for the other's resend, so a Logon and a ResendRequest count even after a gap. */
    private void applyNewMessage(int sessionId, long expectedNumber) {
        boolean isLogonReply = layers.getPhase(sessionId) == Phase.LOGON_SENT;
        if (isLogonReply) {
            connections.applyLogonReply(sessionId);
        } else if (message.type == InboundType.RESEND_REQUEST && !tryStartResend(sessionId)) {
            return;
        }
        if (message.sequenceNumber > expectedNumber) {
            if (message.type == InboundType.HEARTBEAT && recoveryCancels.needsConfirmation(sessionId)) {
                tryConfirmTestRequest(sessionId);
            }
            if (!layers.isSet(sessionId, GAP_END_NUMBER)) {
                layers.set(sessionId, GAP_END_NUMBER, message.sequenceNumber);
                connections.requestResend(sessionId);
            } else if (message.isPossibleDuplicate && connections.hasInboundProgress(sessionId)) {
                // The resend has skipped a number, so the rest of it is ignored. See journal/fix-venue.md.
                connections.requestResend(sessionId);
            }
            return;
        }
        if ((message.isExecution() && !tryMakeRoom(sessionId)) || tryPauseAtUnknownDay(sessionId)) {
            // The next connection requests this number again.
            connections.endConnection(sessionId);
            return;
        }
        advanceNumber(
                sessionId, Math.max(expectedNumber + 1, message.type == InboundType.GAP_FILL ? message.argument : 0));
        if (isLogonReply) {
            slots.sendTestRequest(sessionId);
        }
        applyInSequence(sessionId);
    }

    private boolean tryMakeRoom(int sessionId) {
        return layers.isSet(sessionId, SequencedSessionTable.IS_DROP_COPY)
                ? fix.dropCopies.tryMakeRoom(sessionId)
                : !heldExecutions.isFull(sessionId);
    }

    /** A drop copy can have the orders of another group, which may be on another day. */
    private boolean tryPauseAtUnknownDay(int sessionId) {
        return message.isReport()
                && !layers.isSet(sessionId, SequencedSessionTable.IS_DROP_COPY)
                && restore.tryPauseAtUnknownDay(sessionId, message.tradingDay);
    }

    private void applyInSequence(int sessionId) {
        OperatorNumbers.markRepetition(layers, sessionId, message);
        switch (message.type) {
            case HEARTBEAT -> applyHeartbeat(sessionId);
            case TEST_REQUEST -> sendAnswer(sessionId, OutboundMessage.Type.HEARTBEAT, message.sequenceNumber);
            case MESSAGE_REJECT -> {
                // The adapter repeats a rejected ResendRequest with a shorter range.
                if (slots.massCancels.tryApplyReject(sessionId, message.argument)) {
                    raiseAlarm(sessionId, "sends single cancels, because its mass cancel was refused");
                } else if (getSlotType(sessionId, message.argument) != OutboundMessage.Type.RESEND_REQUEST
                        && !reports.tryApplyMessageReject(sessionId)) {
                    raiseAlarm(sessionId, "had its message " + message.argument + " rejected");
                }
            }
            case UNEXPECTED -> applyUndecodedMessage(sessionId);
            default -> {
                if (layers.isSet(sessionId, SequencedSessionTable.IS_DROP_COPY)) {
                    copiedReports.applyReport(sessionId);
                } else if (message.isReport()
                        && scaling.tryConvertMessage(sessionId)
                        && !pollRepeatedReport(sessionId)) {
                    missedFills.bookMissedQuantity(sessionId, message);
                    reports.applyReport(sessionId);
                    if (!message.isPossibleDuplicate) {
                        tryEndStalledConnection(sessionId);
                    }
                }
            }
        }
    }

    /** Follows a new report, because a venue with other traffic sends no Heartbeat. */
    boolean tryEndStalledConnection(int sessionId) {
        boolean isStalled =
                resends.pollStall(sessionId) && !layers.isSet(sessionId, SequencedSessionTable.HAS_SEARCH_BACKLOG);
        if (isStalled) {
            connections.endConnection(sessionId);
        }
        return isStalled;
    }

    /** The message may have been a report. During a reset, the venue may already expect the new numbering. */
    private void applyUndecodedMessage(int sessionId) {
        services.alarms()
                .raiseBreak(
                        sessionId, BreakCause.CONTRADICTORY_REPORT, message.sequenceNumber, message.text.toString());
        if (message.argument > 0 && layers.isLoggedOn(sessionId)) {
            sendAnswer(sessionId, OutboundMessage.Type.REJECT, message.sequenceNumber);
        }
    }

    /** A venue that confirms nothing cannot cause unbounded output. */
    private void sendAnswer(int sessionId, OutboundMessage.Type type, long argument) {
        if (slots.getUnconfirmedCount(sessionId) < 2L * OutboundSlotTable.MAX_UNCONFIRMED_COUNT) {
            slots.assignSlot(sessionId, type, argument);
        }
    }

    /**
     * Returns whether a restore's replay may repeat a report of the backup. A later day's report shows a new numbering. If
     * nothing shows it, the venue's statement books what is skipped.
     */
    private boolean pollRepeatedReport(int sessionId) {
        if (layers.isSet(sessionId, SequencedSessionTable.AWAITS_FIRST_REPORT)) {
            checkFirstReport(sessionId);
        }
        if (message.sequenceNumber >= layers.get(sessionId, SequencedSessionTable.REPLAY_END_NUMBER)) {
            return false;
        }
        boolean isRepeated = message.tradingDay <= layers.get(sessionId, SequencedSessionTable.REPLAY_DAY)
                || state.isEndedInBackup(message.tradingDay);
        if (!isRepeated) {
            layers.set(sessionId, SequencedSessionTable.REPLAY_END_NUMBER, 0);
        }
        return isRepeated;
    }

    /** A numbering's first report identifies it, so another one in a replay shows that the venue has reset since the backup. */
    private void checkFirstReport(int sessionId) {
        long hash = 31 * (31 * message.sequenceNumber + message.clientOrderId)
                + InboundMessage.toExecutionId(message.venueExecutionId);
        long knownHash = layers.get(sessionId, SequencedSessionTable.FIRST_REPORT_HASH);
        if (knownHash != 0 && knownHash != hash) {
            layers.set(sessionId, SequencedSessionTable.REPLAY_END_NUMBER, 0);
        }
        layers.set(sessionId, SequencedSessionTable.FIRST_REPORT_HASH, hash);
        layers.setFlag(sessionId, SequencedSessionTable.AWAITS_FIRST_REPORT, false);
    }

    /** The venue has read every slot up to the TestRequest, and all that it sent before is applied. */
    private void applyHeartbeat(int sessionId) {
        if (tryConfirmTestRequest(sessionId)) {
            connections.openSession(sessionId);
            if (connections.mayStartReset(sessionId)) {
                connections.startReset(sessionId);
            }
        } else if (message.argument == 0 && resends.pollStall(sessionId)) {
            connections.endConnection(sessionId);
        }
    }

    /** Returns whether the Heartbeat answers an unconfirmed TestRequest of this connection. */
    private boolean tryConfirmTestRequest(int sessionId) {
        long slot = message.argument;
        boolean isAnswer = slot > layers.get(sessionId, LOGON_SLOT)
                && getSlotType(sessionId, slot) == OutboundMessage.Type.TEST_REQUEST;
        if (isAnswer) {
            slots.confirmSlot(sessionId, slot);
        }
        return isAnswer;
    }

    private OutboundMessage.Type getSlotType(int sessionId, long slot) {
        return fix.outboundSlots.getType(fix.outboundSlots.findRow(sessionId, slot));
    }

    private void advanceNumber(int sessionId, long nextNumber) {
        layers.set(sessionId, NEXT_INBOUND_NUMBER, nextNumber);
        if (layers.isSet(sessionId, GAP_END_NUMBER) && nextNumber > layers.get(sessionId, GAP_END_NUMBER)) {
            // If the resend has left a further gap, the Heartbeat reveals it.
            layers.set(sessionId, GAP_END_NUMBER, 0);
            slots.sendTestRequest(sessionId);
        }
    }

    /** Returns false if the connection has ended instead. */
    private boolean tryStartResend(int sessionId) {
        long confirmedSlot = layers.get(sessionId, SequencedSessionTable.CONFIRMED_SLOT);
        if (message.argument <= confirmedSlot && message.argument > 0 && isRestoring(sessionId)) {
            // The venue has restarted its numbers since the backup. No slot is kept, so nothing is resent.
            connections.endConnection(sessionId);
            slots.continueAt(sessionId, message.argument);
            return false;
        }
        if (message.argument <= confirmedSlot && !tryAcceptRepeatedRequest(sessionId, confirmedSlot)) {
            return false;
        }
        if (message.argument < layers.get(sessionId, LOGON_SLOT)) {
            slots.deferDailyReset(sessionId);
            slots.recordStaleSlots(sessionId, message.argument, layers.get(sessionId, LOGON_SLOT));
        }
        resends.applyRequest(sessionId, message.argument, message.resendEndNumber);
        return true;
    }

    /**
     * QuickFIX stores a request's number after its answer, so after a crash it can request the last confirmed slot again.
     * A venue that is further behind has lost state. If its own numbers continue, it can still report and cancel.
     */
    private boolean tryAcceptRepeatedRequest(int sessionId, long confirmedSlot) {
        String problem = "the venue requests " + message.argument + " again, and had confirmed " + confirmedSlot;
        if (message.argument <= MAX_REQUESTED_SLOT_AFTER_RESET
                || confirmedSlot - message.argument >= OutboundSlotTable.MAX_UNCONFIRMED_COUNT) {
            applyRewind(sessionId, message.argument, problem);
            return false;
        }
        layers.set(sessionId, SequencedSessionTable.FIRST_RESENDABLE_SLOT, layers.get(sessionId, NEXT_SLOT));
        if (message.argument < confirmedSlot) {
            services.alarms().raiseBreak(sessionId, BreakCause.VENUE_STATE_LOST, message.sequenceNumber, problem);
        }
        return true;
    }

    /** In reset mode the message's own number is meaningless, and the skipped messages may have been reports. */
    private void applySequenceReset(int sessionId, long expectedNumber) {
        if (message.argument < expectedNumber) {
            applyRewind(
                    sessionId,
                    message.argument,
                    "a SequenceReset lowers the expected " + expectedNumber + " to " + message.argument);
        } else if (message.argument > expectedNumber) {
            fix.sequencedSessions.recordDiscardedReports(sessionId);
            services.alarms()
                    .raiseBreak(
                            sessionId,
                            BreakCause.REPORTS_UNAVAILABLE,
                            expectedNumber,
                            "a SequenceReset skips to " + message.argument);
            advanceNumber(sessionId, message.argument);
        }
    }

    /** The venue has sent or requested {@code number}, which is too low. */
    private void applyRewind(int sessionId, long number, String problem) {
        if (!resets.tryApplyRewind(sessionId, number)) {
            connections.raiseNumberingBreak(sessionId, BreakCause.VENUE_STATE_LOST, message.sequenceNumber, problem);
            connections.recoverFromDelayedReset(sessionId);
        }
    }

    private void applyLogout(int sessionId, boolean refusesLogon) {
        long expectedNumber = layers.get(sessionId, NEXT_INBOUND_NUMBER);
        if (refusesLogon) {
            // The venue may give this number to a report too. Otherwise it fills the gap after the next Logon.
            if (message.sequenceNumber == expectedNumber + layers.get(sessionId, SequencedSessionTable.REFUSAL_COUNT)) {
                layers.add(sessionId, SequencedSessionTable.REFUSAL_COUNT, 1);
            }
        } else if (message.sequenceNumber == expectedNumber) {
            layers.add(sessionId, NEXT_INBOUND_NUMBER, 1);
        }
        if (!refusesLogon) {
            connections.logOut(sessionId);
            return;
        }
        connections.endConnection(sessionId);
        boolean isVenueAhead = message.argument >= layers.get(sessionId, NEXT_SLOT) && message.argument <= MAX_NUMBER;
        if (!resets.tryApplyRefusal(sessionId, expectedNumber, isVenueAhead) && isVenueAhead) {
            applyUnknownSlots(sessionId);
        }
    }

    private boolean isRestoring(int sessionId) {
        return (state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)
                        || (restore.isSessionExcused(sessionId) && layers.isReplayingBackup(sessionId)))
                && !layers.hasResetPolicy(sessionId, SequenceResetPolicy.NEVER)
                && layers.getPhase(sessionId) == Phase.RECOVERING;
    }

    /** The venue has consumed numbers that this journal never assigned. A restore continues after them. */
    private void applyUnknownSlots(int sessionId) {
        restore.checkSession(sessionId, Long.MAX_VALUE);
        if (state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)) {
            slots.continueAt(sessionId, message.argument);
        } else {
            connections.raiseNumberingBreak(
                    sessionId,
                    BreakCause.UNKNOWN_REQUEST,
                    layers.get(sessionId, LOGON_SLOT),
                    "the venue expects MsgSeqNum " + message.argument);
        }
    }

    private void raiseAlarm(int sessionId, String problem) {
        services.alarms()
                .raiseOnce(
                        Alarm.Kind.MALFORMED_ENTRY,
                        state.sessions.describeSession(sessionId) + " " + problem + ": " + message.text);
    }
}
