package com.rakestone.gateway.monitoring;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.ssl.SslConnection;

/**
 * Bounds the open connections and their unsent response bytes. Past a bound it closes the connection that has gone the
 * longest without a response, because refusing new ones would let stalled clients block a probe. Thread-safe.
 */
final class ConnectionLimiter implements Connection.Listener {
    private final int maxConnectionCount;
    private final long maxUnsentBytes;

    /** In the order of each connection's opening or last response. */
    private final Map<Connection, Integer> unsentBytesByConnection = new LinkedHashMap<>();

    private long totalUnsentBytes;

    ConnectionLimiter(int maxConnectionCount, long maxUnsentBytes) {
        this.maxConnectionCount = maxConnectionCount;
        this.maxUnsentBytes = maxUnsentBytes;
    }

    @Override
    public void onOpened(Connection connection) {
        // The HTTP connection inside a TLS connection opens with it, and is the one that counts.
        if (!(connection instanceof SslConnection)) {
            closeConnections(addConnection(connection, 0));
        }
    }

    @Override
    public synchronized void onClosed(Connection connection) {
        totalUnsentBytes -= Objects.requireNonNullElse(unsentBytesByConnection.remove(connection), 0);
    }

    /** Records that a response of {@code byteCount} has started or, with 0, that it is written. */
    void setUnsentBytes(Connection connection, int byteCount) {
        closeConnections(updateConnection(connection, byteCount));
    }

    private synchronized List<Connection> updateConnection(Connection connection, int byteCount) {
        if (!unsentBytesByConnection.containsKey(connection)) {
            return List.of();
        }
        onClosed(connection);
        return addConnection(connection, byteCount);
    }

    /** Returns the evicted connections, which the caller closes without holding the lock. */
    private synchronized List<Connection> addConnection(Connection connection, int byteCount) {
        List<Connection> evicted = new ArrayList<>();
        totalUnsentBytes += byteCount;
        for (var iterator = unsentBytesByConnection.entrySet().iterator(); iterator.hasNext(); ) {
            Map.Entry<Connection, Integer> oldest = iterator.next();
            if (unsentBytesByConnection.size() >= maxConnectionCount
                    || (totalUnsentBytes > maxUnsentBytes && oldest.getValue() > 0)) {
                evicted.add(oldest.getKey());
                totalUnsentBytes -= oldest.getValue();
                iterator.remove();
            }
        }
        unsentBytesByConnection.put(connection, byteCount);
        return evicted;
    }

    private static void closeConnections(List<Connection> connections) {
        connections.forEach(connection -> connection.getEndPoint().close());
    }
}
