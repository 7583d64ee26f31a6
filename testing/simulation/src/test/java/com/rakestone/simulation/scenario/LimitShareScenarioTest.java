package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.change.ConfigurationChange;
import com.rakestone.admin.change.LimitShares;
import com.rakestone.admin.change.RateShareChange;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Layout;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.simulation.cluster.GatewayNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Groups 1 and 2 have the shares 75 and 25 of the firm's order rate. */
class LimitShareScenarioTest extends GroupChangeScenario {
    private static final ScopeLimitType TYPE = ScopeLimitType.MAX_ORDERS_PER_SECOND;

    private final List<List<Long>> sharesDuringWaits = new ArrayList<>();

    @BeforeEach
    void setShares() {
        options.builder.layout(Layout.PER_ACCOUNT);
        startUncheckedCluster();
        cluster.getOperator().executeInEveryGroup(createCommand(100, Map.of(1, 3L)));
    }

    @Test
    void fallingShareIsAppliedOneSecondBeforeARisingOne() {
        applyChange(createCommand(100, Map.of(2, 3L)), createOrigin()).forEach(GroupResult::requireDone);

        assertThat(sharesDuringWaits).containsExactly(List.of(25L, 25L));
        assertThat(queryShares()).containsExactly(25L, 75L);
    }

    @Test
    void shareRisesOnlyInTheRetryThatReachesTheFallingOne() {
        Command.SetScopeLimits command = createCommand(100, Map.of(2, 3L));
        CommandOrigin origin = createOrigin();
        cluster.getGroup(1).replicas().forEach(GatewayNode::kill);

        assertThat(applyChange(command, origin))
                .extracting(GroupResult::outcome)
                .containsExactly(Outcome.UNKNOWN, Outcome.UNKNOWN);
        assertThat(queryShare(2)).isEqualTo(25);

        cluster.getGroup(1).replicas().forEach(GatewayNode::start);
        cluster.runUntil(() -> cluster.getGroup(1).findPrimary().isPresent());
        applyChange(command, origin).forEach(GroupResult::requireDone);

        assertThat(sharesDuringWaits).containsExactly(List.of(25L, 25L));
        assertThat(queryShares()).containsExactly(25L, 75L);
    }

    @Test
    void shareDoesNotRiseWhileAGroupMayHaveMissedACut() {
        cluster.getGroup(1).replicas().forEach(GatewayNode::kill);
        applyChange(createCommand(20, Map.of()), createOrigin());

        applyChange(createCommand(100, Map.of()), createOrigin());

        assertThat(queryShare(2)).isEqualTo(10);
    }

    @Test
    void retryRaisesNoShareAfterALaterChangeHasUndoneItsCut() {
        Command.SetScopeLimits command = createCommand(100, Map.of(2, 3L));
        CommandOrigin origin = createOrigin();
        createRequests().executeStep(1, command, origin);
        applyChange(createCommand(100, Map.of(1, 3L)), createOrigin());

        assertThat(applyChange(command, origin))
                .extracting(GroupResult::outcome)
                .containsExactly(Outcome.DONE, Outcome.REFUSED);

        assertThat(queryShares()).containsExactly(75L, 25L);
    }

    @Test
    void retryKeepsTheSharesOfALaterChange() {
        Command.SetScopeLimits command = createCommand(100, Map.of(2, 3L));
        CommandOrigin origin = createOrigin();
        applyChange(command, origin);
        applyChange(createCommand(100, Map.of(1, 4L)), createOrigin());

        applyChange(command, origin);

        assertThat(queryShares()).containsExactly(80L, 20L);
    }

    @Test
    void remainingGroupGetsTheShareOfAnAbandonedOne() {
        closeDay();
        ClusterConfiguration base = cluster.getConfiguration();
        List<SessionConfiguration> sessions = base.getSessionsOfGroup(1).stream()
                .map(session -> new SessionConfiguration(session.id(), session.venue(), 1, List.of()))
                .toList();

        new ConfigurationChange(
                        createRequests(buildConfiguration(List.of(base.getGroup(1)), sessions), this::createOrigin),
                        Set.of(2))
                .applyChange(createOrigin());

        assertThat(queryShare(1)).isEqualTo(100);
    }

    @Test
    void remainingGroupGetsTheShareOfAnEmptiedOne() {
        closeDay();
        addLimitsOfRemovedStrategy();
        ClusterConfiguration base = cluster.getConfiguration();
        List<SessionConfiguration> sessions = base.sessions().stream()
                .map(session -> new SessionConfiguration(
                        session.id(),
                        session.venue(),
                        session.group(),
                        session.group() == 1 ? List.of("ACCOUNT1", "ACCOUNT2") : List.of()))
                .toList();

        new ConfigurationChange(
                        createRequests(buildConfiguration(base.groups(), sessions), this::createOrigin), Set.of())
                .applyChange(createOrigin());

        assertThat(queryShares()).containsExactly(100L, 0L);
    }

    @Test
    void strategyKeepsItsWholeLimitWhenItLeavesOneOfItsGroups() {
        closeDay();
        strategy.kill();
        HaltTarget target = HaltTarget.ofStrategy(1);
        addStrategyToSecondGroup(target.id());
        cluster.getOperator()
                .executeInEveryGroup(
                        new Command.SetScopeLimits(target, Map.of(TYPE, 40L), Map.of(TYPE, Map.of(1, 20L, 2, 20L))));

        new ConfigurationChange(createRequests(), Set.of()).applyChange(createOrigin());

        assertThat(queryState(1).scopeLimits())
                .filteredOn(row -> row.target().equals(target))
                .extracting(row -> row.shares().get(TYPE))
                .containsExactly(40L);
    }

    private void addLimitsOfRemovedStrategy() {
        addStrategyToSecondGroup(9);
        createRequests()
                .executeStep(
                        2,
                        new Command.SetScopeLimits(
                                HaltTarget.ofStrategy(9), Map.of(TYPE, 40L), Map.of(TYPE, Map.of(2, 40L))));
        new ConfigurationChange(createRequests(), Set.of()).applyChange(createOrigin());
    }

    private void addStrategyToSecondGroup(int strategyId) {
        Topology topology = queryState(2).topology();
        List<Topology.Strategy> strategies = new ArrayList<>(topology.strategies());
        strategies.add(new Topology.Strategy(strategyId, List.of("ACCOUNT2")));
        createRequests()
                .executeStep(
                        2,
                        new Command.ApplyTopology(new Topology(
                                topology.rulesVersion(),
                                topology.capacities(),
                                topology.sessions(),
                                topology.routes(),
                                strategies,
                                topology.sharing())));
    }

    private List<GroupResult> applyChange(Command.SetScopeLimits command, CommandOrigin origin) {
        GroupRequests requests = createRequests().limitTimeout(Duration.ofSeconds(3));
        return new RateShareChange(requests, command, origin)
                .applyChange(
                        duration -> {
                            assertThat(duration).isEqualTo(Duration.ofSeconds(1));
                            sharesDuringWaits.add(queryShares());
                        },
                        () -> requests.executeInGroups(List.of(1, 2), origin, groupId -> command));
    }

    private Command.SetScopeLimits createCommand(long limit, Map<Integer, Long> weightsByGroupId) {
        return LimitShares.createCommand(
                cluster.getConfiguration(), HaltTarget.FIRM, Map.of(TYPE, limit), weightsByGroupId);
    }

    private List<Long> queryShares() {
        return List.of(queryShare(1), queryShare(2));
    }

    private long queryShare(int groupId) {
        return queryState(groupId).scopeLimits().stream()
                .filter(row -> row.target().equals(HaltTarget.FIRM))
                .mapToLong(row -> row.shares().getOrDefault(TYPE, 0L))
                .sum();
    }
}
