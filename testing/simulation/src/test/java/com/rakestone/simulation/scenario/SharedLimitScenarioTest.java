package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.Layout;
import com.rakestone.engine.api.Alarm;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.sbe.AllocationEntryDecoder;
import com.rakestone.protocol.sbe.AllocationKind;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.storage.memory.MemoryDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two groups share a long position limit of two orders. Group 1 is the home group. */
class SharedLimitScenarioTest extends ClusterScenario {
    @BeforeEach
    void startGroups() {
        options.builder.layout(Layout.PER_VENUE);
        options.limits = account -> new AccountLimits(account, 1L << 50, 2 * QUANTITY, 0, 1000, QUANTITY, 1L << 40);
        startCluster();
    }

    @Test
    void transferSurvivesCrashOfHomePrimary() {
        awaitOutcome(sendOrder(strategy, otherVenue, RESTING_PRICE));
        TraceRow waitingOrder = sendOrder(strategy, otherVenue, RESTING_PRICE);
        AtomicLong demandCount =
                countFrames(frame -> frame.hasType(WireFrame.Schema.BETWEEN_GROUPS, AllocationEntryDecoder.TEMPLATE_ID)
                        && frame.decodeBody(new AllocationEntryDecoder()).kind() == AllocationKind.DEMAND);
        cluster.runUntil(() -> demandCount.get() > 0);

        primary.kill();

        assertThat(awaitOutcome(waitingOrder).type).isEqualTo(EventType.ACKED);
        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.POSITION_LIMIT);
        invariants.settleAndCheck();
    }

    @Test
    void partitionedGroupsTradeWithinTheirOwnAllocations() {
        setGroupsPartitioned(true);
        assertThat(awaitOutcome(sendOrder()).type).isEqualTo(EventType.ACKED);
        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.ALLOCATION_UNAVAILABLE);
        assertThat(awaitOutcome(sendOrder(strategy, otherVenue, RESTING_PRICE)).type)
                .isEqualTo(EventType.ACKED);
        cluster.runFor(Duration.ofSeconds(2));

        setGroupsPartitioned(false);
        cluster.runUntilSettled();

        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.POSITION_LIMIT);
        invariants.settleAndCheck();
    }

    @Test
    @ExpectedToFail(
            value = "allocation messages travel only between the primaries",
            withExceptions = AssertionError.class)
    void orderThatFitsIsAckedWhileOnlyTheLinkBetweenThePrimariesIsBroken() {
        cluster.setPartitioned(
                primary, List.of(cluster.getGroup(2).findPrimary().orElseThrow()), true);
        cluster.runFor(Duration.ofSeconds(2));
        awaitOutcome(sendOrder());

        assertThat(awaitOutcome(sendOrder()).reason)
                .as("the second order's reason")
                .isEqualTo(Reason.NONE);
    }

    /** The group has sent no order, so only the other group's confirmations show that its disks are old. */
    @Test
    void groupOnOldDisksDoesNotUseAllocationThatItHasTransferred() {
        invariants.detachListeners();
        List<MemoryDisk> copies = copyDisks();
        awaitOutcome(sendOrder(strategy, otherVenue, RESTING_PRICE));
        awaitOutcome(sendOrder(strategy, otherVenue, RESTING_PRICE));
        cluster.getStrategies().forEach(StrategyNode::kill);

        group.replicas().forEach(GatewayNode::losePower);
        startOnDisks(copies);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(group.findPrimary().orElseThrow().getEngine().getSummary().alarms())
                .anyMatch(Alarm::isUnconfirmedRestore);
        strategy.start();
        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.HALTED);
        cluster.getOperator().confirmRestore(group.id());
        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.POSITION_LIMIT);
    }

    private void setGroupsPartitioned(boolean isPartitioned) {
        group.replicas()
                .forEach(replica ->
                        cluster.setPartitioned(replica, cluster.getGroup(2).replicas(), isPartitioned));
    }
}
