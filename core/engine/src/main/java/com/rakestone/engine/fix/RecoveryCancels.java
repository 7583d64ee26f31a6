package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SequencedSessionTable.LAST_ASSIGNED_NUMBER;

import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import java.util.concurrent.TimeUnit;

/**
 * Sends cancels while a recovery lasts. Slots still follow the order of the requests, so each cancel follows its order, and
 * its answer is applied in sequence, after every earlier report. See journal/bugs/fix-cancel-waits-for-recovery.md.
 */
final class RecoveryCancels {
    /** A usual recovery ends sooner, and then neither resends a request nor treats one as in doubt. */
    private static final long MIN_RECOVERY_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final FixServices fix;
    private final State state;
    private final SequencedSessionTable layers;
    private final Connections connections;

    RecoveryCancels(FixServices fix, Connections connections) {
        this.fix = fix;
        this.connections = connections;
        state = fix.state;
        layers = fix.sequencedSessions;
    }

    /** Follows each timer entry, because it scans the waiting requests. */
    void sendCancels(int sessionId) {
        if (!hasDelayedCancel(sessionId)) {
            return;
        }
        // The venue processes no cancel before the numbers that it has requested.
        new Resends(fix).startDeferredResend(sessionId);
        state.backlog.numberAllRequests(sessionId);
        long lastNumber = findLastCancel(sessionId);
        fix.slots.assignRequestSlotsUpTo(sessionId, lastNumber);
        if (layers.get(sessionId, LAST_ASSIGNED_NUMBER) < lastNumber) {
            fix.slots.sendTestRequest(sessionId);
        }
    }

    /** Returns whether a Heartbeat above the gap must confirm slots, because cancels may need their part of the window. */
    boolean needsConfirmation(int sessionId) {
        return hasDelayedCancel(sessionId) && findFirstWaitingNumber(sessionId) != VenueQueue.NO_REQUEST;
    }

    /** A restore first has to find the venue's numbering, and then cancels every order itself. */
    private boolean hasDelayedCancel(int sessionId) {
        return layers.getPhase(sessionId) == Phase.RECOVERING
                && state.sessions.isSet(sessionId, SessionTable.UNANSWERED_CANCEL_COUNT)
                && connections.getRecoveryDurationNs(sessionId) >= MIN_RECOVERY_DURATION_NS
                && !state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)
                && !layers.isReplayingBackup(sessionId);
    }

    /** Returns 0 if no cancel waits. After a cold start, the recovery must first show whether another request was sent. */
    private long findLastCancel(int sessionId) {
        long lastNumber = 0;
        for (long number = findFirstWaitingNumber(sessionId);
                number != VenueQueue.NO_REQUEST;
                number = state.requests.findNextNumber(sessionId, number)) {
            int kind = state.requests.getInt(state.requests.findRow(sessionId, number), RequestTable.KIND);
            if (kind == RequestTable.CANCEL) {
                lastNumber = number;
            } else if (kind != RequestTable.END_OF_DAY && mayBeInLostHistory(sessionId, number)) {
                break;
            }
        }
        return lastNumber;
    }

    private boolean mayBeInLostHistory(int sessionId, long number) {
        return number < state.sessions.get(sessionId, SessionTable.FIRST_UNKNOWN_NUMBER);
    }

    private long findFirstWaitingNumber(int sessionId) {
        return state.requests.findNextNumber(sessionId, layers.get(sessionId, LAST_ASSIGNED_NUMBER));
    }
}
