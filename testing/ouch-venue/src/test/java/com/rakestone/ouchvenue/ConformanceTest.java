package com.rakestone.ouchvenue;

import static com.rakestone.ouchvenue.Requests.encodeCancel;
import static com.rakestone.ouchvenue.Requests.encodeLogin;
import static com.rakestone.ouchvenue.Requests.encodePacket;
import static com.rakestone.ouchvenue.Requests.encodeQuery;
import static com.rakestone.ouchvenue.Requests.encodeReplace;
import static com.rakestone.ouchvenue.Requests.encodeRestingBuy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.certificates.CertificateAuthority;
import com.rakestone.certificates.PemPair;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.SymbolsFile;
import com.rakestone.config.TlsFiles;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.transport.tls.TrustedAuthorities;
import com.rakestone.venue.VenueProcess;
import com.rakestone.venue.VenueSizes;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.concurrent.SystemNanoClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real sockets and files. Each read blocks until its answer, so only a hang meets a timeout. */
@Timeout(120)
class ConformanceTest {
    /** No other test binds this address or connects from it, so a released port stays free. */
    private static final String HOST = "127.0.1.46";

    private final OuchVenueOptions options =
            VenueFixture.createOptions(VenueSizes.MINIMAL, 1, "second_login=evict", "idle_timeout_ms=600000");

    @TempDir
    private Path directory;

    private OuchVenueAgent agent;

    @Test
    void nassauClientTradesWithTheProcess() throws Exception {
        ClusterConfiguration configuration = createConfiguration("tls=off");
        VenueProcess process = startProcess(configuration);
        try (process) {
            int port = configuration.getVenue("ALPHA").address().port();
            runConversation(new InetSocketAddress(HOST, port), agent::submitCommand);
        }
        process.awaitTermination();
    }

    @Test
    void exchangeBehavesAlikeBehindNassauServer() throws Exception {
        OuchExchange exchange =
                new OuchExchange(options, new MemoryDisk(), SystemNanoClock.INSTANCE, new SplittableRandom(1), 0);
        exchange.setSymbols(VenueFixture.SYMBOLS);
        try (NassauServer server = new NassauServer(exchange, new InetSocketAddress(HOST, 0))) {
            runConversation(server.getAddress(), server::submitCommand);
        }
    }

    @Test
    void processTradesAndSendsHeartbeatsOverTls() throws Exception {
        ClusterConfiguration configuration = createConfiguration("tls=on");
        TlsFiles files = configuration.getTlsFiles();
        CertificateAuthority authority = CertificateAuthority.generate(7, Instant.now());
        PemPair server = authority.issueCertificate("venue-1", List.of(HOST), Instant.now());
        Files.createDirectories(files.keyDirectory());
        Files.writeString(files.getCaFile(), authority.formatPem().certificate());
        Files.writeString(files.getCertificateFile("venue-1"), server.certificate());
        Files.writeString(files.getKeyFile("venue-1"), server.privateKey());
        Files.setPosixFilePermissions(files.getKeyFile("venue-1"), PosixFilePermissions.fromString("rw-------"));

        VenueProcess process = startProcess(configuration);
        try (process;
                Socket socket = new TrustedAuthorities(files.getCaFile(), warning -> {})
                        .createSslContext()
                        .getSocketFactory()
                        .createSocket(
                                HOST, configuration.getVenue("ALPHA").address().port())) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream().write(encodeLogin("U1", "secret", "", 2));
            // The orders exceed the venue's input buffer, so a read can leave decrypted bytes behind.
            ByteBuffer orders = ByteBuffer.allocate(50 * 1000);
            IntStream.rangeClosed(1, 1000).forEach(number -> orders.put(encodePacket('U', encodeRestingBuy(number))));
            socket.getOutputStream().write(orders.array());

            DataInputStream input = new DataInputStream(socket.getInputStream());
            StringBuilder packetTypes = new StringBuilder();
            while (packetTypes.length() <= 1001 || packetTypes.charAt(packetTypes.length() - 1) != 'H') {
                packetTypes.append((char) input.readNBytes(input.readUnsignedShort())[0]);
            }
            assertThat(packetTypes.toString().replace("H", "")).isEqualTo("A" + "S".repeat(1000));
        }
        process.awaitTermination();
    }

    private static void runConversation(InetSocketAddress address, Consumer<Consumer<OuchExchange>> commandSink)
            throws IOException {
        try (NassauClient refused = new NassauClient(address, "wrong", 1);
                NassauClient first = new NassauClient(address, "secret", 1)) {
            refused.assertEvents("rejected A", "closed");
            first.assertEvents("accepted 20270111 1", "S S");
            first.sendMessages(
                    encodeRestingBuy(1), encodeReplace(1, 2, 80, 0), encodeCancel(2, 0), encodeRestingBuy(3));
            first.assertEvents("A 1 100 L", "U 1 2 80 L", "E 2 80 R", "A 3 100 L");

            try (NassauClient second = new NassauClient(address, "secret", 3)) {
                second.assertEvents("accepted 20270111 3", "U 1 2 80 L", "E 2 80 R", "A 3 100 L");
                first.assertEvents("closed");
                second.sendMessages(encodeRestingBuy(3), encodeQuery());
                second.assertEvents("Q 4");
                second.session.logout();
                second.assertEvents("closed");
            }
            try (NassauClient third = new NassauClient(address, "secret", 7)) {
                third.assertEvents("accepted 20270111 7");
                commandSink.accept(OuchExchange::endSession);
                third.assertEvents("S E", "C 3 100 T", "end of session", "closed");
            }
        }
    }

    private VenueProcess startProcess(ClusterConfiguration configuration) {
        InetSocketAddress address = configuration.getVenue("ALPHA").address().toSocketAddress();
        return VenueProcess.start(configuration, "ALPHA", (context, disk, random, startUnixTimeNs) -> {
            agent = new OuchVenueAgent(options, address, context, disk, random, startUnixTimeNs);
            return agent;
        });
    }

    private ClusterConfiguration createConfiguration(String tlsAssignment) {
        List<ServerSocket> reservedPorts = new ArrayList<>();
        try {
            ClusterConfiguration configuration = new ClusterBuilder()
                    .venueNames(List.of("ALPHA"))
                    .strategies(List.of())
                    .addOverrides(List.of(tlsAssignment))
                    .build(7, directory, () -> {
                        try {
                            reservedPorts.add(0, new ServerSocket(0, 1, InetAddress.getByName(HOST)));
                            return new Address(HOST, reservedPorts.get(0).getLocalPort());
                        } catch (IOException cause) {
                            throw new UncheckedIOException(cause);
                        }
                    });
            SymbolsFile.write(configuration.symbolsFile(), VenueFixture.SYMBOLS);
            return configuration;
        } finally {
            CloseHelper.closeAll(reservedPorts);
        }
    }
}
