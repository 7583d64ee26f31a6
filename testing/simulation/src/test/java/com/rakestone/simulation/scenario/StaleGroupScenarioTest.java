package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.storage.memory.MemoryDisk;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * All three disks are replaced by old copies. That is outside the fault model, so the invariants are detached. {@link
 * RestoreScenarioTest} has the recovery procedure.
 */
class StaleGroupScenarioTest extends ClusterScenario {

    private List<MemoryDisk> copies;

    @Test
    void operatorAcceptsCurrentJournalWhileVenueIsUnreachable() {
        copyDisksWithWorkingOrder();
        cluster.setPartitioned(otherVenue, group.replicas(), true);
        group.replicas().forEach(GatewayNode::losePower);
        group.replicas().forEach(GatewayNode::start);
        TraceRow order = sendOrder();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(listEvents(order)).isEmpty();

        executeCommand(new Command.AcceptJournal());

        assertThat(awaitOutcome(order).reason).isEqualTo(Reason.ORDER_TOO_OLD);
        awaitEvent(sendOrder(), EventType.ACCEPTED);
        group.findPrimary().orElseThrow().kill();
        awaitEvent(sendOrder(), EventType.ACCEPTED);
    }

    @Test
    void syncMarkersStopTheGroupBeforeAnElection() {
        copyDisksWithWorkingOrder();
        fillOrder();
        restoreCopies(GatewayNode::kill);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(primary.getReplica().getStatus().detail()).contains("older than the sync marker", "force-join");
        assertThat(group.findPrimary()).isEmpty();
    }

    private void copyDisksWithWorkingOrder() {
        startCluster();
        invariants.detachListeners();
        awaitEvent(sendOrder(), EventType.ACCEPTED);
        cluster.runUntilSettled();
        copies = copyDisks();
    }

    private TraceRow fillOrder() {
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.FILLED);
        cluster.runUntilSettled();
        return order;
    }

    private void restoreCopies(Consumer<GatewayNode> stopReplica) {
        group.replicas().forEach(stopReplica);
        startOnDisks(copies);
        cluster.getStrategies().forEach(node -> node.startTradingDay(ClusterOptions.FIRST_TRADING_DAY));
    }
}
