package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.FixClientSettings;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.config.TextFiles;
import com.rakestone.supervisor.ChildProcess;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import quickfix.ApplicationAdapter;
import quickfix.DefaultMessageFactory;
import quickfix.FieldNotFound;
import quickfix.FileStoreFactory;
import quickfix.Message;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;

/** An unmodified QuickFIX/J initiator, with the manual's settings, trades over TLS through a cluster of real processes. */
class FixClientClusterTest extends ClusterTestBase {
    private static final SessionID SESSION_ID = new SessionID("FIX.4.4", "OMS", "RAKESTONE");
    private static final int ORDERS_PER_STEP = 50;

    /** The ExecTypes of each ClOrdID. */
    private final Map<String, String> reportTypes = new ConcurrentHashMap<>();

    private final Queue<String> problems = new ConcurrentLinkedQueue<>();
    private final AtomicInteger fillCount = new AtomicInteger();
    private int orderCount;

    /** The watchdog's timeout is far above any stall that the test does not cause. */
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.addOverrides(List.of("tls=on", "gateway.watchdog_timeout_ms=3000"))
                .venueNames(List.of("ALPHA"))
                .strategies(List.of(
                        new StrategyConfiguration(1, List.of("ACCOUNT1")).withFix(FixClientSettings.create("OMS"))));
    }

    @Test
    void sessionSurvivesAHandoverACrashAndAFreeze() throws Exception {
        SessionSettings settings = loadManualSettings();
        SocketInitiator initiator = new SocketInitiator(
                new Recorder(),
                new FileStoreFactory(settings),
                settings,
                new SLF4JLogFactory(settings),
                new DefaultMessageFactory());
        initiator.start();
        try {
            awaitMoreFills();
            int acceptorId = findAcceptorId();
            transferPrimary("--to", awaitPrimaryId() == acceptorId ? (acceptorId + 1) % 3 : acceptorId);
            awaitMoreFills();

            sendOrders(ORDERS_PER_STEP);
            Process crashed = cluster.getGateway(1, findAcceptorId()).getChild().getProcess();
            assertThat(crashed.destroyForcibly().onExit()).succeedsWithin(TIMEOUT);
            awaitMoreFills();
            startNodes();

            int standbyId = findAcceptorId();
            if (awaitPrimaryId() == standbyId) {
                transferPrimary("--to", (standbyId + 1) % 3);
            }
            freezeUntilKilled(cluster.getGateway(1, standbyId).getChild());
            awaitMoreFills();

            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(reportTypes.values())
                            .hasSize(orderCount)
                            .allMatch(types -> types.matches("8|A4|A0F")));
            assertThat(problems).isEmpty();
            assertThat(run("events --strategy 1 --after 0 --json").expectDone().output())
                    .contains("NOTE");
            run("day close").expectDone();
            run("reconcile").expectDone();
        } finally {
            initiator.stop(true);
        }
    }

    /** The watchdog spares a standby until that has heard every replica for a second. */
    private void freezeUntilKilled(ChildProcess gateway) {
        await().atMost(TIMEOUT)
                .pollDelay(Duration.ofSeconds(2))
                .pollInterval(Duration.ofSeconds(2))
                .until(() -> {
                    if (!gateway.getProcess().isAlive()) {
                        return true;
                    }
                    gateway.pause();
                    sendOrders(ORDERS_PER_STEP);
                    if (gateway.getProcess().waitFor(5, TimeUnit.SECONDS)) {
                        return true;
                    }
                    gateway.resume();
                    return false;
                });
    }

    private void awaitMoreFills() {
        int expectedCount = fillCount.get() + ORDERS_PER_STEP;
        int firstNewOrder = orderCount + 1;
        await().atMost(TIMEOUT)
                .pollInSameThread()
                .pollInterval(Duration.ofMillis(20))
                .until(() -> {
                    sendOrders(2);
                    return fillCount.get() >= expectedCount
                            && orderCount > firstNewOrder + ORDERS_PER_STEP
                            && "A0F".equals(reportTypes.get("ORDER-" + (orderCount - ORDERS_PER_STEP)));
                });
    }

    /** Without a logon, QuickFIX/J stores an order for the resend. */
    private synchronized void sendOrders(int count) {
        for (int index = 0; index < count; index++) {
            Message order = new Message();
            order.getHeader().setString(35, "D");
            Map.of(
                            11,
                            "ORDER-" + ++orderCount,
                            55,
                            "SYM1",
                            54,
                            orderCount % 2 == 0 ? "1" : "2",
                            38,
                            "1",
                            40,
                            "2",
                            44,
                            orderCount % 2 == 0 ? "101" : "99")
                    .forEach(order::setString);
            order.setUtcTimeStamp(60, LocalDateTime.now(ZoneOffset.UTC));
            Session.lookupSession(SESSION_ID).send(order);
        }
    }

    private int findAcceptorId() {
        String address = await().atMost(TIMEOUT)
                .until(() -> Session.lookupSession(SESSION_ID).getRemoteAddress(), remote -> remote != null);
        return List.of(0, 1, 2).stream()
                .filter(replicaId ->
                        address.endsWith(":" + getFixAddress(replicaId).port()))
                .findFirst()
                .orElseThrow();
    }

    private Address getFixAddress(int replicaId) {
        return cluster.getConfiguration()
                .getGroup(1)
                .getReplica(replicaId)
                .fixAddress()
                .orElseThrow();
    }

    private SessionSettings loadManualSettings() throws Exception {
        String text = TextFiles.read(Path.of("../../docs/using/fix-clients.md"))
                .split("```ini\n", 2)[1]
                .split("```", 2)[0]
                .replace(
                        "TEXT_OF_THE_KEY_FILE",
                        TextFiles.read(new KeyDirectory(cluster.getConfiguration()).getStrategyKeyFile(1))
                                .strip())
                .replaceAll("gateway-[abc]", "127.0.0.1")
                .replace("=store", "=" + directory.resolve("store"))
                .replace("=ca.jks", "=" + writeTrustStore());
        for (int replicaId = 0; replicaId < 3; replicaId++) {
            text = text.replaceFirst("=7004\n", "=" + getFixAddress(replicaId).port() + "\n");
        }
        return new SessionSettings(new ByteArrayInputStream(text.getBytes(StandardCharsets.US_ASCII)));
    }

    private Path writeTrustStore() throws Exception {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        Path file = directory.resolve("ca.jks");
        try (InputStream input = Files.newInputStream(
                        cluster.getConfiguration().getTlsFiles().getCaFile());
                OutputStream output = Files.newOutputStream(file)) {
            store.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
            store.store(output, "changeit".toCharArray());
        }
        return file;
    }

    private final class Recorder extends ApplicationAdapter {
        @Override
        public void fromApp(Message report, SessionID sessionId) throws FieldNotFound {
            reportTypes.merge(report.getString(11), report.getString(150), String::concat);
            fillCount.addAndGet(report.getString(150).equals("F") ? 1 : 0);
        }

        @Override
        public void toAdmin(Message message, SessionID sessionId) {
            recordProblem(message);
        }

        @Override
        public void fromAdmin(Message message, SessionID sessionId) {
            recordProblem(message);
        }

        private void recordProblem(Message message) {
            if (message.toString().matches(".*(\00135=3\001|\001141=Y|too low).*")) {
                problems.add(message.toString());
            }
        }
    }
}
