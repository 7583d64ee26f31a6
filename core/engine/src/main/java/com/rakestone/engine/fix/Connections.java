package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SequencedSessionTable.HAS_NUMBERING_BREAK;
import static com.rakestone.engine.fix.SequencedSessionTable.IS_RESET_PENDING;
import static com.rakestone.engine.fix.SequencedSessionTable.LOGON_SLOT;
import static com.rakestone.engine.fix.SequencedSessionTable.NEXT_INBOUND_NUMBER;
import static com.rakestone.engine.fix.SequencedSessionTable.PRE_RESET_INBOUND_NUMBER;
import static com.rakestone.engine.fix.SequencedSessionTable.PRE_RESET_REPORT_HASH;
import static com.rakestone.engine.fix.SequencedSessionTable.RECOVERY_DEADLINE_NS;

import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.RestoreStatus;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.venue.JournalRestore;
import com.rakestone.engine.venue.SessionHandler;
import com.rakestone.engine.venue.SessionResets;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import java.util.concurrent.TimeUnit;

/** The transitions between the phases of a sequenced session's connection. */
final class Connections {
    /** A venue that is still running answers a Logon sooner after a lost connection. */
    private static final long MIN_RESTART_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long RECOVERY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private final FixServices fix;
    private final EngineServices services;
    private final EntryContext context;
    private final GroupTable group;
    private final SequencedSessionTable layers;
    private final SessionHandler sessionHandler;
    private final JournalRestore restore;
    private final Slots slots;
    private final LostRequests lostRequests;
    private final DetachedOrders detachedOrders;

    Connections(FixServices fix, SessionHandler sessionHandler, JournalRestore restore) {
        this.fix = fix;
        services = fix.services;
        this.sessionHandler = sessionHandler;
        this.restore = restore;
        context = services.context();
        group = fix.state.group;
        layers = fix.sequencedSessions;
        slots = fix.slots;
        lostRequests = new LostRequests(fix);
        detachedOrders = new DetachedOrders(fix);
    }

    /** Each connection takes a new slot for its Logon, because the venue may have consumed that of the previous one. */
    void startConnection(int sessionId, long logonNumber) {
        endConnection(sessionId);
        // Otherwise each resent report would scan the requests in doubt for those of its order.
        fix.sentRequests.implied.storeSessionRequests(sessionId);
        layers.set(sessionId, SequencedSessionTable.CONNECTION_EPOCH, context.epoch);
        layers.set(sessionId, SequencedSessionTable.LOGON_NUMBER, logonNumber);
        layers.setFlag(sessionId, SequencedSessionTable.HAS_NO_RESENDS, false);
        layers.setFlag(sessionId, SequencedSessionTable.SENDS_ORDER_IDS, false);
        layers.setFlag(sessionId, SequencedSessionTable.DELAYS_AMENDMENTS, false);
        layers.setFlag(sessionId, SequencedSessionTable.IS_DROP_COPY, false);
        services.massCancels().clearScopes(sessionId);
        if (layers.isSet(sessionId, HAS_NUMBERING_BREAK)) {
            return;
        }
        boolean isResetPending = layers.isSet(sessionId, IS_RESET_PENDING);
        boolean keepsLostReports = isFirstLogonOfRestore(sessionId);
        if (isResetPending && keepsLostReports) {
            abandonReset(sessionId);
            startReplay(sessionId);
        } else if (isResetPending) {
            saveInboundNumbering(sessionId);
            slots.restartInboundNumbering(sessionId);
        } else if (isReplayDue(sessionId)) {
            startReplay(sessionId);
        } else if (keepsLostReports) {
            layers.set(sessionId, SequencedSessionTable.REPLAY_GENERATION, group.get(GroupTable.JOURNAL_GENERATION));
        }
        sendLogon(sessionId, Phase.LOGON_SENT);
    }

    private void saveInboundNumbering(int sessionId) {
        if (!layers.isSet(sessionId, PRE_RESET_INBOUND_NUMBER)) {
            layers.set(sessionId, PRE_RESET_INBOUND_NUMBER, layers.get(sessionId, NEXT_INBOUND_NUMBER));
            layers.set(
                    sessionId, PRE_RESET_REPORT_HASH, layers.get(sessionId, SequencedSessionTable.FIRST_REPORT_HASH));
        }
    }

    /** The replay's first report then shows whether the venue has read that reset. */
    private void abandonReset(int sessionId) {
        if (layers.isSet(sessionId, PRE_RESET_INBOUND_NUMBER)) {
            layers.set(sessionId, NEXT_INBOUND_NUMBER, layers.get(sessionId, PRE_RESET_INBOUND_NUMBER));
            layers.set(
                    sessionId, SequencedSessionTable.FIRST_REPORT_HASH, layers.get(sessionId, PRE_RESET_REPORT_HASH));
        }
        clearPendingReset(sessionId);
        layers.setFlag(sessionId, SequencedSessionTable.HAS_ABANDONED_RESET, true);
    }

    void clearPendingReset(int sessionId) {
        layers.setFlag(sessionId, SequencedSessionTable.HAS_ABANDONED_RESET, false);
        layers.setFlag(sessionId, IS_RESET_PENDING, false);
        layers.set(sessionId, PRE_RESET_INBOUND_NUMBER, 0);
        layers.set(sessionId, PRE_RESET_REPORT_HASH, 0);
    }

    boolean mayStartReset(int sessionId) {
        return layers.getPhase(sessionId) == Phase.OPEN
                && slots.isDailyResetDue(sessionId)
                && !layers.isSet(sessionId, SequencedSessionTable.GAP_END_NUMBER)
                && !services.state().sessions.isSet(sessionId, SessionTable.IS_DETACHED);
    }

    /**
     * Resets the numbers on the open connection, which first delivers every report that the reset discards at the venue.
     * If the venue does not reply, the next connection's Logon resets them.
     */
    void startReset(int sessionId) {
        recordEndOfOpenPhase(sessionId);
        layers.setFlag(sessionId, IS_RESET_PENDING, true);
        sendLogon(sessionId, Phase.RESET_SENT);
    }

    /** Answers the Logon with ResetSeqNumFlag that the venue has sent on the open connection. */
    void answerReset(int sessionId) {
        layers.add(sessionId, SequencedSessionTable.VENUE_RESET_COUNT, 1);
        startReset(sessionId);
    }

    private void sendLogon(int sessionId, Phase phase) {
        if (layers.isSet(sessionId, IS_RESET_PENDING)) {
            slots.continueAt(sessionId, 1);
            layers.set(sessionId, SequencedSessionTable.NUMBERING_DAY, group.getTradingDay());
        }
        layers.set(sessionId, SequencedSessionTable.RESEND_COUNT, 0);
        layers.set(sessionId, SequencedSessionTable.DEFERRED_RESEND_SLOT, 0);
        layers.set(sessionId, SequencedSessionTable.GAP_END_NUMBER, 0);
        layers.set(sessionId, LOGON_SLOT, layers.get(sessionId, SequencedSessionTable.NEXT_SLOT));
        layers.setPhase(sessionId, phase);
        if (services.state().sessions.isSet(sessionId, SessionTable.IS_STANDBY)) {
            layers.set(sessionId, SequencedSessionTable.LOGON_TIME_NS, context.journalTimeNs);
        }
        slots.assignSlot(sessionId, OutboundMessage.Type.LOGON, layers.get(sessionId, IS_RESET_PENDING));
    }

    void applyLogonReply(int sessionId) {
        if (context.journalTimeNs - layers.get(sessionId, SequencedSessionTable.LAST_OPEN_TIME_NS)
                >= MIN_RESTART_DURATION_NS) {
            recordUnansweredLogon(sessionId);
        }
        if (!layers.isSet(sessionId, RECOVERY_DEADLINE_NS)) {
            layers.set(sessionId, RECOVERY_DEADLINE_NS, context.journalTimeNs + RECOVERY_TIMEOUT_NS);
        }
        layers.set(sessionId, SequencedSessionTable.REFUSAL_COUNT, 0);
        layers.setPhase(sessionId, Phase.RECOVERING);
        clearPendingReset(sessionId);
        slots.skipStaleSlots(sessionId);
        startRetryInterval(sessionId);
    }

    /** Returns the time since this epoch's first Logon reply of the outage. The session must be recovering. */
    long getRecoveryDurationNs(int sessionId) {
        return context.journalTimeNs - layers.get(sessionId, RECOVERY_DEADLINE_NS) + RECOVERY_TIMEOUT_NS;
    }

    /** The adapter selects the end of each range and times its resend, and may not know that the gap has closed. */
    void continueResend(int sessionId) {
        if (layers.isLoggedOn(sessionId) && layers.isSet(sessionId, SequencedSessionTable.GAP_END_NUMBER)) {
            requestResend(sessionId);
        }
    }

    void requestResend(int sessionId) {
        slots.assignSlot(sessionId, OutboundMessage.Type.RESEND_REQUEST, layers.get(sessionId, NEXT_INBOUND_NUMBER));
        startRetryInterval(sessionId);
    }

    /** Returns whether a number has been consumed since the latest {@link #startRetryInterval}. */
    boolean hasInboundProgress(int sessionId) {
        return layers.get(sessionId, NEXT_INBOUND_NUMBER)
                != layers.get(sessionId, SequencedSessionTable.RETRY_INBOUND_NUMBER);
    }

    void startRetryInterval(int sessionId) {
        layers.set(sessionId, SequencedSessionTable.RETRY_TIME_NS, context.journalTimeNs);
        layers.set(sessionId, SequencedSessionTable.RETRY_INBOUND_NUMBER, layers.get(sessionId, NEXT_INBOUND_NUMBER));
    }

    /** Neither side lacks a message, so the venue is not ahead of the journal either. */
    void openSession(int sessionId) {
        if (layers.getPhase(sessionId) == Phase.RECOVERING) {
            layers.setPhase(sessionId, Phase.OPEN);
            if (layers.isSet(sessionId, SequencedSessionTable.LOGON_TIME_NS)) {
                layers.set(
                        sessionId,
                        SequencedSessionTable.RECOVERY_DURATION_NS,
                        context.journalTimeNs - layers.get(sessionId, SequencedSessionTable.LOGON_TIME_NS));
            }
            layers.setFlag(sessionId, SequencedSessionTable.MAY_HAVE_CRASHED, false);
            layers.set(sessionId, SequencedSessionTable.DISCONNECTION_EPOCH, 0);
            layers.set(sessionId, RECOVERY_DEADLINE_NS, 0);
            startReportTimeout(sessionId);
            restore.checkSession(sessionId, 0);
            lostRequests.applyUnjournaledGapFills(sessionId);
            detachedOrders.repeatCancels(sessionId);
            if (RestoreStatus.awaitsCancels(fix.state, sessionId)) {
                new MassCancelSlots(fix, slots).cancelRestoredSession(sessionId);
            }
            if (!layers.isSet(sessionId, SequencedSessionTable.HAS_SEARCH_BACKLOG)) {
                sessionHandler.markSessionUp(sessionId);
            }
        }
    }

    void startReportTimeout(int sessionId) {
        layers.set(sessionId, SequencedSessionTable.CHECKPOINT_TIME_NS, context.journalTimeNs);
        layers.set(
                sessionId,
                SequencedSessionTable.CHECKPOINT_SLOT,
                layers.get(sessionId, SequencedSessionTable.CONFIRMED_SLOT));
    }

    void logOut(int sessionId) {
        recordEndOfOpenPhase(sessionId);
        slots.assignSlot(sessionId, OutboundMessage.Type.LOGOUT, 0);
        layers.setPhase(sessionId, Phase.LOGOUT_SENT);
    }

    void applyLostConnection(int sessionId) {
        if (layers.getPhase(sessionId) == Phase.LOGON_SENT) {
            recordUnansweredLogon(sessionId);
        } else if (layers.isLoggedOn(sessionId)) {
            layers.set(sessionId, SequencedSessionTable.DISCONNECTION_EPOCH, context.epoch);
        }
        abandonConnection(sessionId);
    }

    /** Ends a connection whose socket may still deliver what has been written to it. */
    void abandonConnection(int sessionId) {
        Phase phase = layers.getPhase(sessionId);
        if ((phase == Phase.LOGON_SENT || phase == Phase.RESET_SENT) && layers.isSet(sessionId, IS_RESET_PENDING)) {
            layers.set(
                    sessionId,
                    SequencedSessionTable.DELAYED_RESET_DEADLINE_NS,
                    context.journalTimeNs + Slots.MAX_MESSAGE_AGE_NS);
        }
        endConnection(sessionId);
    }

    /** Follows a rewind's break. If the gateway's own Logon explains it, the open orders and their fills need no operator. */
    void recoverFromDelayedReset(int sessionId) {
        if (context.journalTimeNs < layers.get(sessionId, SequencedSessionTable.DELAYED_RESET_DEADLINE_NS)) {
            layers.set(sessionId, SequencedSessionTable.DELAYED_RESET_DEADLINE_NS, 0);
            startAutomaticResync(sessionId);
        }
    }

    /** Cancels the session's orders and recovers their fills. The operator must still compare the positions. */
    private void startAutomaticResync(int sessionId) {
        boolean isRequested = services.state().sessions.isSet(sessionId, SessionTable.IS_RESYNC_REQUESTED)
                && !layers.isSet(sessionId, SequencedSessionTable.IS_RESYNC_AUTOMATIC);
        new SessionResets(services).requestSessionResync(sessionId);
        layers.setFlag(sessionId, SequencedSessionTable.IS_RESYNC_AUTOMATIC, !isRequested);
    }

    /** A proxy accepts connections while its venue restarts. After a takeover, the previous logon explains the delay. */
    private void recordUnansweredLogon(int sessionId) {
        if (layers.isSet(sessionId, SequencedSessionTable.DISCONNECTION_EPOCH)
                && layers.get(sessionId, SequencedSessionTable.DISCONNECTION_EPOCH) == context.epoch) {
            layers.setFlag(sessionId, SequencedSessionTable.MAY_HAVE_CRASHED, true);
        }
    }

    void applyRefusedConnection(int sessionId) {
        layers.setFlag(sessionId, SequencedSessionTable.MAY_HAVE_CRASHED, true);
        endConnection(sessionId);
    }

    /** An unanswered Logon keeps no row, so a venue that refuses logons for hours costs no memory. */
    void endConnection(int sessionId) {
        recordEndOfOpenPhase(sessionId);
        if (layers.getPhase(sessionId) == Phase.LOGON_SENT) {
            fix.outboundSlots.removeSlot(sessionId, layers.get(sessionId, LOGON_SLOT));
        }
        layers.setPhase(sessionId, Phase.DOWN);
    }

    /** Replaces an earlier break's alarm, because only this one needs the numbers reset. */
    void raiseNumberingBreak(int sessionId, BreakCause cause, long number, String problem) {
        endConnection(sessionId);
        layers.setFlag(sessionId, HAS_NUMBERING_BREAK, true);
        detachedOrders.clearReportedFlags(sessionId);
        services.alarms().endBreak(sessionId);
        services.alarms().raiseBreak(sessionId, cause, number, problem);
    }

    /** The venue may have restarted its numbers since a restored backup, and no number shows whether it has. */
    private boolean isReplayDue(int sessionId) {
        return isFirstLogonOfRestore(sessionId) && !layers.hasResetPolicy(sessionId, SequenceResetPolicy.NEVER);
    }

    private boolean isFirstLogonOfRestore(int sessionId) {
        return (group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED) || restore.isSessionExcused(sessionId))
                && layers.get(sessionId, SequencedSessionTable.REPLAY_GENERATION)
                        != group.get(GroupTable.JOURNAL_GENERATION);
    }

    private void startReplay(int sessionId) {
        layers.set(sessionId, SequencedSessionTable.REPLAY_GENERATION, group.get(GroupTable.JOURNAL_GENERATION));
        // An excused venue's refusal starts another generation before the replay has skipped the backup's reports.
        if (!layers.isReplayingBackup(sessionId)) {
            layers.set(sessionId, SequencedSessionTable.REPLAY_END_NUMBER, layers.get(sessionId, NEXT_INBOUND_NUMBER));
            layers.set(
                    sessionId,
                    SequencedSessionTable.REPLAY_DAY,
                    layers.get(sessionId, SequencedSessionTable.LAST_REQUEST_DAY));
        }
        layers.set(sessionId, NEXT_INBOUND_NUMBER, 1);
        layers.setFlag(
                sessionId,
                SequencedSessionTable.AWAITS_FIRST_REPORT,
                layers.isSet(sessionId, SequencedSessionTable.FIRST_REPORT_HASH));
    }

    private void recordEndOfOpenPhase(int sessionId) {
        if (layers.getPhase(sessionId) == Phase.OPEN) {
            layers.set(sessionId, SequencedSessionTable.LAST_OPEN_TIME_NS, context.journalTimeNs);
            new OrderStatusRequests(fix, slots).recordEndOfConnection(sessionId);
        }
    }
}
