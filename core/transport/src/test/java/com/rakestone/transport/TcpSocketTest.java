package com.rakestone.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TcpSocketTest {
    @Test
    void pollerRunsTheReadyListenerOnlyAfterInput() throws IOException {
        AtomicInteger callCount = new AtomicInteger();
        try (TcpPoller poller = new TcpPoller();
                ServerSocketChannel server =
                        ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                SocketChannel peer = SocketChannel.open(server.getLocalAddress());
                Socket socket = new TcpSocket(server.accept())) {
            socket.attach(poller);
            assertThat(socket.trySetReadyListener(callCount::incrementAndGet)).isTrue();
            poller.poll();
            assertThat(callCount).hasValue(0);

            peer.write(ByteBuffer.allocate(1));
            poller.await(30_000);

            assertThat(callCount).hasValue(1);
            assertThat(socket.isReadable()).isTrue();
        }
    }
}
