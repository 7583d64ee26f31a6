package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.ResendRangeTable.REFUSED_END_NUMBER;
import static com.rakestone.engine.fix.ResendRangeTable.REFUSED_FIRST_NUMBER;
import static com.rakestone.engine.fix.SequencedSessionTable.GAP_END_NUMBER;
import static com.rakestone.engine.fix.SequencedSessionTable.NEXT_INBOUND_NUMBER;

import com.rakestone.engine.state.Alarms;
import com.rakestone.protocol.sbe.BreakCause;

/** Lets the operator skip a gap that the venue refuses to resend. The refusal may be temporary, so nothing else skips it. */
final class RefusedResends {
    private final Alarms alarms;
    private final SequencedSessionTable layers;
    private final ResendRangeTable ranges;
    private final Connections connections;

    RefusedResends(FixServices fix, Connections connections) {
        this.connections = connections;
        alarms = fix.services.alarms();
        layers = fix.sequencedSessions;
        ranges = fix.resendRanges;
    }

    void applyRefusal(int sessionId) {
        if (!layers.isLoggedOn(sessionId) || !layers.isSet(sessionId, GAP_END_NUMBER) || isBlocked(sessionId)) {
            return;
        }
        long firstNumber = layers.get(sessionId, NEXT_INBOUND_NUMBER);
        long endNumber = Math.max(firstNumber + 1, layers.get(sessionId, GAP_END_NUMBER));
        ranges.setValue(sessionId, REFUSED_FIRST_NUMBER, firstNumber);
        ranges.setValue(sessionId, REFUSED_END_NUMBER, endNumber);
        // An earlier break would hide that a resync discards these numbers.
        alarms.endBreak(sessionId);
        alarms.raiseBreak(
                sessionId,
                BreakCause.REPORTS_UNAVAILABLE,
                firstNumber,
                "the venue does not resend MsgSeqNum " + firstNumber + " to " + (endNumber - 1)
                        + "; 'session resync' skips them");
    }

    /** The connection ends, because its adapter would still wait for the skipped numbers. */
    void applyResync(int sessionId) {
        if (isBlocked(sessionId)) {
            long endNumber = ranges.getValue(sessionId, REFUSED_END_NUMBER);
            alarms.raiseReconciliationNeeded(
                    sessionId,
                    "the resync has skipped MsgSeqNum " + layers.get(sessionId, NEXT_INBOUND_NUMBER) + " to "
                            + (endNumber - 1));
            connections.endConnection(sessionId);
            layers.set(sessionId, NEXT_INBOUND_NUMBER, endNumber);
            layers.recordDiscardedReports(sessionId);
        }
        ranges.setValue(sessionId, REFUSED_FIRST_NUMBER, 0);
    }

    private boolean isBlocked(int sessionId) {
        return ranges.getValue(sessionId, REFUSED_FIRST_NUMBER) == layers.get(sessionId, NEXT_INBOUND_NUMBER);
    }
}
