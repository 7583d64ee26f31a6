package com.rakestone.gateway.adapters.simulated;

import com.rakestone.gateway.session.SessionContext;
import com.rakestone.gateway.session.SessionEndpoint;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Dialer;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection to a venue selected: the direct one if it answers, otherwise one through a standby's relay. Each
 * change costs a logon and a reconciliation, so it returns to the direct path only once that is stable. See
 * journal/partial-partitions.md.
 */
final class VenueLink implements AutoCloseable {
    /** The time that a new direct attempt has to itself. */
    private static final long RELAY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long RELAY_RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The direct path, and then the relayed ones. Empty while the venue's address is unknown. */
    private final VenuePath[] paths;

    private @Nullable VenuePath selectedPath;
    private long disconnectTimeNs;

    VenueLink(SessionContext context, SessionEndpoint endpoint) {
        long intervalNs = context.silenceTimeoutNs() / VenuePath.TICKS_PER_SILENCE_TIMEOUT;
        disconnectTimeNs = context.transport().clock().nanoTime();
        paths = Stream.ofNullable(endpoint.address())
                .map(address -> new Dialer(
                        context.transport(), address, endpoint.credential(), context.bufferSizes(), intervalNs))
                .flatMap(direct -> Stream.concat(
                        Stream.of(direct),
                        context.relayAddresses().stream()
                                .map(address -> direct.createRelayDialer(address, RELAY_RETRY_INTERVAL_NS))))
                .map(dialer -> new VenuePath(dialer, intervalNs, disconnectTimeNs))
                .toArray(VenuePath[]::new);
    }

    /**
     * Returns the open connection, or null. Between two connections it returns null at least once. A relay is used only
     * while {@code isRelayAllowed} is true.
     */
    @Nullable
    Connection poll(long nowNs, boolean isRelayAllowed) {
        VenuePath alternative = probeOtherPaths(nowNs, isRelayAllowed);
        VenuePath current = selectedPath;
        if (current == null) {
            selectedPath = alternative;
            return alternative == null ? null : alternative.poll(nowNs);
        }
        Connection connection = current.poll(nowNs);
        boolean leavesRelay = current != paths[0] && (!isRelayAllowed || paths[0].isStable());
        if (connection != null && (leavesRelay || (alternative != null && current.hasFailed()))) {
            current.close();
            connection = null;
        }
        if (connection == null) {
            selectedPath = alternative;
            disconnectTimeNs = nowNs;
        }
        return connection;
    }

    /** Returns the time until a path sends a heartbeat or dials again. */
    long getTickDelayNs(long nowNs) {
        long delayNs = Long.MAX_VALUE;
        for (VenuePath path : paths) {
            delayNs = Math.min(delayNs, path.getTickDelayNs(nowNs));
        }
        return delayNs;
    }

    void recordFrame() {
        if (selectedPath != null) {
            selectedPath.recordFrame();
        }
    }

    boolean isConnected() {
        return selectedPath != null && selectedPath.isConnected();
    }

    boolean isReachable() {
        return selectedPath != null && selectedPath.isResponsive();
    }

    boolean isDirectlyReachable() {
        return paths.length > 0 && paths[0].isResponsive();
    }

    /** Returns the last failure of the direct path. */
    String getLastFailure() {
        return paths.length == 0 ? "the venue's address is unknown; run 'config apply'" : paths[0].getLastFailure();
    }

    /** Closes every connection. The next {@link #poll} starts to reconnect. */
    @Override
    public void close() {
        CloseHelper.closeAll(paths);
    }

    /** Returns the first responsive path besides the selected one. Relays are dialed as soon as that one is silent. */
    private @Nullable VenuePath probeOtherPaths(long nowNs, boolean isRelayAllowed) {
        boolean needsRelay = isRelayAllowed && !isReachable() && nowNs - disconnectTimeNs >= RELAY_DELAY_NS;
        VenuePath alternative = null;
        for (VenuePath path : paths) {
            if (path == selectedPath) {
                continue;
            }
            if (path == paths[0] || needsRelay) {
                path.probeVenue(nowNs);
            } else {
                path.close();
            }
            if (alternative == null && path.isResponsive()) {
                alternative = path;
            }
        }
        return alternative;
    }
}
