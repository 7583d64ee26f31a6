package com.rakestone.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ReadyQueueTest {
    private final ReadyQueue<String> queue = new ReadyQueue<>();
    private final ReadyQueue<String>.Entry first = queue.createEntry("first");
    private final ReadyQueue<String>.Entry second = queue.createEntry("second");

    @Test
    void passTakesEachReadyItemOnceInOrder() {
        second.markReady();
        first.markReady();
        second.markReady();

        assertThat(takeItems()).containsExactly("second", "first");
        assertThat(takeItems()).isEmpty();
    }

    @Test
    void closedItemIsNeverTaken() {
        first.markReady();
        first.close();
        first.markReady();

        assertThat(takeItems()).isEmpty();
    }

    @Test
    void wakeupOfAnItemsPollerMakesItReady() {
        try (Poller poller = new TcpPoller()) {
            second.createPoller(poller).wake();

            assertThat(takeItems()).containsExactly("second");
        }
    }

    @Test
    @Timeout(60)
    void eachArrivalAtADrainedSocketMakesItsItemReady() throws IOException {
        try (Poller poller = new TcpPoller();
                ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket socket = new TcpNetwork().connect((InetSocketAddress) server.getLocalSocketAddress())) {
            socket.attach(first.createPoller(poller));
            while (!socket.finishConnect()) {
                poller.await(1000);
            }
            try (var peer = server.accept()) {
                for (int arrivalCount = 0; arrivalCount < 2; arrivalCount++) {
                    takeItems();
                    poller.poll();
                    assertThat(takeItems()).isEmpty();

                    peer.getOutputStream().write(1);
                    while (!socket.isReadable()) {
                        poller.await(1000);
                    }

                    assertThat(takeItems()).containsExactly("first");
                    assertThat(socket.read(ByteBuffer.allocate(2))).isEqualTo(1);
                }
            }
        }
    }

    private List<String> takeItems() {
        return IntStream.range(0, queue.beginPass())
                .mapToObj(index -> queue.takeItem())
                .toList();
    }
}
