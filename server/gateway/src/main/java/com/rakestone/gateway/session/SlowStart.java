package com.rakestone.gateway.session;

import com.rakestone.protocol.OutboundMessage;
import java.util.concurrent.TimeUnit;

/**
 * Limits a session's unconfirmed requests after a takeover. Every session then has a backlog, and the first to open would
 * queue all of theirs at the venue and in the journal, ahead of the others' recovery. The window grows with time alone, so
 * no other session and no silent venue can keep it closed. See journal/failover-time.md.
 */
final class SlowStart {
    static final int INITIAL_WINDOW = 256;
    static final long NS_PER_ADDED_SLOT = TimeUnit.MILLISECONDS.toNanos(1) / 16;

    /** The window then exceeds the state machine's. */
    static final long DURATION_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private enum State {
        INACTIVE,
        AWAITING_REQUEST,
        ACTIVE
    }

    private State state = State.INACTIVE;
    private long startTimeNs;

    void recordTakeover() {
        state = State.AWAITING_REQUEST;
    }

    /** A resent request is older than any backlog, so it never waits. */
    boolean delaysMessage(OutboundMessage message, OutboundStream stream, long nowNs) {
        if (state == State.INACTIVE || !message.hasRequest() || message.isPossibleDuplicate()) {
            return false;
        }
        if (state == State.AWAITING_REQUEST) {
            state = State.ACTIVE;
            startTimeNs = nowNs;
        } else if (nowNs - startTimeNs >= DURATION_NS) {
            state = State.INACTIVE;
            return false;
        }
        return message.getSequenceNumber() - stream.getConfirmedSlot()
                > INITIAL_WINDOW + (nowNs - startTimeNs) / NS_PER_ADDED_SLOT;
    }
}
