package com.rakestone.gateway.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.AdminChannel;
import com.rakestone.admin.Outcome;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.gateway.admin.AdminFixture.Client;
import com.rakestone.protocol.sbe.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminLimitsTest {
    private static final Command KILL = new Command.Kill(HaltTarget.FIRM);
    private static final int PARTIAL_FRAME_TYPE = 1;
    private static final int CHUNK_LENGTH = 16 * 1024;

    private AdminFixture fixture;

    /** Leaves 256 MiB of requests unfinished. {@link #unfinishedRequestsFitASmallHeap} runs it. */
    public static void main(String[] arguments) {
        AdminLimitsTest test = new AdminLimitsTest();
        test.startPrimary(Path.of(arguments[0]));
        for (Client client : test.connectClients(Role.ADMIN_RISK, 16)) {
            test.sendUnfinishedRequest(client, AdminChannel.MAX_REQUEST_LENGTH);
        }
        assertKillIsDone(test.fixture.connect(Role.ADMIN_RISK));
    }

    @BeforeEach
    void startPrimary(@TempDir Path directory) {
        fixture = new AdminFixture(directory);
        fixture.becomePrimary(3);
    }

    @Test
    void unfinishedRequestsFitASmallHeap(@TempDir Path directory) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        AdminLimitsTest.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    @Test
    void byteLimitClosesOnlyConnectionsOfTheKeyThatUsesTheMost() {
        Client operator = fixture.connect(Role.ADMIN_OPERATE);
        sendUnfinishedRequest(operator, AdminSessions.MAX_BUFFERED_BYTES / 3);
        List<Client> flooders = connectClients(Role.ADMIN_RISK, 6);

        flooders.forEach(client -> sendUnfinishedRequest(client, AdminSessions.MAX_BUFFERED_BYTES / 6));

        assertThat(flooders).anyMatch(Client::isClosed);
        assertThat(operator.isClosed()).isFalse();
    }

    @Test
    void viewKeyCannotSendALongRequest() {
        Client viewer = fixture.connect(Role.ADMIN_VIEW);

        sendUnfinishedRequest(viewer, 2 * AdminSession.MAX_VIEW_REQUEST_LENGTH);

        viewer.awaitClose();
        assertThat(viewer.connection.getCloseReason()).contains("exceeds 16384 bytes");
    }

    @Test
    void connectionOverTheLimitReplacesOneOfTheKeyThatHasTheMost() {
        Client operator = fixture.connect(Role.ADMIN_RISK);

        connectClients(Role.ADMIN_VIEW, AdminSessions.MAX_SESSION_COUNT).get(0).awaitClose();

        assertKillIsDone(operator);
    }

    @Test
    void killOvertakesWaitingQueries() {
        List<Client> viewers = connectClients(Role.ADMIN_VIEW, 40);
        Client operator = fixture.connect(Role.ADMIN_RISK);
        long startIndex = fixture.gateway.engine.getAppliedIndex();
        viewers.forEach(viewer -> viewer.channel.send(fixture.createRequest(new Command.QueryTopology())));

        long killIndex = operator.executeCommand(KILL).result().orElseThrow().journalIndex();

        assertThat(killIndex).isLessThanOrEqualTo(startIndex + CommandSubmitter.MAX_SENT_QUERIES + 1);
        assertThat(viewers).allMatch(viewer -> viewer.awaitReply().outcome() == Outcome.DONE);
    }

    @Test
    void waitingFileOfAClosedConnectionIsDiscarded() {
        List<Client> clients = connectClients(Role.ADMIN_RISK, 2);
        clients.get(0).startLongCommand();
        clients.get(1).startLongCommand();

        clients.get(1).connection.close();

        long fileIndex = clients.get(0).awaitReply().result().orElseThrow().journalIndex();
        assertThat(clients.get(0).executeCommand(KILL).result().orElseThrow().journalIndex())
                .isEqualTo(fileIndex + 1);
    }

    private List<Client> connectClients(Role role, int clientCount) {
        return Stream.generate(() -> fixture.connect(role)).limit(clientCount).toList();
    }

    private void sendUnfinishedRequest(Client client, int length) {
        for (int offset = 0; offset < length; offset += CHUNK_LENGTH) {
            fixture.runUntil(() -> {
                client.connection.flush();
                return client.isClosed() || client.connection.claim(PARTIAL_FRAME_TYPE, CHUNK_LENGTH) >= 0;
            });
        }
        client.connection.flush();
    }

    private static void assertKillIsDone(Client client) {
        assertThat(client.executeCommand(KILL).outcome()).isEqualTo(Outcome.DONE);
    }
}
