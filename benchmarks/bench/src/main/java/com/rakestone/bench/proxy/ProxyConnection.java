package com.rakestone.bench.proxy;

import com.rakestone.bench.proxy.ProxyLink.Withholding;
import com.rakestone.bench.support.DaemonThreads;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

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

    /** Relays both directions, and returns when both have ended. Without {@code withholding} it parses nothing. */
    void relayUntilClosed(InetSocketAddress destination, @Nullable Withholding withholding, Gate frameGate)
            throws IOException {
        trafficGate.awaitOpen();
        outbound.connect(destination);
        outbound.setOption(StandardSocketOptions.TCP_NODELAY, true);
        accepted.setOption(StandardSocketOptions.TCP_NODELAY, true);
        TlsTermination tls = withholding == null ? null : withholding.tls();
        Endpoint source = tls == null ? Endpoint.ofPlaintext(accepted) : tls.wrapAccepted(accepted);
        Endpoint target = tls == null ? Endpoint.ofPlaintext(outbound) : tls.wrapOutbound(outbound, destination);
        Thread inboundThread = DaemonThreads.start("proxy-inbound", () -> {
            relayBytes(target, source.output()::write);
            propagateClose(source);
        });
        if (withholding == null) {
            relayBytes(source, target.output()::write);
        } else {
            FrameFilter filter = new FrameFilter(target.output(), withholding.framing(), frameGate);
            relayBytes(source, filter::forwardFrames);
            filter.awaitDelivery();
        }
        propagateClose(target);
        DaemonThreads.join(inboundThread);
    }

    void close() {
        CloseHelper.quietCloseAll(accepted, outbound);
    }

    private void relayBytes(Endpoint source, ByteSink sink) {
        ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_CAPACITY);
        try {
            while (source.input().read(buffer) >= 0) {
                trafficGate.awaitOpen();
                sink.write(buffer.flip());
                buffer.compact();
            }
        } catch (IOException reset) {
            // A reset ends this direction as a close does.
        }
    }

    private void propagateClose(Endpoint target) {
        CloseHelper.quietClose(() -> {
            trafficGate.awaitOpen();
            target.outputShutdown().close();
        });
    }

    @FunctionalInterface
    private interface ByteSink {
        void write(ByteBuffer bytes) throws IOException;
    }
}
