package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.TextFiles;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.transport.tls.PemFile;
import com.rakestone.transport.tls.TrustedAuthorities;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster of real processes that uses TLS on every port. */
class CertificateRotationTest extends ClusterTestBase {
    private static final int ORDERS_PER_STEP = 100;

    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.addOverrides(List.of("tls=on")).venueNames(List.of("ALPHA"));
    }

    @Test
    void caAndCertificatesAreReplacedWhileOrdersFlow() throws IOException, InterruptedException {
        try (RunawayStrategy strategy = new RunawayStrategy(cluster.getConfiguration(), 1)) {
            awaitMoreOrders(strategy);
            int primaryId = awaitPrimaryId();
            X509Certificate oldCertificate = readCertificate(primaryId);

            for (String command : List.of("keys add-ca", "keys issue --renew", "keys retire-ca")) {
                run(command).expectDone();
                awaitMoreOrders(strategy);
            }

            X509Certificate newCertificate = readCertificate(primaryId);
            assertThat(newCertificate.getIssuerX500Principal()).isNotEqualTo(oldCertificate.getIssuerX500Principal());
            assertThat(sendHttpsGet(primaryId, "/readyz")
                            .sslSession()
                            .orElseThrow()
                            .getPeerCertificates())
                    .containsExactly(newCertificate);
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(
                                    sendHttpsGet(primaryId, "/metrics").body().lines())
                            .filteredOn(line ->
                                    line.matches("rakestone_certificate_expiry_timestamp_seconds\\S+kind=\"server\".*"))
                            .map(line -> Double.valueOf(line.split(" ", -1)[1]).longValue())
                            .containsExactly(
                                    newCertificate.getNotAfter().toInstant().getEpochSecond()));

            // The restarted replica trusts only the new CA, and the running strategy must trust it to return there.
            cluster.getGateway(1, primaryId).findProcess().orElseThrow().destroyForcibly();
            await().atMost(TIMEOUT)
                    .until(() -> !cluster.getGateway(1, primaryId).isRunning());
            awaitMoreOrders(strategy);
            startNodes();
            transferPrimary("--to", primaryId);
            awaitMoreOrders(strategy);
        }
    }

    @Test
    void pageSwitchesToAnotherReplicaOverHttps() {
        try (Browser browser = new Browser()) {
            browser.openPage(cluster.getConfiguration().getPageUrl(1, 0));
            browser.awaitText("#cluster-state", "^TRADING$");
            browser.blockOrigins("https://*");
            browser.awaitText("#summary", "NO DATA");
            browser.blockOrigins(cluster.getConfiguration().getPageUrl(1, 0));
            browser.awaitText("#cluster-state", "^TRADING$");
        }
    }

    @Test
    void replicaReadsItsPeersOverHttps() {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(sendHttpsGet(0, "/api/status").body())
                        .contains("\"TRADING\"")
                        .doesNotContain("UNREACHABLE"));
    }

    @Test
    void unusableCertificateFileFailsPreflightAndStopsNoOrder() {
        Path file = getCertificateFile(awaitPrimaryId());
        String validText = TextFiles.read(file);

        TextFiles.write(file, "");
        await().atMost(TIMEOUT).untilAsserted(() -> run("preflight").expectOutput("FAIL", "alarm: " + file));
        submitRestingOrder(2, 1).expectDone();

        TextFiles.write(file, validText);
        cluster.awaitTrading(TIMEOUT);
    }

    private static void awaitMoreOrders(RunawayStrategy strategy) {
        int expectedCount = strategy.getEventCount(EventType.ACCEPTED, Reason.NONE) + ORDERS_PER_STEP;
        await().atMost(TIMEOUT).until(() -> strategy.getEventCount(EventType.ACCEPTED, Reason.NONE) >= expectedCount);
    }

    private Path getCertificateFile(int replicaId) {
        return cluster.getConfiguration().getTlsFiles().getCertificateFile("gateway-1-" + replicaId);
    }

    private X509Certificate readCertificate(int replicaId) {
        return PemFile.read(getCertificateFile(replicaId)).parseCertificates().get(0);
    }

    /** Each call makes a full handshake, against the present contents of ca.crt. */
    private HttpResponse<String> sendHttpsGet(int replicaId, String path) throws IOException, InterruptedException {
        Path caFile = cluster.getConfiguration().getTlsFiles().getCaFile();
        URI uri = URI.create(cluster.getConfiguration().getPageUrl(1, replicaId) + path);
        return HttpClient.newBuilder()
                .sslContext(new TrustedAuthorities(caFile, warning -> {}).createSslContext())
                .build()
                .send(HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
    }
}
