package com.rakestone.gateway.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.CancelAllEncoder;
import com.rakestone.protocol.sbe.CancelOrderEncoder;
import com.rakestone.protocol.sbe.LogonEncoder;
import com.rakestone.protocol.sbe.StrategyHeartbeatEncoder;
import com.rakestone.transport.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ManyConnectionsTest {
    private static final int CONNECTION_COUNT = 160;
    private static final int FRAMES_PER_CLIENT = 24;

    private final StrategyFixture fixture =
            new StrategyFixture(new PipelineFixture(4 * PipelineFixture.BUFFER_CAPACITY));
    private final List<Connection> clients = new ArrayList<>();

    @BeforeEach
    void connectClients() {
        fixture.isClientFrozen = true;
        clients.add(fixture.client);
        for (int strategyId = 2; strategyId <= CONNECTION_COUNT; strategyId++) {
            fixture.connectClient(strategyId);
            fixture.runCycles(1);
            clients.add(fixture.client);
        }
        fixture.runCycles(100);
        clients.forEach(ManyConnectionsTest::readFrames);
    }

    @Test
    void heartbeatsReachEveryConnectionInGroups() {
        List<Connection> servedClients = new ArrayList<>();

        for (int elapsedMs = 0; elapsedMs < 50; elapsedMs++) {
            fixture.runCycles(1);
            List<Connection> group =
                    clients.stream().filter(ManyConnectionsTest::readFrames).toList();
            assertThat(group).hasSizeLessThanOrEqualTo(SessionTicker.GROUP_SIZE);
            servedClients.addAll(group);
        }

        assertThat(servedClients).containsAll(clients);
    }

    @Test
    void simultaneousInputIsReadInBoundedCycles() {
        sendFramesUntilRefusal();
        List<Integer> openCounts = new ArrayList<>();

        for (int cycle = 0; cycle < 3; cycle++) {
            fixture.runCycles(1);
            clients.forEach(ManyConnectionsTest::readFrames);
            openCounts.add((int) clients.stream().filter(Connection::isOpen).count());
        }

        int limit = StrategyAgent.MAX_REQUESTS_PER_QUEUE / FRAMES_PER_CLIENT;
        assertThat(openCounts)
                .containsExactly(CONNECTION_COUNT - limit, CONNECTION_COUNT - 2 * limit, CONNECTION_COUNT - 3 * limit);
    }

    /** The heartbeats need two reads, and the refused frame after them is in a third. */
    @Test
    void busyConnectionDoesNotWaitForARoundOfTheOthers() {
        Connection busyClient = clients.get(0);
        for (int count = 0; count < 2 * PipelineFixture.BUFFER_CAPACITY / Frame.HEADER_LENGTH; count++) {
            busyClient.claim(StrategyHeartbeatEncoder.TEMPLATE_ID, 0);
            busyClient.flush();
        }
        sendFramesUntilRefusal();

        fixture.runCycles(4);

        clients.forEach(ManyConnectionsTest::readFrames);
        assertThat(busyClient.isOpen()).isFalse();
        assertThat(clients).anyMatch(Connection::isOpen);
    }

    /** The eleven bursts together exceed the requests of a duty cycle. */
    @Test
    void simultaneousBurstsShareADutyCycle() {
        List<Connection> burstClients = clients.subList(0, 12);
        int frameCount = PipelineFixture.BUFFER_CAPACITY / (Frame.HEADER_LENGTH + CancelAllEncoder.BLOCK_LENGTH);
        for (Connection client : burstClients.subList(0, 11)) {
            for (int count = 0; count < frameCount; count++) {
                client.claimMessage(new CancelAllEncoder());
            }
            client.flush();
        }
        Connection lastClient = burstClients.get(11);
        lastClient.claim(LogonEncoder.TEMPLATE_ID, 0);
        lastClient.flush();

        fixture.runCycles(1);

        readFrames(lastClient);
        assertThat(lastClient.isOpen()).isFalse();
    }

    /** Nothing makes such a connection ready. */
    @Test
    void silentConnectionsAreClosed() {
        fixture.runCycles(5100);

        clients.forEach(ManyConnectionsTest::readFrames);
        assertThat(clients).noneMatch(Connection::isOpen);
    }

    /** Requests without a logon are ignored, and a Logon without a body is refused as soon as it is read. */
    private void sendFramesUntilRefusal() {
        for (Connection client : clients) {
            for (int count = 1; count < FRAMES_PER_CLIENT; count++) {
                client.claimMessage(new CancelOrderEncoder());
            }
            client.claim(LogonEncoder.TEMPLATE_ID, 0);
            client.flush();
        }
    }

    /** Returns whether there was any. */
    private static boolean readFrames(Connection client) {
        int frameCount = 0;
        while (client.isOpen() && !client.isDrained()) {
            frameCount += client.poll((type, buffer, offset, length) -> true);
        }
        return frameCount > 0;
    }
}
