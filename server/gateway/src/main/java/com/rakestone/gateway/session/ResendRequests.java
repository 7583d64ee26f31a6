package com.rakestone.gateway.session;

import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.InboundType;

/**
 * Selects the range of each ResendRequest, and decides when the next one is due. The state machine knows only the first
 * missing number, and ignores a request for another once the gap has closed. See journal/fix-resend-requests.md.
 */
final class ResendRequests {
    private static final int TICKS_PER_SECOND = 1000 / SequencedSession.TIMER_INTERVAL_MS;

    /** A venue may have to fetch the messages from an archive, and serves a repeated request in full again. */
    private static final int START_TIMEOUT_TICKS = 5 * TICKS_PER_SECOND;

    /** Applies if the venue has paused within the range, or may have dropped the request. */
    private static final int STALL_TIMEOUT_TICKS = TICKS_PER_SECOND;

    private static final int MAX_TIMEOUT_TICKS = 60 * TICKS_PER_SECOND;

    /** No venue states its limit in a standard way, so each failed request divides the range by this. */
    private static final int RANGE_DIVISOR = 4;

    /** A failure may have had another cause, so the range grows again after this many complete resends. */
    private static final int COMPLETIONS_PER_INCREASE = 16;

    /** The pauses between this many rejected requests add up to 25 s, which outlasts a venue's rate limit. */
    private static final int MAX_FAILURE_COUNT = 8;

    private final int configuredCount;
    private long maxCount;
    private long highestNumber;

    /** The MsgSeqNum of the request that is awaited; 0 without one. */
    private long requestNumber;

    private long beginNumber;
    private long requestedCount;

    /** The last number of any request that the venue may still be serving. */
    private long endNumber;

    private State state = State.WAITING;
    private int idleTickCount;

    /** The requests in a row that have not delivered their first message. */
    private int failureCount;

    private int completionCount;
    private boolean isRefusalDue;

    private enum State {
        WAITING(START_TIMEOUT_TICKS),
        /** The request's own number was gap-filled, or the resend has omitted its first message. */
        DOUBTFUL(STALL_TIMEOUT_TICKS),
        RECEIVING(STALL_TIMEOUT_TICKS),
        REJECTED(1);

        final int timeoutTickCount;

        State(int timeoutTickCount) {
            this.timeoutTickCount = timeoutTickCount;
        }
    }

    ResendRequests(int maxCount) {
        configuredCount = maxCount;
        this.maxCount = maxCount;
    }

    /** Starts a connection, or follows a reset. The failures carry over, because a venue may refuse a request with a Logout. */
    void startNumbering() {
        requestNumber = 0;
        endNumber = 0;
        highestNumber = 0;
    }

    /** Returns the EndSeqNo of a request from {@code firstNumber}, or 0 for all that the venue has sent. */
    long selectEndNumber(long firstNumber, ReorderBuffer keptMessages) {
        long lastNumber = firstNumber + maxCount - 1;
        long gapEndNumber = keptMessages.findGapEnd(firstNumber, lastNumber + 1);
        return gapEndNumber == 0 && (highestNumber > lastNumber || failureCount > 0)
                ? Math.min(lastNumber, Math.max(firstNumber, highestNumber))
                : gapEndNumber;
    }

    void observeOutput(OutboundMessage message) {
        if (message.getType() == OutboundMessage.Type.RESEND_REQUEST) {
            long lastNumber = message.getResendEndNumber() == 0 ? highestNumber : message.getResendEndNumber();
            requestNumber = message.getSequenceNumber();
            beginNumber = message.getArgument();
            requestedCount = Math.max(1, lastNumber - beginNumber + 1);
            endNumber = Math.max(endNumber, lastNumber);
            state = State.WAITING;
            idleTickCount = 0;
        } else if (message.getSequenceNumber() == requestNumber && state == State.WAITING) {
            state = State.DOUBTFUL;
        }
    }

    void observeInput(InboundMessage message) {
        if (message.type == InboundType.LOGON && !message.isPossibleDuplicate) {
            startNumbering();
        }
        highestNumber = Math.max(highestNumber, message.sequenceNumber);
        if (requestNumber == 0) {
            return;
        }
        if (message.isPossibleDuplicate || message.type == InboundType.GAP_FILL) {
            observeResentMessage(message);
        } else if (message.type == InboundType.MESSAGE_REJECT && message.argument == requestNumber) {
            state = State.REJECTED;
            idleTickCount = 0;
            // The venue will not serve this range, so its end says nothing about the next.
            endNumber = beginNumber;
        } else if (message.type == InboundType.LOGOUT && state != State.RECEIVING) {
            recordFailure();
            requestNumber = 0;
        }
    }

    /** Returns whether every requested number is below {@code expectedNumber}, once for each request. */
    boolean pollCompletion(long expectedNumber) {
        if (requestNumber == 0 || expectedNumber <= endNumber) {
            return false;
        }
        requestNumber = 0;
        failureCount = 0;
        endNumber = 0;
        if (++completionCount % COMPLETIONS_PER_INCREASE == 0) {
            maxCount = Math.min(configuredCount, RANGE_DIVISOR * maxCount);
        }
        return true;
    }

    /** Counts a tick in which input could be read. Returns whether the request has timed out, once for each request. */
    boolean pollTimeout() {
        long timeoutTickCount = (long) state.timeoutTickCount << Math.min(failureCount, MAX_FAILURE_COUNT);
        if (requestNumber == 0 || ++idleTickCount < Math.min(MAX_TIMEOUT_TICKS, timeoutTickCount)) {
            return false;
        }
        if (state == State.RECEIVING) {
            endNumber = 0;
        } else {
            recordFailure();
        }
        requestNumber = 0;
        return true;
    }

    /** Returns whether the venue has refused even a single message, since the last call. */
    boolean pollRefusal() {
        boolean wasDue = isRefusalDue;
        isRefusalDue = false;
        return wasDue;
    }

    private void observeResentMessage(InboundMessage message) {
        idleTickCount = 0;
        long nextNumber = message.type == InboundType.GAP_FILL ? message.argument : message.sequenceNumber + 1;
        if (message.sequenceNumber <= beginNumber && nextNumber > beginNumber) {
            state = State.RECEIVING;
            failureCount = 0;
        } else if (message.sequenceNumber > beginNumber && state == State.WAITING) {
            state = State.DOUBTFUL;
        }
    }

    /** After the failure of a single message, the length was not the cause, so the search starts again. */
    private void recordFailure() {
        failureCount++;
        completionCount = 0;
        isRefusalDue |= requestedCount == 1 && failureCount >= MAX_FAILURE_COUNT;
        maxCount = requestedCount == 1 ? configuredCount : Math.floorDiv(requestedCount - 1, RANGE_DIVISOR) + 1;
    }
}
