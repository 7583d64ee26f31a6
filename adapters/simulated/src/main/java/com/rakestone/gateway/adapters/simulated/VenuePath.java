package com.rakestone.gateway.adapters.simulated;

import com.rakestone.protocol.sbe.VenueHeartbeatEncoder;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.FrameHandler;
import com.rakestone.transport.IntervalTimer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One way to a venue, direct or relayed. It measures with heartbeats whether the venue answers on its connection. */
final class VenuePath implements AutoCloseable {
    static final int TICKS_PER_SILENCE_TIMEOUT = 5;

    /** A silent connection is replaced, rather than left to TCP's retransmission backoff. */
    private static final long CONNECTION_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long STABLE_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    private final Dialer dialer;
    private final long tickIntervalNs;
    private final long connectionTimeoutTickCount;
    private final long stableTickCount;
    private final IntervalTimer heartbeatTimer;
    private final FrameHandler frameRecorder = (type, buffer, offset, length) -> {
        recordFrame();
        return true;
    };
    private @Nullable Connection connection;
    private int silentTickCount;
    private long responsiveTickCount;

    VenuePath(Dialer dialer, long tickIntervalNs, long nowNs) {
        this.dialer = dialer;
        this.tickIntervalNs = tickIntervalNs;
        connectionTimeoutTickCount = Math.max(2 * TICKS_PER_SILENCE_TIMEOUT, CONNECTION_TIMEOUT_NS / tickIntervalNs);
        stableTickCount = Math.max(2 * TICKS_PER_SILENCE_TIMEOUT, STABLE_DURATION_NS / tickIntervalNs);
        heartbeatTimer = new IntervalTimer(tickIntervalNs, nowNs);
    }

    /** As {@link Dialer#poll}. The caller reads and flushes the connection. */
    @Nullable
    Connection poll(long nowNs) {
        connection = dialer.poll(nowNs);
        if (connection == null) {
            silentTickCount = 0;
            responsiveTickCount = 0;
        } else if (heartbeatTimer.pollTick(nowNs)) {
            connection.claim(VenueHeartbeatEncoder.TEMPLATE_ID, VenueHeartbeatEncoder.BLOCK_LENGTH);
            if (++silentTickCount > connectionTimeoutTickCount) {
                connection.close("the venue answers no heartbeat");
            }
            responsiveTickCount = isResponsive() ? responsiveTickCount + 1 : 0;
        }
        return connection;
    }

    /** Keeps a connection open that carries only heartbeats. */
    void probeVenue(long nowNs) {
        Connection probe = poll(nowNs);
        if (probe != null) {
            probe.flush();
            probe.poll(frameRecorder);
        }
    }

    long getTickDelayNs(long nowNs) {
        return connection == null ? tickIntervalNs : heartbeatTimer.getDelayNs(nowNs);
    }

    void recordFrame() {
        silentTickCount = 0;
    }

    boolean isConnected() {
        return connection != null && connection.isOpen();
    }

    boolean isResponsive() {
        return isConnected() && silentTickCount <= TICKS_PER_SILENCE_TIMEOUT;
    }

    /** Returns whether the connection is closed, or has been silent for twice the silence timeout. */
    boolean hasFailed() {
        return !isConnected() || silentTickCount > 2 * TICKS_PER_SILENCE_TIMEOUT;
    }

    boolean isStable() {
        return isResponsive() && responsiveTickCount >= stableTickCount;
    }

    String getLastFailure() {
        return dialer.getLastFailure();
    }

    /** Closes the connection or abandons the attempt. A later {@link #poll} starts a new one. */
    @Override
    public void close() {
        if (!dialer.isIdle()) {
            dialer.reset();
            connection = null;
        }
    }
}
