package com.rakestone.gateway.session.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.VenueLinkSettings;
import com.rakestone.transport.Listener;
import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.memory.MemoryNetwork;
import com.rakestone.transport.tls.TlsClient;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedProbesTest {
    private static final InetSocketAddress ADDRESS = InetSocketAddress.createUnresolved("host", 1);

    private final CachedNanoClock clock = new CachedNanoClock();
    private final TransportContext transport = new MemoryNetwork(clock).createContext("host", new SplittableRandom(1));
    private final Listener listener = transport.network().listen(ADDRESS, transport.poller());
    private final AtomicInteger lastPort = new AtomicInteger(7000);
    private final VenueLinkSettings settings = new ClusterBuilder()
            .fixVenues(name -> true, List.of())
            .build(1, Path.of("/cluster"), () -> Address.ofLoopback(lastPort.incrementAndGet()))
            .venues()
            .get(0)
            .getFix();
    private final SharedProbes probes = new SharedProbes();
    private final List<VenueConnector> connectors = new ArrayList<>();

    @BeforeEach
    void addSessions() {
        for (int index = 0; index < 32; index++) {
            connectors.add(createConnector(ADDRESS));
        }
    }

    @Test
    void sessionsOfOneAddressShareOneProbeAndItsResults() {
        assertThat(countProbes(2500)).isEqualTo(3);
        assertThat(connectors).allMatch(this::isReachable);

        listener.close();
        pollConnectors(1000);

        assertThat(connectors).noneMatch(this::isReachable);
    }

    @Test
    void sessionOfAnotherAddressHasItsOwnResults() {
        VenueConnector other = createConnector(InetSocketAddress.createUnresolved("host", 2));
        connectors.add(other);

        pollConnectors(2500);

        assertThat(connectors).filteredOn(connector -> !isReachable(connector)).containsExactly(other);
    }

    @Test
    void anotherSessionProbesAfterTheProberIsRemoved() {
        countProbes(2500);
        connectors.remove(0).close();

        assertThat(countProbes(2000)).isEqualTo(2);
        assertThat(connectors).allMatch(this::isReachable);
    }

    @Test
    void confirmationNeedsALaterProbe() {
        pollConnectors(2500);
        VenueConnector last = connectors.get(connectors.size() - 1);
        last.requireConfirmation(clock.nanoTime());

        pollConnectors(100);
        assertThat(isReachable(last)).isFalse();
        pollConnectors(1000);
        assertThat(isReachable(last)).isTrue();
    }

    private VenueConnector createConnector(InetSocketAddress address) {
        return new VenueConnector(
                transport, probes, settings, TlsClient.PLAINTEXT, address, new LogonBackoff(30, 1000, 0));
    }

    private boolean isReachable(VenueConnector connector) {
        return connector.countsAsReachable(false, false, clock.nanoTime());
    }

    private void pollConnectors(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
            clock.advance(10_000_000);
            transport.poller().poll();
            connectors.forEach(connector -> connector.probeVenue(clock.nanoTime()));
        }
    }

    private int countProbes(int durationMs) {
        pollConnectors(durationMs);
        int probeCount = 0;
        for (Socket socket = listener.accept(); socket != null; socket = listener.accept()) {
            socket.close();
            probeCount++;
        }
        return probeCount;
    }
}
