package com.rakestone.transport;

import static com.rakestone.transport.ConnectionPair.CLUSTER_ID;
import static com.rakestone.transport.ConnectionPair.SECRET;
import static com.rakestone.transport.ConnectionPair.STRATEGY;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.transport.memory.MemoryNetwork;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AcceptorTest {
    private static final InetSocketAddress ADDRESS = InetSocketAddress.createUnresolved("gateway", 1);
    private static final BufferSizes SIZES = new BufferSizes(512, 512);

    private final MemoryNetwork network = new MemoryNetwork(() -> 0);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void unauthenticatedFloodEvictsOnlyTheHandshakesOfItsHost() throws IOException {
        assertHandshakeOutlastsFlood("flooder");
    }

    @Test
    void handshakeOutlastsAFloodFromItsOwnHost() throws IOException {
        assertHandshakeOutlastsFlood("operator");
    }

    @Test
    void clientConnectsDuringAFloodThatSendsBytes() throws IOException {
        Acceptor acceptor = new Acceptor(
                network.createContext("gateway", random), ADDRESS, CLUSTER_ID, SECRET::deriveCredential, SIZES);
        Dialer dialer = new Dialer(
                network.createContext("operator", random), ADDRESS, SECRET.deriveCredential(STRATEGY), SIZES, 0);
        List<Principal> accepted = new ArrayList<>();

        for (int count = 0; count < 20 * Acceptor.MAX_HANDSHAKE_COUNT && accepted.isEmpty(); count++) {
            if (count % (Acceptor.MAX_HANDSHAKE_COUNT + 9) == 0) {
                dialer.poll(0);
            }
            Socket socket = network.getHost("operator").connect(ADDRESS);
            socket.finishConnect();
            socket.write(ByteBuffer.allocate(1));
            acceptor.poll((principal, connection) -> accepted.add(principal));
        }

        assertThat(accepted).containsExactly(STRATEGY);
    }

    @Test
    @ExpectedToFail(
            value = "a flood that sends bytes evicts random handshakes of its host",
            withExceptions = AssertionError.class)
    void handshakeOutlastsAFloodThatSendsBytes() throws IOException {
        Acceptor acceptor = new Acceptor(
                network.createContext("gateway", random), ADDRESS, CLUSTER_ID, SECRET::deriveCredential, SIZES);
        Dialer dialer = new Dialer(
                network.createContext("operator", random), ADDRESS, SECRET.deriveCredential(STRATEGY), SIZES, 0);
        List<Principal> accepted = new ArrayList<>();
        dialer.poll(0);

        for (int count = 0; count < 6 * Acceptor.MAX_HANDSHAKE_COUNT; count++) {
            Socket socket = network.getHost("operator").connect(ADDRESS);
            socket.finishConnect();
            socket.write(ByteBuffer.allocate(1));
            acceptor.poll((principal, connection) -> accepted.add(principal));
        }
        dialer.poll(0);
        acceptor.poll((principal, connection) -> accepted.add(principal));

        assertThat(accepted).containsExactly(STRATEGY);
    }

    private void assertHandshakeOutlastsFlood(String floodHost) throws IOException {
        Acceptor acceptor = new Acceptor(
                network.createContext("gateway", random), ADDRESS, CLUSTER_ID, SECRET::deriveCredential, SIZES);
        Dialer dialer = new Dialer(
                network.createContext("operator", random), ADDRESS, SECRET.deriveCredential(STRATEGY), SIZES, 0);
        List<Principal> accepted = new ArrayList<>();
        List<Socket> floodSockets = new ArrayList<>();
        dialer.poll(0);

        while (floodSockets.size() < Acceptor.MAX_HANDSHAKE_COUNT + 9) {
            floodSockets.add(network.getHost(floodHost).connect(ADDRESS));
            acceptor.poll((principal, connection) -> accepted.add(principal));
        }
        dialer.poll(0);
        acceptor.poll((principal, connection) -> accepted.add(principal));

        assertThat(accepted).containsExactly(STRATEGY);
        assertThat(floodSockets).filteredOn(Socket::isReadable).isEqualTo(floodSockets.subList(0, 10));
    }
}
