package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.admin.change.ConfigurationChange;
import com.rakestone.admin.change.LimitShares;
import com.rakestone.config.Layout;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.Reason;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Strategy 1 trades through several groups, which share its limits. */
class StrategyLimitScenarioTest extends GroupChangeScenario {
    private static final HaltTarget STRATEGY = HaltTarget.ofStrategy(1);
    private static final ScopeLimitType RATE = ScopeLimitType.MAX_ORDERS_PER_SECOND;

    @BeforeEach
    void configureGroups() {
        options.builder.layout(Layout.PER_VENUE);
    }

    @Test
    void orderRateHoldsOverAllGroups() {
        startCluster();
        setLimit(RATE, 4);

        assertThat(countOutcomes(Reason.NONE)).isEqualTo(4);
    }

    /** In each group, the denial that exceeds the share causes the halt. */
    @Test
    void breakerCountsDenialsAgainstEachGroupsShare() {
        options.limits = account -> new AccountLimits(account, 1L << 50, 1000, 1000, 1000, QUANTITY - 1, 1L << 40);
        startCluster();
        setLimit(ScopeLimitType.MAX_DENIALS_PER_SECOND, 4);

        assertThat(countOutcomes(Reason.ORDER_LIMIT)).isEqualTo(4 + 2);
        assertThat(queryState(2).halts().get(0).attribution().reason()).contains("more than 2", "share of 4");
    }

    @Test
    void limitOnIdenticalOrdersIsNotDivided() {
        startCluster();
        setLimit(ScopeLimitType.MAX_IDENTICAL_ORDERS, 4);

        assertThat(countOutcomes(Reason.NONE)).isEqualTo(2 * 4);
    }

    @Test
    void groupRefusesARateWithoutItsShare() {
        startCluster();
        Map<ScopeLimitType, Long> limits = Map.of(RATE, 4L);

        assertThatThrownBy(() -> createRequests().executeStep(2, new Command.SetScopeLimits(STRATEGY, limits)))
                .hasMessageContaining("needs shares");
        assertThatThrownBy(() -> createRequests()
                        .executeStep(2, new Command.SetScopeLimits(STRATEGY, limits, Map.of(RATE, Map.of(1, 4L)))))
                .hasMessageContaining("no share for group 2");
    }

    @Test
    void addedGroupGetsItsShareFromTheOthersInProportion() {
        options.builder.venueNames(List.of("ALPHA", "BRAVO", "CHARLIE"));
        startUncheckedCluster();
        closeDay();
        Topology full = queryState(3).topology();
        List<Topology.Strategy> otherStrategies = full.strategies().stream()
                .filter(row -> row.strategyId() != STRATEGY.id())
                .toList();
        strategy.kill();
        createRequests()
                .executeStep(
                        3,
                        new Command.ApplyTopology(new Topology(
                                full.rulesVersion(),
                                full.capacities(),
                                full.sessions(),
                                full.routes(),
                                otherStrategies,
                                full.sharing())));
        Command command =
                new Command.SetScopeLimits(STRATEGY, Map.of(RATE, 120L), Map.of(RATE, Map.of(1, 90L, 2, 30L)));
        Stream.of(1, 2).forEach(groupId -> createRequests().executeStep(groupId, command));

        new ConfigurationChange(createRequests(), Set.of()).applyChange(createOrigin());

        assertThat(Stream.of(1, 2, 3)
                        .map(groupId -> queryState(groupId).scopeLimits().get(0).shares()))
                .containsExactly(Map.of(RATE, 60L), Map.of(RATE, 20L), Map.of(RATE, 40L));
    }

    private void setLimit(ScopeLimitType type, long limit) {
        cluster.getOperator()
                .executeInScope(
                        STRATEGY,
                        LimitShares.createCommand(cluster.getConfiguration(), STRATEGY, Map.of(type, limit), Map.of()));
    }

    /** Sends ten identical orders to each venue in turn. */
    private long countOutcomes(Reason reason) {
        return cluster.getVenues().stream()
                .flatMap(destination -> Collections.nCopies(10, destination).stream())
                .filter(destination -> awaitOutcome(sendOrder(strategy, destination, RESTING_PRICE)).reason == reason)
                .count();
    }
}
