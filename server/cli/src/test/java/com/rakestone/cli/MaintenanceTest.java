package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.supervisor.FileTrees;
import com.rakestone.supervisor.LocalCluster;
import com.rakestone.supervisor.LocalNode;
import com.rakestone.supervisor.LoopbackPorts;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The procedures of docs/operating/maintenance.md. */
class MaintenanceTest extends ClusterTestBase {
    private static final int ORDERS_PER_STEP = 100;
    private static final List<String> SCOPES =
            List.of("--firm", "--account ACCOUNT3", "--strategy 4", "--venue BRAVO", "--symbol SYM6");
    /** Each order is covered by the scope with the same index, and by no later scope. */
    private static final List<String> ORDERS = List.of(
            "--strategy 2 --venue ALPHA --symbol SYM2",
            "--strategy 3 --venue ALPHA --symbol SYM2",
            "--strategy 4 --venue ALPHA --symbol SYM2",
            "--strategy 5 --venue BRAVO --symbol SYM2",
            "--strategy 6 --venue ALPHA --symbol SYM6");

    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.addOverrides(List.of("gateway.segment_size_mib=8"));
    }

    @BeforeEach
    void awaitTrading() {
        cluster.awaitTrading(TIMEOUT);
    }

    /** Replica 0 is the one that moves, because both of its peers connect to it. */
    @Test
    void rollingRestartAndMoveUnderLoadLoseNothing() {
        run("limits set --account ACCOUNT1 --max-orders-per-second 1000").expectDone();
        try (RunawayStrategy strategy = new RunawayStrategy(cluster.getConfiguration(), 1)) {
            int firstId = awaitPrimaryId();
            for (int step = 0; step < GroupConfiguration.DEFAULT_VOTER_COUNT; step++) {
                LocalNode gateway = stopGateway((firstId + step) % GroupConfiguration.DEFAULT_VOTER_COUNT);
                awaitMoreOrders(strategy);
                gateway.start();
                cluster.awaitTrading(TIMEOUT);
            }

            assignNewAddresses(0);
            run("move-replica --replica 0").expectDone();
            FileTrees.delete(stopGateway(0).getDataDirectory());
            cluster = LocalCluster.open(directory);
            startNodes();
            // The strategy has only the old address, and without replica 2 every commit needs the moved replica.
            stopGateway(2);
            awaitMoreOrders(strategy);

            run("kill --strategy 1 --wait 30").expectDone();
            await().atMost(TIMEOUT).until(() -> strategy.getEventCount(EventType.DENIED, Reason.HALTED) > 0);
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(strategy.getEventCount(EventType.CANCELED, Reason.KILL_SWITCH))
                            .isEqualTo(strategy.getEventCount(EventType.ACKED, Reason.NONE)));
        }
        cluster.getGateway(1, 2).start();
        run("resume --strategy 1").expectDone();
        cluster.awaitTrading(TIMEOUT);
        run("reconcile").expectDone().expectOutput("break_count: 0");
    }

    @Test
    @Tag("slow")
    void killOfEachScopeSurvivesFailoverSnapshotAndRestart() {
        ORDERS.forEach(order -> submitOrder(order).expectDone());
        for (int index = SCOPES.size() - 1; index >= 0; index--) {
            CommandRun kill = run("kill --wait 30 --json " + SCOPES.get(index)).expectDone();
            assertThat(kill.getJson("/groups/0/affected").asInt())
                    .as(SCOPES.get(index))
                    .isOne();
        }
        cluster.getGateway(1, awaitPrimaryId()).findProcess().orElseThrow().destroyForcibly();
        submitOrder(ORDERS.get(0)).expectRefusal("HALTED");
        run("snapshot take").expectDone();
        cluster.awaitStatus(
                status -> status.findPrimary(1)
                        .filter(primary -> primary.journal().snapshotIndex() > 0)
                        .isPresent(),
                TIMEOUT);

        restartGateways();

        for (int index = 0; index < SCOPES.size(); index++) {
            submitOrder(ORDERS.get(index)).expectRefusal("HALTED");
            run("resume " + SCOPES.get(index)).expectDone();
            submitOrder(ORDERS.get(index)).expectDone();
        }
    }

    @Test
    @Tag("slow")
    void lowDiskSpaceDeniesNewOrdersButNotCancels() {
        submitRestingOrder(7, 1).expectDone();
        cluster.getConfiguration()
                .withOverrides(List.of("gateway.low_disk_space_mib=" + Integer.MAX_VALUE))
                .write(cluster.getConfigurationFile());
        restartGateways();

        await().atMost(TIMEOUT).until(() -> run("status").output().contains("alarm LOW_DISK_SPACE"));
        run("status --timeout 30").expectRefusal("NOT_TRADING");
        submitRestingOrder(7, 2).expectRefusal("CAPACITY");
        run("order cancel --strategy 7 --orig-id 1 --wait 30").expectDone().expectOutput("CANCELED");

        cluster.getConfiguration().write(cluster.getConfigurationFile());
        restartGateways();
        cluster.awaitTrading(TIMEOUT);
    }

    private CommandRun submitOrder(String orderOptions) {
        return run("order submit --side BUY --quantity 1 --price 95 --wait 30 " + orderOptions);
    }

    private void assignNewAddresses(int replicaId) {
        List<Address> oldAddresses =
                cluster.getConfiguration().getGroup(1).getReplica(replicaId).getAddresses();
        cluster.getConfiguration()
                .mapAddresses(address -> oldAddresses.contains(address) ? LoopbackPorts.allocateAddress() : address)
                .write(cluster.getConfigurationFile());
    }

    private LocalNode stopGateway(int replicaId) {
        LocalNode gateway = cluster.getGateway(1, replicaId);
        gateway.findProcess().ifPresent(ProcessHandle::destroy);
        await().atMost(TIMEOUT).until(() -> !gateway.isRunning());
        return gateway;
    }

    private void restartGateways() {
        IntStream.range(0, GroupConfiguration.DEFAULT_VOTER_COUNT).forEach(this::stopGateway);
        cluster.getGateways().forEach(LocalNode::start);
        cluster.awaitStatus(ClusterStatus::isEveryNodeUp, TIMEOUT);
    }

    private static void awaitMoreOrders(RunawayStrategy strategy) {
        int expectedCount = strategy.getEventCount(EventType.ACCEPTED, Reason.NONE) + ORDERS_PER_STEP;
        await().atMost(TIMEOUT).until(() -> strategy.getEventCount(EventType.ACCEPTED, Reason.NONE) >= expectedCount);
    }
}
