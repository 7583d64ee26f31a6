package com.rakestone.gateway.adapters.simulated;

import com.rakestone.gateway.session.SessionContext;
import com.rakestone.gateway.session.SessionEndpoint;
import com.rakestone.protocol.sbe.VenueHeartbeatEncoder;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.IntervalTimer;
import com.rakestone.transport.MultipathDialer;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Keeps a connection to a venue open, and measures with heartbeats whether the venue answers on it. */
final class VenueLink implements AutoCloseable {
    private static final int TICKS_PER_SILENCE_TIMEOUT = 5;

    /** A silent connection is replaced, rather than left to TCP's retransmission backoff. */
    private static final long CONNECTION_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final @Nullable MultipathDialer dialer;
    private final long connectionTimeoutTickCount;
    private final IntervalTimer heartbeatTimer;
    private @Nullable Connection connection;
    private int silentTickCount;

    VenueLink(SessionContext context, SessionEndpoint endpoint) {
        long intervalNs = context.silenceTimeoutNs() / TICKS_PER_SILENCE_TIMEOUT;
        dialer = endpoint.address() == null
                ? null
                : new MultipathDialer(
                        new Dialer(
                                context.transport(),
                                endpoint.address(),
                                endpoint.credential(),
                                context.bufferSizes(),
                                intervalNs),
                        context.relayAddresses(),
                        context.transport().clock().nanoTime());
        connectionTimeoutTickCount = Math.max(2 * TICKS_PER_SILENCE_TIMEOUT, CONNECTION_TIMEOUT_NS / intervalNs);
        heartbeatTimer =
                new IntervalTimer(intervalNs, context.transport().clock().nanoTime());
    }

    /** Returns the open connection, or null. Between two connections it returns null at least once. */
    @Nullable
    Connection poll(long nowNs, boolean isRelayAllowed) {
        connection = dialer == null ? null : dialer.poll(nowNs, isRelayAllowed);
        if (connection == null) {
            silentTickCount = 0;
        } else if (heartbeatTimer.pollTick(nowNs)) {
            connection.claim(VenueHeartbeatEncoder.TEMPLATE_ID, VenueHeartbeatEncoder.BLOCK_LENGTH);
            if (++silentTickCount > connectionTimeoutTickCount) {
                connection.close("the venue answers no heartbeat");
            }
        }
        return connection;
    }

    void recordFrame() {
        silentTickCount = 0;
    }

    boolean isConnected() {
        return connection != null && connection.isOpen();
    }

    boolean isReachable() {
        return isConnected() && silentTickCount <= TICKS_PER_SILENCE_TIMEOUT;
    }

    String getLastFailure() {
        return dialer == null ? "the venue's address is unknown; run 'config apply'" : dialer.getLastFailure();
    }

    /** Closes the connection. The next {@link #poll} starts to reconnect. */
    @Override
    public void close() {
        CloseHelper.close(dialer);
    }
}
