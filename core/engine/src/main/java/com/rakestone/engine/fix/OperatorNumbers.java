package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SequencedSessionTable.CONFIRMED_SLOT;
import static com.rakestone.engine.fix.SequencedSessionTable.NEXT_INBOUND_NUMBER;
import static com.rakestone.engine.fix.SequencedSessionTable.NEXT_SLOT;
import static com.rakestone.engine.fix.SequencedSessionTable.REPETITION_END_NUMBER;

import com.rakestone.engine.table.Column;
import com.rakestone.protocol.InboundMessage;
import java.util.List;

/** Continues a session at the numbers that an operator has agreed with the venue. */
final class OperatorNumbers {
    /** The evidence for another numbering, which would override the operator's at the next logon. */
    private static final List<Column> RESET_COLUMNS = List.of(
            SequencedSessionTable.HAS_NUMBERING_BREAK,
            SequencedSessionTable.MAY_NEED_RESET,
            SequencedSessionTable.HAS_RENUMBERED_REFUSAL,
            SequencedSessionTable.PREVIOUS_NEXT_SLOT,
            SequencedSessionTable.REFUSAL_COUNT);

    private final FixServices fix;
    private final SequencedSessionTable layers;
    private final Connections connections;

    OperatorNumbers(FixServices fix, Connections connections) {
        this.fix = fix;
        this.connections = connections;
        layers = fix.sequencedSessions;
    }

    /** A number of 0 stays as it is. */
    void setNumbers(int sessionId, long outboundNumber, long inboundNumber) {
        connections.abandonConnection(sessionId);
        connections.clearPendingReset(sessionId);
        RESET_COLUMNS.forEach(column -> layers.set(sessionId, column, 0));
        if (outboundNumber != 0 && outboundNumber != layers.get(sessionId, NEXT_SLOT)) {
            setOutboundNumber(sessionId, outboundNumber);
        }
        if (inboundNumber != 0 && inboundNumber != layers.get(sessionId, NEXT_INBOUND_NUMBER)) {
            setInboundNumber(sessionId, inboundNumber);
        }
    }

    /** An earlier connection may still deliver an unconfirmed order, so its cancel must not get a lower number. */
    private void setOutboundNumber(int sessionId, long number) {
        fix.slots.recordStaleSlots(
                sessionId, layers.get(sessionId, CONFIRMED_SLOT) + 1, layers.get(sessionId, NEXT_SLOT));
        fix.slots.continueAt(sessionId, number);
    }

    /**
     * Gives PossResend to a resent message that may have been applied before its number was lowered. Any other message in
     * sequence shows that the resend has ended, or that the venue uses those numbers for new messages.
     */
    static void markRepetition(SequencedSessionTable layers, int sessionId, InboundMessage message) {
        long endNumber = layers.get(sessionId, REPETITION_END_NUMBER);
        if (message.isPossibleDuplicate && message.sequenceNumber < endNumber) {
            message.isPossibleResend = true;
        } else if (endNumber != 0) {
            layers.set(sessionId, REPETITION_END_NUMBER, 0);
        }
    }

    /** A higher number skips reports. A lower one means that the venue has lost its latest, or repeats them. */
    private void setInboundNumber(int sessionId, long number) {
        long previousNumber = layers.get(sessionId, NEXT_INBOUND_NUMBER);
        if (number == 1) {
            fix.slots.restartInboundNumbering(sessionId);
        }
        layers.set(sessionId, NEXT_INBOUND_NUMBER, number);
        layers.set(
                sessionId,
                REPETITION_END_NUMBER,
                Math.max(previousNumber, layers.get(sessionId, REPETITION_END_NUMBER)));
        layers.recordDiscardedReports(sessionId);
        fix.services
                .alarms()
                .raiseReconciliationNeeded(
                        sessionId,
                        "an operator has changed the expected MsgSeqNum from " + previousNumber + " to " + number);
    }
}
