package com.rakestone.gateway.session;

import com.rakestone.engine.api.VenueQueue;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Copies one session's requests and replicated state out of the state machine, on the engine stage's thread. */
final class SessionFeed {
    final SessionChannel channel = new SessionChannel();
    final VenueQueue queue;

    private final Consumer<ReplicatedSessionState> stateListener;
    private final Runnable venueWakeup;
    private ReplicatedSessionState state = ReplicatedSessionState.INITIAL;
    private long withholdingVersion;

    SessionFeed(VenueQueue queue, Consumer<ReplicatedSessionState> stateListener, Runnable venueWakeup) {
        this.queue = queue;
        this.stateListener = stateListener;
        this.venueWakeup = venueWakeup;
    }

    /** Returns the work count. */
    int poll() {
        boolean hasStateChanged = publishState();
        RequestStream stream = channel.stream;
        if (stream == null) {
            return 0;
        }
        if (hasStateChanged || withholdingVersion != queue.getWithholdingVersion()) {
            withholdingVersion = queue.getWithholdingVersion();
            stream.markWithheldRequests(queue);
        }
        if (!stream.fillFrom(queue)) {
            return 0;
        }
        venueWakeup.run();
        return 1;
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

    private static boolean publishValue(AtomicLong target, long value) {
        boolean hasChanged = target.getPlain() != value;
        if (hasChanged) {
            target.setRelease(value);
        }
        return hasChanged;
    }
}
