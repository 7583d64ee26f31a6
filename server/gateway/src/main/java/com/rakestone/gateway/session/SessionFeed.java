package com.rakestone.gateway.session;

import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.engine.api.VenueQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Copies one session's requests and replicated state out of the state machine, on the engine stage's thread. */
final class SessionFeed {
    final SessionChannel channel = new SessionChannel();
    final VenueQueue queue;
    private final OutboundQueue outboundQueue;
    private final long[] stagedWords;

    private final Consumer<ReplicatedSessionState> stateListener;
    private ReplicatedSessionState state = ReplicatedSessionState.INITIAL;
    private long withholdingVersion;
    private boolean hasNewReportSequence;

    SessionFeed(
            VenueQueue queue,
            OutboundQueue outboundQueue,
            long[] stagedWords,
            Consumer<ReplicatedSessionState> stateListener) {
        this.stagedWords = stagedWords;
        this.queue = queue;
        this.outboundQueue = outboundQueue;
        this.stateListener = stateListener;
    }

    /** Returns whether the venue stage must visit the session. */
    boolean poll() {
        publishNumbers();
        boolean mayWithhold = pollWithholdingChange();
        mayWithhold |= publishState();
        RequestStream stream = channel.stream;
        return stream == null ? fillOutboundStream(mayWithhold) : fillRequestStream(stream, mayWithhold);
    }

    /** As {@link #poll}, for a session that has only advanced. */
    boolean pollProgress() {
        if (channel.isInputPaused) {
            return poll();
        }
        OutboundStream outboundStream = channel.outboundStream;
        if (outboundStream != null) {
            return outboundStream.fillFrom(outboundQueue, stagedWords);
        }
        publishNumbers();
        RequestStream stream = channel.stream;
        return stream != null && stream.fillFrom(queue);
    }

    void publishOutage() {
        boolean isDown = outboundQueue.isDownDuringDay();
        if (channel.isDownDuringDay != isDown) {
            channel.isDownDuringDay = isDown;
        }
    }

    void publishNumbers() {
        publishValue(channel.lastRequestNumber, queue.getLastRequestNumber());
        hasNewReportSequence = publishValue(channel.lastReportSequence, queue.getLastReportSequence());
    }

    /**
     * Returns whether the adapter waits for the sequence of {@link #publishNumbers}. A full fence must lie between the two
     * calls, or both threads could miss each other's write.
     */
    boolean isReportSequenceAwaited() {
        return hasNewReportSequence && channel.isReportWindowFull;
    }

    /** Returns whether the {@link ReplicatedSessionState} has changed. {@link #publishNumbers} must precede it. */
    @SuppressWarnings("ReferenceEquality")
    boolean publishState() {
        ReplicatedSessionState newState = state.updateFrom(queue);
        if (newState == state) {
            return false;
        }
        state = newState;
        stateListener.accept(newState);
        return true;
    }

    private boolean fillRequestStream(RequestStream stream, boolean mayWithhold) {
        boolean hasMarked = mayWithhold && stream.markWithheldRequests(queue);
        return stream.fillFrom(queue) || hasMarked;
    }

    private boolean fillOutboundStream(boolean mayWithhold) {
        boolean hasChanged = publishConnectionFlags();
        OutboundStream stream = channel.outboundStream;
        if (stream == null) {
            return hasChanged;
        }
        hasChanged |= mayWithhold && stream.markWithheldRequests(queue);
        return stream.fillFrom(outboundQueue, stagedWords) || hasChanged;
    }

    /** Returns whether one has changed. */
    private boolean publishConnectionFlags() {
        boolean mayConnect = outboundQueue.mayConnect();
        boolean isStandingBy = outboundQueue.isStandingBy();
        boolean isInputPaused = outboundQueue.isInputPaused();
        if (isInputPaused) {
            channel.hasUnansweredCancel = outboundQueue.hasUnansweredCancel();
        }
        if (channel.mayConnect == mayConnect
                && channel.isStandingBy == isStandingBy
                && channel.isInputPaused == isInputPaused) {
            return false;
        }
        channel.mayConnect = mayConnect;
        channel.isStandingBy = isStandingBy;
        channel.isInputPaused = isInputPaused;
        return true;
    }

    private boolean pollWithholdingChange() {
        long previousVersion = withholdingVersion;
        withholdingVersion = queue.getWithholdingVersion();
        return withholdingVersion != previousVersion;
    }

    private static boolean publishValue(AtomicLong target, long value) {
        boolean hasChanged = target.getPlain() != value;
        if (hasChanged) {
            target.setRelease(value);
        }
        return hasChanged;
    }
}
