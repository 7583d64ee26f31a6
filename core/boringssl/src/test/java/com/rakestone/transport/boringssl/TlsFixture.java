package com.rakestone.transport.boringssl;

import com.rakestone.certificates.CertificateAuthority;
import com.rakestone.certificates.PemPair;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Acceptor;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.tls.TlsCertificate;
import com.rakestone.transport.tls.TlsClient;
import com.rakestone.transport.tls.TlsMode;
import com.rakestone.transport.tls.TlsProvider;
import com.rakestone.transport.tls.TlsServer;
import com.rakestone.transport.tls.TlsServer.Requirement;
import com.rakestone.transport.tls.TrustedAuthorities;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.CloseHelper;

/** Key files, and acceptors and dialers on loopback sockets that share one thread. */
final class TlsFixture implements AutoCloseable {
    @SuppressWarnings("TimeInStaticInitializer") // Engines check certificates against the system clock.
    static final Instant NOW = Instant.now();

    static final String HOST = "127.0.0.1";
    static final CertificateAuthority AUTHORITY = CertificateAuthority.generate(1, NOW);
    static final CertificateAuthority OTHER_AUTHORITY = CertificateAuthority.generate(2, NOW);
    static final ClusterSecret SECRET = ClusterSecret.generate(1, new Random(1));
    static final BufferSizes BUFFER_SIZES = new BufferSizes(100_000, 100_000);

    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);

    record Pair(Connection initiated, Connection accepted) {}

    final TransportContext tcp = TransportContext.createTcp();
    final InetSocketAddress address = allocateAddress();
    final List<String> warnings = new CopyOnWriteArrayList<>();
    final List<Runnable> dutyCycles = new ArrayList<>();
    final Path caFile;
    final Path certificateFile;
    final Path keyFile;

    private final Deque<AutoCloseable> resources = new ArrayDeque<>(List.of(tcp.poller()));
    private final Deque<Connection> acceptedConnections = new ArrayDeque<>();

    TlsFixture(Path directory) {
        caFile = writeFile(directory.resolve("ca.crt"), AUTHORITY.formatPem().certificate());
        certificateFile = directory.resolve("server.crt");
        keyFile = directory.resolve("server.tls.key");
        writePair(AUTHORITY.issueCertificate("server", List.of(HOST), NOW));
    }

    static InetSocketAddress allocateAddress() {
        try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return InetSocketAddress.createUnresolved(HOST, probe.getLocalPort());
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    static Path writeFile(Path file, String text) {
        try {
            return Files.writeString(file, text);
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    void writePair(PemPair pair) {
        writeFile(certificateFile, pair.certificate());
        writeFile(keyFile, pair.privateKey());
    }

    TlsCertificate loadCertificate() {
        return TlsCertificate.loadForServer(
                certificateFile, keyFile, List.of(HOST), new TrustedAuthorities(caFile, warnings::add), warnings::add);
    }

    TlsClient createClient(TlsProvider provider) {
        return new TlsClient(TlsMode.ON, new TrustedAuthorities(caFile, warnings::add), provider);
    }

    TransportContext createServerContext(TlsCertificate certificate, Requirement requirement, TlsProvider provider) {
        return new TlsServer(certificate, Map.of(address.getPort(), requirement), provider)
                .wrapContext(tcp, TlsClient.PLAINTEXT);
    }

    void listen(TlsProvider provider) {
        listen(createServerContext(loadCertificate(), Requirement.REQUIRED, provider), address);
    }

    Acceptor listen(TransportContext context, InetSocketAddress listenAddress) {
        Acceptor acceptor = addResource(
                new Acceptor(context, listenAddress, SECRET.getClusterId(), SECRET::deriveCredential, BUFFER_SIZES));
        dutyCycles.add(
                () -> acceptor.poll((principal, connection) -> acceptedConnections.add(addResource(connection))));
        return acceptor;
    }

    Dialer createDialer(TlsClient client, InetSocketAddress serverAddress) {
        return createDialer(client.wrapContext(tcp), serverAddress);
    }

    Dialer createDialer(TransportContext context, InetSocketAddress serverAddress) {
        return addResource(new Dialer(
                context, serverAddress, SECRET.deriveCredential(new Principal(Role.STRATEGY, 1, 1)), BUFFER_SIZES, 0));
    }

    Pair connect(TlsClient client) {
        return connect(createDialer(client, address));
    }

    Pair connect(Dialer dialer) {
        pollUntil(() -> dialer.poll(System.nanoTime()) != null || dialer.hasFailed());
        if (dialer.hasFailed()) {
            throw new AssertionError(dialer.getLastFailure());
        }
        return new Pair(dialer.poll(System.nanoTime()), acceptedConnections.remove());
    }

    /** Returns why a connection attempt fails. */
    String getFailure(TlsClient client, InetSocketAddress serverAddress) {
        Dialer dialer = createDialer(client, serverAddress);
        pollUntil(() -> dialer.poll(System.nanoTime()) != null || dialer.hasFailed());
        return dialer.getLastFailure();
    }

    void pollUntil(BooleanSupplier condition) {
        long deadlineNs = System.nanoTime() + TIMEOUT_NS;
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new AssertionError("the condition is still false at the timeout");
            }
            tcp.poller().await(1);
            dutyCycles.forEach(Runnable::run);
        }
    }

    <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }

    @Override
    public void close() {
        CloseHelper.closeAll(resources);
    }
}
