package com.rakestone.bench.proxy;

import com.rakestone.bench.support.DaemonThreads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * A TCP proxy on a loopback port that stands for the network path from one gateway to one destination. While the link is
 * cut, no byte and no close passes in either direction, and nothing is reset. Held bytes arrive after the link heals, as
 * TCP retransmissions would. Each direction of each connection has a blocking thread. Any thread may call any method.
 */
public final class ProxyLink implements AutoCloseable {
    /**
     * What {@link #withholdFrames} holds.
     *
     * @param framing selects among the frames to the destination
     * @param tls null if the link is plaintext
     */
    public record Withholding(Framing framing, @Nullable TlsTermination tls) {}

    private final InetSocketAddress destination;
    private final ServerSocketChannel listener;
    private final InetSocketAddress address;
    private final @Nullable Withholding withholding;
    private final Set<ProxyConnection> connections = ConcurrentHashMap.newKeySet();
    private final Gate trafficGate = new Gate();
    private final Gate frameGate = new Gate();

    /** Without {@code withholding}, the link forwards bytes of any protocol. */
    public ProxyLink(InetSocketAddress destination, @Nullable Withholding withholding) {
        this.destination = destination;
        this.withholding = withholding;
        try {
            listener = ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            address = (InetSocketAddress) listener.getLocalAddress();
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot open a proxy port for " + destination, cause);
        }
        DaemonThreads.start("proxy-accept", this::acceptConnections);
    }

    /** Returns the address to connect to instead of the destination. */
    public InetSocketAddress getAddress() {
        return address;
    }

    /** Stops all traffic until {@link #heal} has been called as many times. */
    public void cut() {
        trafficGate.close();
    }

    public void heal() {
        trafficGate.open();
    }

    /** Holds the withholdable frames, while the others overtake them, until {@link #releaseFrames}. */
    public void withholdFrames() {
        frameGate.close();
    }

    public void releaseFrames() {
        frameGate.open();
    }

    @Override
    public void close() {
        CloseHelper.quietClose(listener);
        connections.forEach(ProxyConnection::close);
        trafficGate.reset();
        frameGate.reset();
    }

    private void acceptConnections() {
        try {
            while (true) {
                SocketChannel accepted = listener.accept();
                DaemonThreads.start("proxy-outbound", () -> serveConnection(accepted));
            }
        } catch (IOException cause) {
            if (listener.isOpen()) {
                throw new UncheckedIOException("the proxy for " + destination + " cannot accept connections", cause);
            }
        }
    }

    private void serveConnection(SocketChannel accepted) {
        try (accepted;
                SocketChannel outbound = SocketChannel.open()) {
            ProxyConnection connection = new ProxyConnection(accepted, outbound, trafficGate);
            connections.add(connection);
            try {
                connection.relayUntilClosed(destination, withholding, frameGate);
            } finally {
                connections.remove(connection);
            }
        } catch (IOException destinationDown) {
            // Closing the accepted socket passes the refusal on to the gateway.
        }
    }
}
