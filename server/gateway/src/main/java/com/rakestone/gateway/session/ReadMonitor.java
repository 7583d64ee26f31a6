package com.rakestone.gateway.session;

import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.Reason;

/**
 * Counts the timer ticks since a message that needs an answer was written, until the venue proves that it reads the
 * connection. A fill or an unrequested Heartbeat proves only that it writes.
 */
final class ReadMonitor {
    /** The first tick can directly follow a request, so these are 0.2 to 0.4 s and 1 to 1.2 s after it. */
    private static final int PROBE_TICK_COUNT = 2;

    private static final int DOWN_TICK_COUNT = 6;

    /** Added to two heartbeat intervals, because the answer may be behind a burst of the venue's reports. */
    private static final int DISCONNECT_MARGIN_MS = 10_000;

    private final int disconnectTickCount;
    private boolean isAwaitingAnswer;
    private int tickCount;

    ReadMonitor(int heartbeatIntervalMs, int tickIntervalMs) {
        disconnectTickCount = (2 * heartbeatIntervalMs + DISCONNECT_MARGIN_MS) / tickIntervalMs;
    }

    /** Takes each written request and TestRequest. */
    void recordRequest() {
        isAwaitingAnswer = true;
    }

    void observeMessage(InboundMessage message) {
        if (isAwaitingAnswer && isAnswer(message)) {
            reset();
        }
    }

    void recordTick() {
        tickCount += isAwaitingAnswer ? 1 : 0;
    }

    void reset() {
        isAwaitingAnswer = false;
        tickCount = 0;
    }

    /** A venue may be slow to answer a request, so it also gets a {@link OutboundMessage.Type#TEST_REQUEST}. */
    boolean isProbeDue() {
        return tickCount == PROBE_TICK_COUNT;
    }

    boolean isSessionDown() {
        return tickCount >= DOWN_TICK_COUNT;
    }

    boolean isDisconnectDue() {
        return tickCount > disconnectTickCount;
    }

    /** A resent message answers a ResendRequest. */
    private static boolean isAnswer(InboundMessage message) {
        return switch (message.type) {
            case PENDING, ACCEPTED, REJECTED, DUPLICATE_ORDER, REPLACED, REPLACE_REJECTED, CANCEL_REJECTED -> true;
            case LOGON, RESEND_REQUEST, MESSAGE_REJECT -> true;
            case HEARTBEAT -> message.argument > 0;
            case CANCELED -> message.reason == Reason.NONE || message.isPossibleDuplicate;
            default -> message.isPossibleDuplicate;
        };
    }
}
