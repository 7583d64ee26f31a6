package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.ReplicaConfiguration;
import com.rakestone.config.TextFiles;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.HelloDecoder;
import com.rakestone.protocol.sbe.RefusalDecoder;
import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.metadata.SyncMarker;
import com.rakestone.supervisor.ChildProcess;
import com.rakestone.supervisor.LocalNode;
import com.rakestone.supervisor.LoopbackPorts;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import com.rakestone.venue.ledger.LedgerReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After each kind of bad input, every process is still running and the cluster trades. */
class BadInputTest extends ClusterTestBase {
    private static final Duration MAX_STALL = Duration.ofMillis(500);

    private static final int UNKNOWN_FRAME_TYPE = 239;

    private long lastClientOrderId;

    @AfterEach
    void checkClusterStillTrades() {
        assertThat(cluster.getNodes()).allMatch(LocalNode::isRunning);
        submitRestingOrder(1, ++lastClientOrderId).expectDone().expectOutput("ACCEPTED");
    }

    @Test
    void everyPortClosesConnectionWithInvalidHandshake() throws IOException {
        for (Address address : getPrincipalsByAddress().keySet()) {
            for (byte[] frame : List.of(
                    createFrame(UNKNOWN_FRAME_TYPE, 3),
                    createFrame(HelloDecoder.TEMPLATE_ID, 3),
                    createFrame(HelloDecoder.TEMPLATE_ID, Frame.MAX_BODY_LENGTH))) {
                try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
                    socket.setSoTimeout((int) TIMEOUT.toMillis());
                    socket.getOutputStream().write(frame);

                    assertThat(Frame.getType(
                                    new UnsafeBuffer(socket.getInputStream().readAllBytes()), 0))
                            .as("reply of %s", address)
                            .isEqualTo(RefusalDecoder.TEMPLATE_ID);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"239, 3", "1, 16777215", "2, 3"})
    void everyPortClosesAuthenticatedConnectionWithInvalidFrame(int type, int bodyLength) {
        ChildProcess lastReplica = cluster.getGateway(1, 2).getChild();
        getPrincipalsByAddress().forEach((address, principal) -> {
            if (principal.role() == Role.REPLICA) {
                // The test uses replica 2's identity. Its peers accept that only once it is silent.
                lastReplica.pause();
            }
            try {
                RefusalReason refusal = await().pollDelay(Duration.ZERO)
                        .atMost(TIMEOUT)
                        .until(
                                () -> sendAuthenticatedFrame(address, principal, createFrame(type, bodyLength)),
                                reason -> principal.role() != Role.REPLICA || reason != RefusalReason.NOT_AUTHORIZED);
                assertThat(refusal).as("refusal of %s", principal).isEqualTo(RefusalReason.MALFORMED_FRAME);
            } finally {
                lastReplica.resume();
            }
        });
    }

    @Test
    void wrongKeyIsRefused() {
        ClusterSecret otherSecret =
                ClusterSecret.generate(cluster.getConfiguration().clusterId(), new SecureRandom());
        Path strategyKey = writeFile(
                "strategy.key",
                otherSecret.deriveCredential(new Principal(Role.STRATEGY, 1, 1)).format());
        Path adminKey = writeFile(
                "admin.key",
                otherSecret
                        .deriveCredential(new Principal(Role.ADMIN_RISK, 2, 1))
                        .format());

        run("events --strategy 1 --key", strategyKey).expectErrorLine(ExitCodes.REFUSED, "WRONG_KEY");
        run("halt --firm --key", adminKey).expectRefusal("WRONG_KEY");
    }

    @Test
    void keyWithoutRoleChangesNothing() {
        KeyDirectory keys = new KeyDirectory(cluster.getConfiguration());

        run("limits set --account ACCOUNT1 --max-order-quantity 0 --key", keys.getStrategyKeyFile(1))
                .expectRefusal("NOT_AUTHORIZED");
        run("halt --firm --key", keys.getAdminKeyFile("view")).expectRefusal("REFUSED");
        run("day close --key", keys.getAdminKeyFile("risk")).expectRefusal("REFUSED");
    }

    @Test
    void configurationOfAnotherClusterIsRefused() {
        Path file = directory.resolve("other.toml");
        ClusterConfiguration other = cluster.getConfiguration()
                .withOverrides(List.of("cluster_id=7", "key_directory=" + directory.resolve("other-keys")));
        other.write(file);
        new KeyDirectory(other).generateKeys(new SecureRandom());

        CommandRun.execute("halt --firm --config", file).expectRefusal("WRONG_CLUSTER");
    }

    @Test
    void invalidFilesAndArgumentsGetOneLine() {
        Path toml = writeFile("bad.toml", "durabilty = 'disk'\n" + TextFiles.read(cluster.getConfigurationFile()));
        Path csv = writeFile("bad.csv", "symbol,reference_price,tick_size,lot_size\nSYM2,1,1,1000\nSYM3,ten,1,1\n");

        CommandRun.execute("status --config", toml)
                .expectErrorLine(ExitCodes.BAD_INPUT, "bad.toml: line 1: durabilty: unknown key");
        run("symbols apply", csv).expectErrorLine(ExitCodes.BAD_INPUT, "bad.csv: line 3: reference_price 'ten'");
        run("limits set --account ACCOUNT1 --max-order-quantity -1")
                .expectErrorLine(ExitCodes.BAD_INPUT, "'-1' is not a non-negative integer");
        run("kill").expectErrorLine(ExitCodes.BAD_INPUT, "--firm");
        run("format").expectErrorLine(ExitCodes.REFUSED, "already holds data");
    }

    @Test
    void reconcileWithoutOneLedgerFailsUnlessVenuesAreSelected() {
        Path ledger = LedgerReader.getLedgerPath(
                cluster.getConfiguration().getVenue("BRAVO").getDataDirectory());

        run("reconcile --settle 0 --ledger", ledger).expectRefusal("LEDGER_MISSING", "ALPHA");
        run("reconcile --settle 0 --venue BRAVO").expectDone().expectOutput("venues_not_compared", "ALPHA");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            reconcile --venue ALHPA, 2, --venue ALHPA has no ledger
            reconcile --settle 0 --archive-dir DIRECTORY, 2, needs --dir
            audit export --strategy 99 --output DIRECTORY/audit.csv, 2, no request or event of strategy 99
            export-ledger --day 20000101 --output DIRECTORY, 2, no request of --day 20000101
            journal verify --replica 0 --dir DIRECTORY, 2, exclude each other
            journal verify --replica 0 --from 999999999, 1, no entry at or after index
            journal dump --replica 0 --from 3 --to 2, 1, No entry matches
            journal dump --replica 0 --type CommandEntry --to 999999999, 1, before --to
            snapshot verify --dir DIRECTORY, 1, no snapshot was verified
            """)
    void emptyOrIncompleteAuditSelectionFails(String command, int expectedExitCode, String expectedMessage) {
        CommandRun result =
                run(command.replace("DIRECTORY", directory.toString())).expectExitCode(expectedExitCode);

        assertThat(result.output() + result.errors()).contains(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"gateway --replica 0", "venue --venue ALPHA"})
    void dataDirectoryInUseIsRefused(String command) {
        Path file = directory.resolve("other-ports.toml");
        cluster.getConfiguration()
                .mapAddresses(address -> LoopbackPorts.allocateAddress())
                .write(file);

        CommandRun.execute(command, "--config=" + file).expectErrorLine(ExitCodes.REFUSED, "in use");
    }

    @ParameterizedTest
    @ValueSource(strings = {"gateway --replica 0", "venue --venue ALPHA"})
    void portInUseIsRefused(String command) throws IOException {
        Path file = writeFile(
                "other-data.toml",
                TextFiles.read(cluster.getConfigurationFile()).replace("\"data/", "\"other-data/"));
        ClusterConfiguration configuration = cluster.getConfiguration();

        CommandRun.execute(command, "--config=" + file)
                .expectErrorLine(ExitCodes.REFUSED, "cannot listen on 127.0.0.1:");

        // The running replica has locked its sync marker, so the test reads a copy.
        ReplicaIdentity identity = new ReplicaIdentity(configuration.clusterId(), 1, 0);
        Files.write(
                SyncMarker.getPath(directory, identity),
                Files.readAllBytes(SyncMarker.getPath(configuration.gateway().witnessDirectory(), identity)));
        try (SyncMarker syncMarker = SyncMarker.open(directory, identity)) {
            assertThat(syncMarker.isValid()).isTrue();
        }
    }

    private Map<Address, Principal> getPrincipalsByAddress() {
        VenueConfiguration venue = cluster.getConfiguration().getVenue("ALPHA");
        Map<Address, Principal> principals = new HashMap<>(Map.of(
                venue.address(), venue.getTradePrincipal(), venue.getCancelAddress(), venue.getCancelPrincipal()));
        for (ReplicaConfiguration replica :
                cluster.getConfiguration().getGroup(1).replicas()) {

            principals.put(replica.strategyAddress(), new Principal(Role.STRATEGY, 2, 1));
            principals.put(replica.adminAddress(), new Principal(Role.ADMIN_VIEW, 1, 1));
        }
        // Replica 2 connects to both of its peers, and accepts neither.
        Principal lastReplica = new Principal(Role.REPLICA, GroupConfiguration.DEFAULT_VOTER_COUNT + 2, 1);
        cluster.getConfiguration()
                .getGroup(1)
                .replicas()
                .subList(0, 2)
                .forEach(replica -> principals.put(replica.replicationAddress(), lastReplica));
        return principals;
    }

    /** Returns a header that declares {@code bodyLength}, followed by three bytes. */
    private static byte[] createFrame(int type, int bodyLength) {
        byte[] frame = new byte[Frame.HEADER_LENGTH + 3];
        Frame.putHeader(new UnsafeBuffer(frame), 0, type, bodyLength);
        return frame;
    }

    /** Starts again if this JVM has stalled for so long that the gateway may have closed the connection as idle. */
    private RefusalReason sendAuthenticatedFrame(Address address, Principal principal, byte[] frame) {
        TransportContext context = TransportContext.createTcp();
        Credential credential =
                new KeyDirectory(cluster.getConfiguration()).loadClusterSecret().deriveCredential(principal);
        long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
        try (Poller poller = context.poller();
                Dialer dialer =
                        new Dialer(context, address.toSocketAddress(), credential, new BufferSizes(4096, 4096), 0)) {
            boolean isSent = false;
            boolean hasStalled = false;
            while (!dialer.hasFailed() && System.nanoTime() - deadlineNs < 0) {
                long startTimeNs = System.nanoTime();
                poller.await(1);
                Connection connection = dialer.poll(System.nanoTime());
                if (connection != null) {
                    isSent = isSent || connection.offerFrames(new UnsafeBuffer(frame), 0, frame.length);
                    connection.flush();
                    connection.poll((type, buffer, offset, length) -> true);
                }
                hasStalled |= System.nanoTime() - startTimeNs > MAX_STALL.toNanos();
            }
            return hasStalled && dialer.getLastRefusal() == null
                    ? sendAuthenticatedFrame(address, principal, frame)
                    : dialer.getLastRefusal();
        }
    }
}
