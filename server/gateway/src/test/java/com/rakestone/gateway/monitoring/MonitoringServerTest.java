package com.rakestone.gateway.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.gateway.metrics.CommitLatencyRecorder;
import com.rakestone.gateway.metrics.Sample;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitoringServerTest {
    private static final int READ_TIMEOUT_MS = 4000;
    private static final int LARGE_BODY_BYTES = 2 << 20;

    private final CompletableFuture<Sample> sample = new CompletableFuture<>();
    private final List<AutoCloseable> resources = new ArrayList<>();
    private int port;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = socket.getLocalPort();
        }
        // Only the HTTP address of replica 0 is used.
        AtomicInteger unusedPort = new AtomicInteger();
        ClusterConfiguration template = new ClusterBuilder()
                .strategies(ClusterBuilder.createStrategies(1))
                .build(1, directory, () -> new Address("127.0.0.1", unusedPort.incrementAndGet()));
        Address httpAddress = template.getGroup(1).getReplica(0).httpAddress();
        MonitoringServer server = MonitoringServer.bindPort(new MonitoringOptions(
                () -> template.mapAddresses(
                        address -> address.equals(httpAddress) ? new Address("127.0.0.1", port) : address),
                1,
                0,
                () -> sample,
                CompletableFuture::new,
                "key"::equals,
                name -> name,
                Duration.ofSeconds(1)));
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
        Socket oldest = sendText("");
        for (int index = 0; index < MonitoringServer.MAX_CONNECTION_COUNT + 50; index++) {
            sendText(index % 2 == 0 ? "GET /metrics HTTP/1.1\r\n" : "GET /livez HTTP/1.1\r\nHost: loc");
        }

        assertThat(sendGet("/livez")).startsWith("HTTP/1.1 200");
        assertThat(oldest.getInputStream().read()).isEqualTo(-1);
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
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        resources.add(socket);
        socket.setSoTimeout(READ_TIMEOUT_MS);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }
}
