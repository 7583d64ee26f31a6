package com.rakestone.gateway.session;

import com.rakestone.transport.TransportContext;
import org.jspecify.annotations.Nullable;

/** Reads a session's counters from its venue without a logon, so it fences no primary and cancels no order. */
public interface SessionProbe extends AutoCloseable {
    /** The epoch of the session's latest logon, and the last request that the venue has processed. */
    record Counters(long epoch, long lastRequestNumber) {}

    /** Creates the probe of one session. */
    @FunctionalInterface
    interface Factory {
        SessionProbe createProbe(TransportContext transport, SessionEndpoint endpoint);
    }

    /** Returns null until the venue has answered. */
    @Nullable
    Counters pollCounters(long nowNs);

    String getLastFailure();

    @Override
    void close();
}
