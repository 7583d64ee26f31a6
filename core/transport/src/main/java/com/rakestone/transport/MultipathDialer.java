package com.rakestone.transport;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection to a target open: a direct one if possible, otherwise one through the first {@link Relay} that
 * reaches the target. It returns to the direct path as soon as a handshake on it succeeds.
 */
public final class MultipathDialer implements AutoCloseable {
    /** The time that the direct attempt has to itself. */
    private static final long RELAY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long RELAY_RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Dialer directDialer;
    private final Dialer[] relayDialers;
    private @Nullable Dialer activeDialer;
    private long disconnectTimeNs;

    public MultipathDialer(Dialer directDialer, List<InetSocketAddress> relayAddresses, long nowNs) {
        this.directDialer = directDialer;
        relayDialers = relayAddresses.stream()
                .map(address -> directDialer.createRelayDialer(address, RELAY_RETRY_INTERVAL_NS))
                .toArray(Dialer[]::new);
        disconnectTimeNs = nowNs;
    }

    /** As {@link Dialer#poll}. A relay is dialed only while {@code isRelayAllowed} is true. */
    public @Nullable Connection poll(long nowNs, boolean isRelayAllowed) {
        Connection direct = directDialer.poll(nowNs);
        if (activeDialer == null) {
            return direct != null ? selectDialer(directDialer, direct) : dialRelays(nowNs, isRelayAllowed);
        }
        Connection connection = direct;
        if (activeDialer != directDialer) {
            connection = direct == null ? activeDialer.poll(nowNs) : null;
        }
        if (connection == null) {
            disconnectTimeNs = nowNs;
            return selectDialer(null, null);
        }
        return connection;
    }

    /** Returns the last failure of the direct path. */
    public String getLastFailure() {
        return directDialer.getLastFailure();
    }

    /** Closes the connection and abandons every attempt. A later {@link #poll} starts anew. */
    @Override
    public void close() {
        directDialer.close();
        for (Dialer dialer : relayDialers) {
            dialer.close();
        }
    }

    private @Nullable Connection dialRelays(long nowNs, boolean isRelayAllowed) {
        if (!isRelayAllowed || nowNs - disconnectTimeNs < RELAY_DELAY_NS) {
            return selectDialer(null, null);
        }
        for (Dialer dialer : relayDialers) {
            Connection connection = dialer.poll(nowNs);
            if (connection != null) {
                return selectDialer(dialer, connection);
            }
        }
        return null;
    }

    /** Ends the attempts of the other relays, and returns {@code connection}. */
    private @Nullable Connection selectDialer(@Nullable Dialer selected, @Nullable Connection connection) {
        activeDialer = selected;
        for (Dialer dialer : relayDialers) {
            if (dialer != selected && !dialer.isIdle()) {
                dialer.reset();
            }
        }
        return connection;
    }
}
