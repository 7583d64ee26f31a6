package com.rakestone.transport;

import static com.rakestone.transport.ConnectionPair.CLUSTER_ID;
import static com.rakestone.transport.ConnectionPair.SECRET;
import static com.rakestone.transport.ConnectionPair.STRATEGY;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.transport.memory.MemoryNetwork;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;

class RelayTest {
    private static final int CAPACITY = 512;
    private static final BufferSizes SIZES = new BufferSizes(CAPACITY, CAPACITY);
    private static final InetSocketAddress RELAY_ADDRESS = InetSocketAddress.createUnresolved("relay", 1);
    private static final InetSocketAddress TARGET_ADDRESS = InetSocketAddress.createUnresolved("target", 1);

    private final CachedNanoClock clock = new CachedNanoClock();
    private final MemoryNetwork network = new MemoryNetwork(clock, CAPACITY);
    private final Acceptor relayAcceptor = createAcceptor(RELAY_ADDRESS);
    private final Acceptor targetAcceptor = createAcceptor(TARGET_ADDRESS);
    private final List<Connection> accepted = new ArrayList<>();
    private final TransportContext relayContext = createContext("relay");
    private final Relay relay;
    private InetSocketAddress targetAddress = TARGET_ADDRESS;
    private Dialer dialer;

    RelayTest() {
        relay = new Relay(relayContext, principal -> targetAddress, CAPACITY, () -> {});
        relayAcceptor.setRelay(relay, SECRET::deriveCredential);
    }

    @Test
    void tunnelAppliesBackPressureAndDeliversEveryByteBeforeClose() {
        Connection initiated = connect(RELAY_ADDRESS, SECRET);
        int sentCount = 0;
        do {
            int offset = initiated.claim(1, Integer.BYTES);
            initiated.getSendBuffer().putInt(offset, sentCount);
            runRelay();
        } while (initiated.flush() > 0 && ++sentCount < 10_000);
        initiated.close();

        List<Integer> received = new ArrayList<>();
        for (int cycle = 0; cycle < 10; cycle++) {
            runRelay();
            accepted.get(0).poll((type, buffer, offset, length) -> received.add(buffer.getInt(offset)));
        }

        assertThat(sentCount).isEqualTo(3 * CAPACITY / Long.BYTES);
        assertThat(received).isEqualTo(IntStream.range(0, sentCount).boxed().toList());
        assertThat(accepted.get(0).isRelayed()).isTrue();
        assertThat(accepted.get(0).isOpen()).isFalse();
    }

    @Test
    void wrongKeyOpensNoTunnel() {
        assertThat(connect(RELAY_ADDRESS, ClusterSecret.generate(CLUSTER_ID, new Random(2))))
                .isNull();
        assertThat(dialer.getLastRefusal()).isEqualTo(RefusalReason.WRONG_KEY);
    }

    @Test
    void portWithoutRelayRefusesTunnel() {
        assertThat(connect(TARGET_ADDRESS, SECRET)).isNull();
        assertThat(dialer.getLastRefusal()).isEqualTo(RefusalReason.NOT_AUTHORIZED);
    }

    @Test
    void principalWithoutTargetIsDisconnectedAfterConnectTimeout() {
        targetAddress = null;
        assertThat(connect(RELAY_ADDRESS, SECRET)).isNull();
        assertThat(dialer.hasFailed()).isFalse();

        clock.advance(Dialer.CONNECT_TIMEOUT_NS + 1);

        assertThat(runDutyCycles()).isNull();
        assertThat(dialer.hasFailed()).isTrue();
    }

    @Test
    void tunnelWaitsForItsFirstTarget() {
        targetAddress = null;
        assertThat(connect(RELAY_ADDRESS, SECRET)).isNull();

        changeTarget(TARGET_ADDRESS);

        assertThat(runDutyCycles()).isNotNull();
        assertThat(dialer.hasFailed()).isFalse();
    }

    @Test
    void tunnelClosesOnlyWhenAnotherTargetIsKnown() {
        Connection initiated = connect(RELAY_ADDRESS, SECRET);

        changeTarget(null);
        initiated.poll((type, buffer, offset, length) -> true);
        assertThat(initiated.isOpen()).isTrue();

        changeTarget(InetSocketAddress.createUnresolved("successor", 1));
        initiated.poll((type, buffer, offset, length) -> true);
        assertThat(initiated.isOpen()).isFalse();
    }

    @Test
    void strategyAtItsLimitConnectsAfterIdleTunnelsExpire() {
        for (int index = 0; index < Relay.MAX_TUNNELS_PER_STRATEGY; index++) {
            assertThat(connect(RELAY_ADDRESS, SECRET)).isNotNull();
        }
        assertThat(connect(RELAY_ADDRESS, SECRET)).isNull();

        clock.advance(Tunnel.IDLE_TIMEOUT_NS + 1);

        assertThat(connect(RELAY_ADDRESS, SECRET)).isNotNull();
    }

    private Connection connect(InetSocketAddress address, ClusterSecret secret) {
        dialer = new Dialer(createContext("strategy"), address, secret.deriveCredential(STRATEGY), SIZES, 1)
                .createRelayDialer(address, 1);
        return runDutyCycles();
    }

    private void changeTarget(InetSocketAddress address) {
        targetAddress = address;
        runRelay();
    }

    private void runRelay() {
        relayContext.poller().poll();
        relay.doWork();
    }

    private Connection runDutyCycles() {
        for (int cycle = 0; cycle < 10; cycle++) {
            dialer.poll(clock.nanoTime());
            relayAcceptor.poll((principal, connection) -> connection.close());
            runRelay();
            targetAcceptor.poll((principal, connection) -> accepted.add(connection));
        }
        return dialer.poll(clock.nanoTime());
    }

    private Acceptor createAcceptor(InetSocketAddress address) {
        return new Acceptor(
                createContext(address.getHostString()), address, CLUSTER_ID, SECRET::deriveCredential, SIZES);
    }

    private TransportContext createContext(String host) {
        return network.createContext(host, new Random(1));
    }
}
