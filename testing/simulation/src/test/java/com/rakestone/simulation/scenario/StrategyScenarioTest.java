package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.client.TerminationReason;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.LogonDecoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.RoleAnnouncementDecoder;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.Node;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.cluster.WireFrame;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StrategyScenarioTest extends ClusterScenario {
    /** An account is at its rate limit when a host whose clock is ahead or behind takes over. */
    @ParameterizedTest
    @ValueSource(ints = {5, -5})
    void rateWindowIsNeitherResetNorStalledByClockOffset(int offsetSeconds) {
        options.limits = account -> new AccountLimits(account, 1L << 40, 1000, 1000, 3, 1000, 1L << 40);
        startCluster();
        group.listPeers(primary).forEach(standby -> standby.setWallClockOffset(Duration.ofSeconds(offsetSeconds)));
        IntStream.range(0, 3).forEach(index -> awaitEvent(sendOrder(), EventType.ACKED));

        primary.kill();

        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.RATE_LIMIT);
        cluster.runFor(Duration.ofMillis(900));
        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.RATE_LIMIT);
        cluster.runFor(Duration.ofMillis(120));
        assertThat(awaitOutcome(sendOrder()).type).isEqualTo(EventType.ACKED);
        invariants.settleAndCheck();
    }

    /** An order is denied, a cancel frees the exposure, the primary crashes, and the strategy retries. */
    @Test
    void retryAfterFailoverReturnsTheOriginalDenial() {
        options.limits =
                account -> new AccountLimits(account, QUANTITY * RESTING_PRICE, 1000, 1000, 1000, 1000, 1L << 40);
        startCluster();
        TraceRow workingOrder = sendOrder();
        TraceRow deniedOrder = sendOrder();
        sendCancel(workingOrder);
        awaitEvent(workingOrder, EventType.CANCELED);

        primary.kill();
        strategy.sendRequest(deniedOrder);
        TraceRow newOrder = sendOrder();

        invariants.settleAndCheck();
        assertThat(listEvents(deniedOrder))
                .extracting(event -> event.reason)
                .containsExactly(Reason.NOTIONAL_LIMIT, Reason.NOTIONAL_LIMIT);
        Event answer = listEvents(deniedOrder).get(1);
        assertThat(answer.sequence).isZero();
        assertThat(List.of(answer.limitAmount, answer.usedAmount, answer.requestedAmount))
                .containsOnly(QUANTITY * RESTING_PRICE);
        assertThat(answer.journalIndex).isEqualTo(listEvents(deniedOrder).get(0).journalIndex);
        assertArrivedOrders(workingOrder, newOrder);
    }

    /** A paused instance misses its logout and a failover, then resumes with an order to send. */
    @Test
    void resumedInstanceStaysSuperseded() {
        startCluster();
        strategy.setPaused(true);
        StrategyNode replacement = cluster.addStrategyInstance(strategy.getStrategyId());
        cluster.runUntil(replacement::isIdle);
        cluster.resetConnections(primary, strategy);
        primary.kill();

        sendOrder();
        strategy.setPaused(false);
        cluster.runFor(Duration.ofSeconds(2));
        TraceRow order = sendOrder(replacement, venue, RESTING_PRICE);
        awaitEvent(order, EventType.ACCEPTED);

        assertThat(strategy.getTerminationReason()).isEqualTo(TerminationReason.SESSION_SUPERSEDED);
        assertArrivedOrders(order);
    }

    /** The primary admits the successor's connection first. */
    @Test
    void delayedLogonOfADeadInstanceDoesNotSupersedeItsSuccessor() {
        StrategyNode successor = startTwoInstancesAndDelayTheSecondLogon();
        strategy.kill();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(successor.getTerminationReason()).isNull();
        awaitEvent(sendOrder(successor, venue, RESTING_PRICE), EventType.ACCEPTED);
    }

    @Test
    void runningInstanceWithADelayedLogonConnectsAgainAndSupersedesTheOther() {
        StrategyNode firstInstance = startTwoInstancesAndDelayTheSecondLogon();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(firstInstance.getTerminationReason()).isEqualTo(TerminationReason.SESSION_SUPERSEDED);
        awaitEvent(sendOrder(), EventType.ACCEPTED);
    }

    /** Returns the instance that has connected first. The other is {@link #strategy}. Neither Logon has arrived. */
    private StrategyNode startTwoInstancesAndDelayTheSecondLogon() {
        startCluster();
        strategy.kill();
        StrategyNode firstInstance = cluster.addStrategyInstance(strategy.getStrategyId());
        awaitStrategyFrame(primary, firstInstance, RoleAnnouncementDecoder.TEMPLATE_ID);
        firstInstance.setPaused(true);
        cluster.getLink(strategy, primary).setDelayNs(Duration.ofMillis(10).toNanos());
        strategy.start();
        awaitStrategyFrame(strategy, primary, LogonDecoder.TEMPLATE_ID);
        firstInstance.setPaused(false);
        return firstInstance;
    }

    private void awaitStrategyFrame(Node source, Node destination, int type) {
        AtomicLong frameCount = countFrames(frame -> frame.hasType(WireFrame.Schema.STRATEGY, type)
                && frame.source().equals(source)
                && frame.destination().equals(destination));
        cluster.runUntil(() -> frameCount.get() > 0);
    }

    /** The primary leads again after a power loss, and no reset tells the strategy that its connection is gone. */
    @Test
    void strategyOnHalfOpenConnectionReceivesLaterEvents() {
        startCluster("cancel_on_disconnect=true");
        TraceRow order = sendOrder();
        awaitEvent(order, EventType.ACCEPTED);

        group.replicas().forEach(replica -> replica.setPaused(true));
        cluster.runFor(Duration.ofMillis(200));
        group.replicas().forEach(GatewayNode::losePower);
        cluster.resetConnections(primary, venue);
        // The standbys recover last. If one of them led, its announcement would move the strategy's logon.
        cluster.getLink(standbyA, standbyB).setDelayNs(5_000_000);
        cluster.getLink(standbyB, standbyA).setDelayNs(5_000_000);
        // A relay through a standby would also bypass the half-open connection.
        cluster.setPartitioned(strategy, List.of(standbyA, standbyB), true);
        group.replicas().forEach(GatewayNode::start);
        cluster.runUntilSettled();
        assertThat(group.findPrimary()).contains(primary);
        assertThat(listEventTypes(order)).doesNotContain(EventType.CANCELED);

        invariants.settleAndCheck();
        assertThat(listEventTypes(order)).contains(EventType.CANCELED);
    }

    /** One strategy queues far more orders than the disks, at one write per millisecond, can commit. */
    @Test
    void floodDelaysNeitherOtherStrategiesNorTheKillSwitch() {
        startCluster();
        group.replicas().forEach(replica -> replica.getDisk().setLatency(Duration.ofMillis(1)));
        Duration idleLatency = measureWorstLatency();

        IntStream.range(0, 20_000).forEach(index -> sendOrder());
        Duration floodLatency = measureWorstLatency();
        long startTimeNs = cluster.getTimeNs();
        executeCommand(new Command.Kill(HaltTarget.ofStrategy(strategy.getStrategyId())));

        assertThat(floodLatency).isLessThan(idleLatency.multipliedBy(3));
        assertThat(Duration.ofNanos(cluster.getTimeNs() - startTimeNs)).isLessThan(Duration.ofMillis(10));
        assertThat(strategy.getLog().getUnansweredRequests())
                .as("the flood continues")
                .isNotEmpty();
    }

    private Duration measureWorstLatency() {
        return IntStream.range(0, 20)
                .mapToObj(index -> awaitEvent(sendOrder(otherStrategy, otherVenue, RESTING_PRICE), EventType.ACKED))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }
}
