package com.rakestone.gateway.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.NodeTls;
import com.rakestone.gateway.metrics.CommitLatencyRecorder;
import com.rakestone.gateway.metrics.Sample;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocketFactory;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(strings = {"tls=auto", "tls=on", "tls_optional=true"})
class MonitoringServerTest {
    private static final int READ_TIMEOUT_MS = 4000;
    private static final int LARGE_BODY_BYTES = 2 << 20;
    private static final String PARTIAL_TLS_RECORD = "\026\003\001";

    private final CompletableFuture<Sample> sample = new CompletableFuture<>();
    private final List<AutoCloseable> resources = new ArrayList<>();
    private int port;
    private SocketFactory socketFactory;

    @Parameter
    String tlsSetting;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = socket.getLocalPort();
        }
        // Only the HTTP address of replica 0 is used.
        AtomicInteger unusedPort = new AtomicInteger();
        ClusterConfiguration template = new ClusterBuilder()
                .addOverrides(List.of(tlsSetting))
                .strategies(ClusterBuilder.createStrategies(1))
                .build(1, directory, () -> new Address("127.0.0.1", unusedPort.incrementAndGet()));
        Address httpAddress = template.getGroup(1).getReplica(0).httpAddress();
        NodeTls tls = TlsFixture.createTls(template, Instant.now());
        socketFactory = tls.findCertificate().isPresent()
                ? tls.getAuthorities().createSslContext().getSocketFactory()
                : SocketFactory.getDefault();
        MonitoringServer server = MonitoringServer.bindPort(new MonitoringOptions(
                () -> template.mapAddresses(
                        address -> address.equals(httpAddress) ? new Address("127.0.0.1", port) : address),
                1,
                0,
                () -> sample,
                CompletableFuture::new,
                CompletableFuture::new,
                "key"::equals,
                name -> name,
                Duration.ofSeconds(1),
                tls,
                new CertificateMonitor(tls)));
        resources.add(server);
        server.startServing();
    }

    @AfterEach
    void closeResources() {
        CloseHelper.closeAll(resources);
    }

    @Test
    void unfinishedRequestsBeyondTheConnectionLimitDoNotBlockProbe() throws IOException {
        completeSample("");
        // With TLS, these connections have not finished their handshake.
        Socket oldest = sendText(SocketFactory.getDefault(), "");
        for (int index = 0; index < MonitoringServer.MAX_CONNECTION_COUNT - 10; index++) {
            sendText(SocketFactory.getDefault(), "");
        }
        assertThat(sendGet("/livez")).startsWith("HTTP/1.1 200");
        oldest.setSoTimeout(1);
        assertThatThrownBy(() -> oldest.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        oldest.setSoTimeout(READ_TIMEOUT_MS);
        for (int index = 0; index < MonitoringServer.MAX_CONNECTION_COUNT + 50; index++) {
            if (socketFactory instanceof SSLSocketFactory && index % 20 > 1) {
                sendText(SocketFactory.getDefault(), PARTIAL_TLS_RECORD);
            } else {
                sendText(index % 2 == 0 ? "GET /metrics HTTP/1.1\r\n" : "GET /livez HTTP/1.1\r\nHost: loc");
            }
        }

        assertThat(sendGet("/livez")).startsWith("HTTP/1.1 200");
        // It returns at the end of the stream, which only a TLS alert may precede.
        assertThat(oldest.getInputStream().readAllBytes()).hasSizeLessThan(10);
    }

    @Test
    void plaintextIsServedUnlessTlsIsRequired() throws IOException {
        completeSample("");
        Socket socket = sendText(SocketFactory.getDefault(), "GET /livez HTTP/1.0\r\n\r\n");

        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8).startsWith("HTTP/1.1 200"))
                .isEqualTo(!tlsSetting.equals("tls=on"));
    }

    @Test
    void clientsThatDoNotReadAreClosedAndDoNotBlockProbe() throws IOException {
        completeSample("x".repeat(LARGE_BODY_BYTES));
        List<Socket> readers = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            readers.add(sendText("GET /api/replica HTTP/1.0\r\nAuthorization: Bearer key\r\n\r\n"));
            assertThat(readers.get(index).getInputStream().read()).isEqualTo('H');
        }

        assertThat(sendGet("/livez")).startsWith("HTTP/1.1 200");
        assertThat(readers.get(0).getInputStream().readAllBytes().length).isLessThan(LARGE_BODY_BYTES);
        assertThat(readers.get(11).getInputStream().readAllBytes().length).isGreaterThan(LARGE_BODY_BYTES);
    }

    @Test
    void stalledStageFailsProbeBehindManyWaitingScrapes() throws IOException {
        for (int index = 0; index < 50; index++) {
            sendText("GET /metrics HTTP/1.0\r\n\r\n");
        }

        assertThat(sendGet("/livez")).startsWith("HTTP/1.1 503");
    }

    @Test
    void probeSucceedsIfTheStagesAnswerDuringTheServerStart(@TempDir Path directory) throws IOException {
        completeSample("");
        startServer(directory);

        assertThat(sendGet("/livez")).startsWith("HTTP/1.1 200");
    }

    @Test
    void textIsRedactedWithoutViewKey() throws IOException {
        completeSample("ACCOUNT1");

        assertThat(sendGet("/api/replica")).startsWith("HTTP/1.1 200").doesNotContain("ACCOUNT1");
    }

    private void completeSample(String detail) {
        sample.complete(new Sample(
                ReplicaStatus.ofUnreachable(0, detail),
                1,
                0,
                new CommitLatencyRecorder(() -> 0).copyHistogram(),
                0,
                false));
    }

    private String sendGet(String path) throws IOException {
        return new String(
                sendText("GET " + path + " HTTP/1.0\r\n\r\n").getInputStream().readAllBytes(), UTF_8);
    }

    private Socket sendText(String text) throws IOException {
        return sendText(socketFactory, text);
    }

    private Socket sendText(SocketFactory factory, String text) throws IOException {
        Socket socket = factory.createSocket(InetAddress.getLoopbackAddress(), port);
        resources.add(socket);
        socket.setSoTimeout(READ_TIMEOUT_MS);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }
}
