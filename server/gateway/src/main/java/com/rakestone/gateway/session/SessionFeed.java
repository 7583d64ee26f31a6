package com.rakestone.gateway.session;

import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.engine.api.VenueQueue;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Copies one session's requests and replicated state out of the state machine, on the engine stage's thread. */
final class SessionFeed {
    final SessionChannel channel = new SessionChannel();
    final VenueQueue queue;
    private final OutboundQueue outboundQueue;

    private final Consumer<ReplicatedSessionState> stateListener;
    private final Runnable venueWakeup;
    private ReplicatedSessionState state = ReplicatedSessionState.INITIAL;
    private long withholdingVersion;

    SessionFeed(
            VenueQueue queue,
            OutboundQueue outboundQueue,
            Consumer<ReplicatedSessionState> stateListener,
            Runnable venueWakeup) {
        this.queue = queue;
        this.outboundQueue = outboundQueue;
        this.stateListener = stateListener;
        this.venueWakeup = venueWakeup;
    }

    /** Returns the work count. */
    int poll() {
        boolean hasStateChanged = publishState();
        RequestStream stream = channel.stream;
        if (!(stream == null ? fillOutboundStream(hasStateChanged) : fillRequestStream(stream, hasStateChanged))) {
            return 0;
        }
        venueWakeup.run();
        return 1;
    }

    void publishOutage() {
        boolean isDown = outboundQueue.isDownDuringDay();
        if (channel.isDownDuringDay != isDown) {
            channel.isDownDuringDay = isDown;
        }
    }

    /** Returns whether the {@link ReplicatedSessionState} has changed. */
    @SuppressWarnings("ReferenceEquality")
    boolean publishState() {
        publishValue(channel.lastRequestNumber, queue.getLastRequestNumber());
        if (publishValue(channel.lastReportSequence, queue.getLastReportSequence())) {
            // The sequence must be visible before the flag is read, or both threads could miss each other's write.
            VarHandle.fullFence();
            if (channel.isReportWindowFull) {
                venueWakeup.run();
            }
        }
        ReplicatedSessionState newState = state.updateFrom(queue);
        if (newState == state) {
            return false;
        }
        state = newState;
        stateListener.accept(newState);
        return true;
    }

    private boolean fillRequestStream(RequestStream stream, boolean hasStateChanged) {
        if (pollWithholdingChange() || hasStateChanged) {
            stream.markWithheldRequests(queue);
        }
        return stream.fillFrom(queue);
    }

    private boolean fillOutboundStream(boolean hasStateChanged) {
        if (channel.mayConnect != outboundQueue.mayConnect()) {
            channel.mayConnect = outboundQueue.mayConnect();
        }
        if (channel.isStandingBy != outboundQueue.isStandingBy()) {
            channel.isStandingBy = outboundQueue.isStandingBy();
            venueWakeup.run();
        }
        if (outboundQueue.isInputPaused()) {
            channel.hasUnansweredCancel = outboundQueue.hasUnansweredCancel();
        }
        if (channel.isInputPaused != outboundQueue.isInputPaused()) {
            channel.isInputPaused = outboundQueue.isInputPaused();
            venueWakeup.run();
        }
        OutboundStream stream = channel.outboundStream;
        if (stream == null) {
            return false;
        }
        if (pollWithholdingChange() || hasStateChanged) {
            stream.markWithheldRequests(queue);
        }
        return stream.fillFrom(outboundQueue);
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
