package com.rakestone.bench.proxy;

import com.rakestone.bench.support.DaemonThreads;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.agrona.CloseHelper;

/** One proxied connection: the socket from the gateway and the socket to the destination. */
final class ProxyConnection {
    /** Above the largest frame of any link, because {@link FrameFilter} forwards whole frames only. */
    private static final int BUFFER_CAPACITY = 1 << 20;

    private final SocketChannel accepted;
    private final SocketChannel outbound;
    private final Gate trafficGate;

    ProxyConnection(SocketChannel accepted, SocketChannel outbound, Gate trafficGate) {
        this.accepted = accepted;
        this.outbound = outbound;
        this.trafficGate = trafficGate;
    }

    /** Relays both directions, and returns when both have ended. */
    void relayUntilClosed(InetSocketAddress destination, FrameFilter filter) throws IOException {
        trafficGate.awaitOpen();
        outbound.connect(destination);
        outbound.setOption(StandardSocketOptions.TCP_NODELAY, true);
        accepted.setOption(StandardSocketOptions.TCP_NODELAY, true);
        Thread inboundThread = DaemonThreads.start("proxy-inbound", () -> {
            relayBytes(outbound, accepted::write);
            propagateClose(accepted);
        });
        relayBytes(accepted, filter::forwardFrames);
        filter.awaitDelivery();
        propagateClose(outbound);
        DaemonThreads.join(inboundThread);
    }

    void close() {
        CloseHelper.quietCloseAll(accepted, outbound);
    }

    private void relayBytes(SocketChannel source, ByteSink sink) {
        ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_CAPACITY);
        try {
            while (source.read(buffer) >= 0) {
                trafficGate.awaitOpen();
                sink.write(buffer.flip());
                buffer.compact();
            }
        } catch (IOException reset) {
            // A reset ends this direction as a close does.
        }
    }

    private void propagateClose(SocketChannel target) {
        CloseHelper.quietClose(() -> {
            trafficGate.awaitOpen();
            target.shutdownOutput();
        });
    }

    @FunctionalInterface
    private interface ByteSink {
        void write(ByteBuffer bytes) throws IOException;
    }
}
