package com.rakestone.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.sbe.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.security.Security;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Test;

class HostResolverTest {
    private static final String HOST = "gateway.test";
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private static final InetSocketAddress ADDRESS = InetSocketAddress.createUnresolved(HOST, 1);
    private static final InetAddress OTHER_LOOPBACK = new InetSocketAddress("127.0.0.2", 1).getAddress();

    private final Queue<Runnable> pendingLookups = new ArrayDeque<>();
    private final Map<String, List<InetAddress>> addresses = new HashMap<>();
    private final HostResolver resolver = new HostResolver(this::findAddresses, pendingLookups::add);
    private final TcpNetwork network = new TcpNetwork(resolver);
    private Runnable serviceDutyCycle = () -> {};

    @Test
    void connectReturnsBeforeTheLookupAndCompletesAfterIt() throws IOException {
        addresses.put(HOST, List.of(LOOPBACK));
        try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK);
                Poller poller = network.createPoller();
                Socket socket = network.connect(InetSocketAddress.createUnresolved(HOST, server.getLocalPort()))) {
            socket.attach(poller);
            poller.poll();
            assertThat(socket.finishConnect()).isFalse();

            pendingLookups.remove().run();
            for (int cycle = 0; cycle < 10_000 && !socket.finishConnect(); cycle++) {
                poller.await(1);
            }

            assertThat(socket.write(ByteBuffer.allocate(3))).isEqualTo(3);
        }
    }

    @Test
    void unknownHostFailsTheAttemptWithItsName() throws IOException {
        try (Socket socket = network.connect(InetSocketAddress.createUnresolved(HOST, 1))) {
            pendingLookups.remove().run();

            assertThatThrownBy(socket::finishConnect)
                    .isInstanceOf(IOException.class)
                    .hasMessage(HOST);
        }
    }

    @Test
    void concurrentAttemptsShareOneLookup() {
        assertThat(resolver.resolveHost(ADDRESS)).isNotDone();
        assertThat(resolver.resolveHost(ADDRESS)).isNotDone();

        assertThat(pendingLookups).hasSize(1);
    }

    @Test
    void lastAddressIsUsedUntilALookupFindsAnother() {
        addresses.put(HOST, List.of(LOOPBACK));
        assertThat(resolveAndRunLookup()).isEqualTo(LOOPBACK);

        addresses.clear();
        assertThat(resolveAndRunLookup()).isEqualTo(LOOPBACK);

        addresses.put(HOST, List.of(OTHER_LOOPBACK));
        assertThat(resolveAndRunLookup()).isEqualTo(LOOPBACK);
        assertThat(resolveAndRunLookup()).isEqualTo(OTHER_LOOPBACK);
    }

    @Test
    void addressLiteralIsResolvedOnTheCallingThread() {
        addresses.put("127.0.0.1", List.of(LOOPBACK));

        assertThat(resolver.resolveHost(InetSocketAddress.createUnresolved("127.0.0.1", 1)))
                .isCompletedWithValue(List.of(LOOPBACK));
        assertThat(pendingLookups).isEmpty();
    }

    @Test
    void nameOfAResolvedAddressIsLookedUpAgain() throws UnknownHostException {
        InetSocketAddress resolved = new InetSocketAddress(InetAddress.getByAddress(HOST, LOOPBACK.getAddress()), 1);
        addresses.put(HOST, List.of(OTHER_LOOPBACK));
        assertThat(resolver.resolveHost(resolved)).isCompletedWithValue(List.of(LOOPBACK));

        pendingLookups.remove().run();

        assertThat(resolver.resolveHost(resolved)).isCompletedWithValue(List.of(OTHER_LOOPBACK));
    }

    @Test
    void jvmCachesLookupsForOneSecond() {
        assertThat(Security.getProperty("networkaddress.cache.ttl")).isEqualTo("1");
        assertThat(Security.getProperty("networkaddress.cache.negative.ttl")).isEqualTo("1");
    }

    @Test
    void addressThatRefusesIsSkippedWithinOneAttempt() throws IOException {
        ServerSocket firstServer = new ServerSocket(0, 1, OTHER_LOOPBACK);
        firstServer.close();

        assertThat(connectToSecondAddress(firstServer.getLocalPort()).hasFailed())
                .isFalse();
    }

    @Test
    @SuppressWarnings("try") // The two sockets fill the backlog, so that the kernel drops further SYN segments.
    void silentAddressIsSkippedWithinOneAttempt() throws IOException {
        try (ServerSocket firstServer = new ServerSocket(0, 1, OTHER_LOOPBACK);
                SocketChannel first = SocketChannel.open(firstServer.getLocalSocketAddress());
                SocketChannel second = SocketChannel.open(firstServer.getLocalSocketAddress())) {
            assertThat(connectToSecondAddress(firstServer.getLocalPort()).hasFailed())
                    .isFalse();
        }
    }

    @Test
    void addressOfAnotherServiceIsSkippedByTheNextAttempt() throws IOException {
        try (Poller poller = network.createPoller();
                TcpListener service = network.listen(new InetSocketAddress(OTHER_LOOPBACK, 0), poller)) {
            serviceDutyCycle = () -> {
                poller.poll();
                CloseHelper.close(service.accept());
            };

            assertThat(connectToSecondAddress(service.getLocalAddress().getPort())
                            .hasFailed())
                    .isTrue();
        }
    }

    /** Returns the closed dialer. Its clock stands still, so no attempt times out. */
    private Dialer connectToSecondAddress(int port) {
        InetSocketAddress secondAddress = new InetSocketAddress("127.0.0.3", port);
        addresses.put(HOST, List.of(OTHER_LOOPBACK, secondAddress.getAddress()));
        ClusterSecret secret = ClusterSecret.generate(1, new SplittableRandom(1));
        Credential key = secret.deriveCredential(new Principal(Role.STRATEGY, 1, 1));
        BufferSizes sizes = new BufferSizes(512, 512);
        TransportContext context =
                new TransportContext(network, network.createPoller(), () -> 0, new SplittableRandom(2));
        try (Poller poller = context.poller();
                Acceptor acceptor = new Acceptor(context, secondAddress, 1, secret::deriveCredential, sizes);
                Dialer dialer = new Dialer(context, InetSocketAddress.createUnresolved(HOST, port), key, sizes, 0)) {
            for (int cycle = 0; dialer.poll(0) == null; cycle++) {
                assertThat(cycle).as(dialer.getLastFailure()).isLessThan(10_000);
                Optional.ofNullable(pendingLookups.poll()).ifPresent(Runnable::run);
                poller.await(1);
                serviceDutyCycle.run();
                acceptor.poll((principal, connection) -> connection.close());
            }
            return dialer;
        }
    }

    private InetAddress resolveAndRunLookup() {
        CompletableFuture<List<InetAddress>> lookup = resolver.resolveHost(ADDRESS);
        pendingLookups.remove().run();
        return lookup.join().get(0);
    }

    private List<InetAddress> findAddresses(String host) throws UnknownHostException {
        return Optional.ofNullable(addresses.get(host)).orElseThrow(() -> new UnknownHostException(host));
    }
}
