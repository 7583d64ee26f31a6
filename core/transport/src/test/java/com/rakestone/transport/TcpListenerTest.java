package com.rakestone.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;

class TcpListenerTest {
    private final CachedNanoClock clock = new CachedNanoClock();
    private int attemptCount;

    @Test
    void failedAcceptIsRetriedOnlyAfterTheInterval() throws IOException {
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (TcpPoller poller = new TcpPoller();
                TcpListener listener = new TcpListener(address, poller, clock, this::failFirstAccept);
                SocketChannel client = SocketChannel.open(listener.getLocalAddress())) {
            poller.await(10_000);
            assertThat(listener.accept()).isNull();

            clock.advance(TcpListener.RETRY_INTERVAL_NS - 1);
            for (int count = 0; count < 3; count++) {
                poller.poll();
                assertThat(listener.accept()).isNull();
            }
            assertThat(attemptCount).isOne();
            assertThat(listener.isAcceptFailing()).isTrue();

            clock.advance(1);
            assertThat(listener.accept()).isNull();
            poller.await(10_000);
            try (Socket accepted = listener.accept()) {
                assertThat(accepted).isNotNull();
                assertThat(listener.isAcceptFailing()).isFalse();
                assertThat(client.isConnected()).isTrue();
            }
        }
    }

    private SocketChannel failFirstAccept(ServerSocketChannel channel) throws IOException {
        if (++attemptCount == 1) {
            throw new IOException("Too many open files");
        }
        return channel.accept();
    }
}
