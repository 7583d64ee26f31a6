package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.Durability;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Acked orders that are repeated or unavailable. See journal/inherent-limits.md. */
class OpenDeliveryIssuesScenarioTest extends ClusterScenario {
    private static final int NEXT_DAY = ClusterOptions.FIRST_TRADING_DAY + 1;

    @Test
    @ExpectedToFail(value = "an ID's scope is one trading day", withExceptions = AssertionError.class)
    void newInstancesRetryAfterADayRollDoesNotReachTheVenue() {
        startUncheckedCluster();
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.FILLED);
        executeCommand(new Command.CloseDay());
        cluster.runUntil(group::isDayClosed);
        executeCommand(new Command.OpenDay(NEXT_DAY));
        strategy.startTradingDay(NEXT_DAY);

        strategy.sendRequest(new TraceRow().copyFrom(order));
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(listLedgerIds(LedgerRowType.NEW)).as("the venue's arrivals").containsExactly(order.clientOrderId);
    }

    @Test
    @ExpectedToFail(value = "with memory durability, a restart needs both peers", withExceptions = AssertionError.class)
    void ackedOrderIsServedAfterTwoCrashesWithMemoryDurability() {
        options.builder.durability(Durability.MEMORY);
        startUncheckedCluster();
        awaitEvent(sendOrder(), EventType.ACKED);

        group.listPeers(standbyB).forEach(GatewayNode::kill);
        group.listPeers(standbyB).forEach(GatewayNode::start);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(group.findPrimary()
                        .map(node -> node.getEngine().getExposure("ACCOUNT1").workingNotional()))
                .as("the primary's workingNotional")
                .contains(QUANTITY * RESTING_PRICE);
    }
}
