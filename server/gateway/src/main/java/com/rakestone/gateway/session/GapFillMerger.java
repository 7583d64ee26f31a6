package com.rakestone.gateway.session;

import com.rakestone.protocol.OutboundMessage;
import org.jspecify.annotations.Nullable;

/**
 * Joins adjacent gap fills, and the probes that a later TestRequest supersedes, into one gap fill, because each message takes a
 * slot of the throttle. See journal/session-throttle.md.
 */
final class GapFillMerger {
    /** At a higher throttle, a slot is shorter than QuickFIX/J can take for a GapFill, which a Heartbeat avoids for a single number. */
    static final int MAX_THROTTLE = 100;

    private final OutboundMessage gapFill = new OutboundMessage();
    private boolean hasGapFill;

    private boolean hasResendRequest;
    private boolean mergesResend;

    void startConnection() {
        hasGapFill = false;
        hasResendRequest = false;
    }

    /**
     * Only the answer to a connection's first request is merged, and only if {@code endNumber} is 0, for no end. A venue
     * ignores a whole gap fill whose first number an earlier resend has consumed, and QuickFIX/J requests its next range
     * only after a message with {@code endNumber}.
     */
    void recordResendRequest(long endNumber) {
        mergesResend = !hasResendRequest && endNumber == 0;
        hasResendRequest = true;
    }

    /** Returns the result of {@link #addMessage}, or null if there is none since {@link #clear}. */
    @Nullable
    OutboundMessage findGapFill() {
        return hasGapFill ? gapFill : null;
    }

    /**
     * Returns whether {@code message}, the first of {@code stream}, can be added. A resend never joins a first transmission:
     * the venue ignores a gap fill whose first number it has taken from its queue.
     */
    boolean canAddMessage(OutboundMessage message, OutboundStream stream) {
        if (hasGapFill) {
            return areAdjacent(gapFill, message)
                    && (mergesResend || !message.isResent())
                    && (message.getType() == OutboundMessage.Type.GAP_FILL || countSupersededProbes(stream) > 0);
        }
        // A gap fill for a single probe would save no slot.
        return message.getType() == OutboundMessage.Type.GAP_FILL || countSupersededProbes(stream) > 1;
    }

    void addMessage(OutboundMessage message) {
        OutboundMessage first = hasGapFill ? gapFill : message;
        gapFill.reset(
                OutboundMessage.Type.GAP_FILL,
                first.getSequenceNumber(),
                message.getNextSequenceNumber(),
                first.getOriginalSendingTimeNs(),
                first.isResent());
        hasGapFill = true;
    }

    void clear() {
        hasGapFill = false;
    }

    /** Returns the number of messages before the last TestRequest among the probes at the start of {@code stream}. */
    private static int countSupersededProbes(OutboundStream stream) {
        int count = 0;
        OutboundMessage message;
        for (int index = 0; (message = stream.peekStoredMessage(index)) != null && isProbe(message); index++) {
            count = message.getType() == OutboundMessage.Type.TEST_REQUEST ? index : count;
        }
        return count;
    }

    /** A Heartbeat with an argument answers the venue's TestRequest. */
    private static boolean isProbe(OutboundMessage message) {
        return message.getType() == OutboundMessage.Type.TEST_REQUEST
                || (message.getType() == OutboundMessage.Type.HEARTBEAT && message.getArgument() == 0);
    }

    private static boolean areAdjacent(OutboundMessage first, OutboundMessage second) {
        return first.getNextSequenceNumber() == second.getSequenceNumber() && first.isResent() == second.isResent();
    }
}
