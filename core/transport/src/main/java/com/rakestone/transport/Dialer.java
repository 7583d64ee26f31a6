package com.rakestone.transport;

import com.rakestone.protocol.sbe.RefusalReason;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Keeps one authenticated connection to an address open, and reconnects whenever it closes. */
public final class Dialer implements AutoCloseable {
    /** An attempt whose SYN was lost is replaced before TCP's own exponential backoff delays it further. */
    static final long CONNECT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long HANDSHAKE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    private final TransportContext context;
    private final Credential credential;
    private final BufferSizes bufferSizes;
    private final BufferPool bufferPool;
    private final long retryIntervalNs;

    // At most one of these three is set.
    private @Nullable Socket connectingSocket;
    private @Nullable InitiatorHandshake handshake;
    private @Nullable Connection connection;

    private InetSocketAddress address;
    private Route firstRoute = Route.DIRECT;
    private long attemptStartTimeNs;

    /** Rotates a host's addresses, so that one that accepts connections but is not the peer hides no other. */
    private int failedHandshakeCount;

    private @Nullable String lastFailure;
    private @Nullable RefusalReason lastRefusal;

    /** {@code retryIntervalNs} is the minimum time between the starts of two attempts. */
    public Dialer(
            TransportContext context,
            InetSocketAddress address,
            Credential credential,
            BufferSizes bufferSizes,
            long retryIntervalNs) {
        this.context = context;
        this.address = address;
        this.credential = credential;
        this.retryIntervalNs = retryIntervalNs;
        this.bufferSizes = bufferSizes;
        bufferPool = new BufferPool(context.network(), bufferSizes);
        attemptStartTimeNs = context.clock().nanoTime() - retryIntervalNs;
    }

    /** Returns a dialer with this one's key that reaches the key's target through the {@link Relay} at {@code relayAddress}. */
    public Dialer createRelayDialer(InetSocketAddress relayAddress, long relayRetryIntervalNs) {
        Dialer dialer = new Dialer(context, relayAddress, credential, bufferSizes, relayRetryIntervalNs);
        dialer.firstRoute = Route.TO_RELAY;
        return dialer;
    }

    /**
     * Advances the current attempt and returns the open connection, or null. Between two connections it returns null
     * at least once.
     */
    public @Nullable Connection poll(long nowNs) {
        if (connection != null) {
            if (!connection.isOpen()) {
                recordFailure(connection);
                connection = null;
            }
        } else if (handshake != null) {
            advanceHandshake(handshake, nowNs);
        } else {
            advanceConnect(nowNs);
        }
        return connection;
    }

    /** Changes the address of later attempts. An open connection is kept. */
    public void setAddress(InetSocketAddress address) {
        this.address = address;
    }

    /** Returns why the last attempt failed or the last connection closed. */
    public String getLastFailure() {
        return lastFailure == null ? "no connection attempt has finished" : lastFailure;
    }

    /** Returns whether there is neither a connection nor an attempt. */
    public boolean isIdle() {
        return connectingSocket == null && handshake == null && connection == null;
    }

    /** Returns whether any attempt has failed or any connection has closed. */
    public boolean hasFailed() {
        return lastFailure != null;
    }

    /** Returns the refusal that ended the last attempt or connection, or null if it ended otherwise. */
    public @Nullable RefusalReason getLastRefusal() {
        return lastRefusal;
    }

    /** Closes the connection or abandons the attempt. A later {@link #poll} starts a new one. */
    @Override
    public void close() {
        CloseHelper.closeAll(connectingSocket, handshake == null ? null : handshake.connection, connection);
        connectingSocket = null;
        handshake = null;
    }

    /** As {@link #close}, and forgets the last failure. */
    public void reset() {
        close();
        connection = null;
        lastFailure = null;
        lastRefusal = null;
    }

    private void advanceConnect(long nowNs) {
        try {
            if (connectingSocket == null) {
                if (nowNs - attemptStartTimeNs < retryIntervalNs) {
                    return;
                }
                attemptStartTimeNs = nowNs;
                connectingSocket = context.network().connect(address, failedHandshakeCount);
                connectingSocket.attach(context.poller());
            }
            if (connectingSocket.finishConnect()) {
                handshake = new InitiatorHandshake(connectingSocket, context.random(), credential, firstRoute);
                handshake.connection.flush();
                connectingSocket = null;
            } else if (nowNs - attemptStartTimeNs > CONNECT_TIMEOUT_NS) {
                abandonConnect("connect timed out");
            }
        } catch (IOException cause) {
            abandonConnect("connect failed: " + cause.getMessage());
        }
    }

    private void advanceHandshake(InitiatorHandshake current, long nowNs) {
        boolean isAuthenticated = current.advance();
        if (isAuthenticated && current.connection.getRoute() == Route.TO_RELAY) {
            handshake = new InitiatorHandshake(current.socket, context.random(), credential, Route.RELAYED);
            handshake.connection.flush();
        } else if (isAuthenticated) {
            connection = current.connection;
            connection.acquireBuffers(bufferPool);
            handshake = null;
            lastRefusal = null;
        } else if (!current.connection.isOpen() || nowNs - attemptStartTimeNs > HANDSHAKE_TIMEOUT_NS) {
            current.connection.close("handshake timed out");
            recordFailure(current.connection);
            failedHandshakeCount++;
            handshake = null;
        }
    }

    private void abandonConnect(String failure) {
        lastFailure = failure;
        lastRefusal = null;
        close();
    }

    private void recordFailure(Connection closedConnection) {
        lastFailure = Objects.requireNonNull(closedConnection.getCloseReason());
        lastRefusal = closedConnection.getRefusalReason();
    }
}
