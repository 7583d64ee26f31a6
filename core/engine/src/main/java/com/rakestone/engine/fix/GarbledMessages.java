package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SequencedSessionTable.GARBLED_COUNT;
import static com.rakestone.engine.fix.SequencedSessionTable.GARBLED_NUMBER;
import static com.rakestone.engine.fix.SequencedSessionTable.NEXT_INBOUND_NUMBER;
import static com.rakestone.engine.fix.SequencedSessionTable.UNNUMBERED_GARBLED_COUNT;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.BreakCause;

/** Skips a message that the venue cannot send intact, which would otherwise hide every later one. */
final class GarbledMessages {
    private static final int MAX_GARBLED_COUNT = 3;

    private final FixServices fix;
    private final EngineServices services;

    private final SequencedSessionTable layers;

    GarbledMessages(FixServices fix) {
        this.fix = fix;
        services = fix.services;

        layers = fix.sequencedSessions;
    }

    void applyInput(int sessionId, InboundMessage message) {
        if (!layers.isLoggedOn(sessionId)) {
            return;
        }
        long number = layers.get(sessionId, NEXT_INBOUND_NUMBER);
        if (layers.get(sessionId, GARBLED_NUMBER) != number) {
            layers.set(sessionId, GARBLED_NUMBER, number);
            layers.set(sessionId, GARBLED_COUNT, 0);
            layers.set(sessionId, UNNUMBERED_GARBLED_COUNT, 0);
        }

        if (message.sequenceNumber == number) {
            if (layers.add(sessionId, GARBLED_COUNT, 1) >= MAX_GARBLED_COUNT) {
                layers.set(sessionId, NEXT_INBOUND_NUMBER, number + 1);
                if (message.argument == 0) {
                    fix.sequencedSessions.recordDiscardedReports(sessionId);
                    raiseBreak(
                            sessionId,
                            number,
                            "the message was garbled on " + MAX_GARBLED_COUNT + " connections: " + message.text);
                }
            }
        } else if (layers.isSet(sessionId, SequencedSessionTable.GAP_END_NUMBER) && !isBlocked(sessionId)) {
            layers.add(sessionId, UNNUMBERED_GARBLED_COUNT, 1);
            if (isBlocked(sessionId)) {
                // An earlier break would hide that a resync discards this number.
                services.alarms().endBreak(sessionId);
                raiseBreak(
                        sessionId,
                        number,
                        "garbled input has ended " + MAX_GARBLED_COUNT + " resends of it; 'session resync' skips it: "
                                + message.text);
            }
        }
    }

    /** Input without the expected number may only precede an intact message, so its skip needs the operator's resync. */
    void applyResync(int sessionId) {
        if (isBlocked(sessionId)) {
            layers.add(sessionId, NEXT_INBOUND_NUMBER, 1);
            fix.sequencedSessions.recordDiscardedReports(sessionId);
            services.alarms()
                    .raiseReconciliationNeeded(
                            sessionId, "the resync has skipped MsgSeqNum " + layers.get(sessionId, GARBLED_NUMBER));
        }
    }

    private boolean isBlocked(int sessionId) {
        return layers.get(sessionId, GARBLED_NUMBER) == layers.get(sessionId, NEXT_INBOUND_NUMBER)
                && layers.get(sessionId, UNNUMBERED_GARBLED_COUNT) >= MAX_GARBLED_COUNT;
    }

    private void raiseBreak(int sessionId, long number, String problem) {
        services.alarms().raiseBreak(sessionId, BreakCause.REPORTS_UNAVAILABLE, number, problem);
    }
}
