package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.change.ConfigurationChange;
import com.rakestone.admin.change.DayRoll;
import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The steps of a scenario in which the operator changes several groups. */
abstract class GroupChangeScenario extends ClusterScenario {
    static final int NEXT_DAY = ClusterOptions.FIRST_TRADING_DAY + 1;

    CommandOrigin createOrigin() {
        return CommandOrigin.generate(cluster.getRandom(), "ana", "test");
    }

    GroupRequests createRequests() {
        return createRequests(cluster.getConfiguration(), this::createOrigin);
    }

    GroupRequests createRequests(ClusterConfiguration configuration, Supplier<CommandOrigin> originFactory) {
        return new GroupRequests(
                configuration, cluster.getOperator().getClient(), Duration.ofSeconds(1), originFactory);
    }

    void closeDay() {
        cluster.getOperator().executeInEveryGroup(new Command.CloseDay());
        cluster.runUntil(() -> cluster.getGroups().stream().allMatch(ReplicaGroup::isSettled));
    }

    /** Needs bust_probability=1. Leaves {@link #venue} paused, with the bust of one fill due. */
    void closeDayBeforeBust() {
        fillOrder(venue);
        cluster.getOperator().executeInEveryGroup(new Command.CloseDay());
        cluster.runUntil(() -> venue.listRows(LedgerRowType.DAY_CLOSED).size()
                == cluster.getGroups().size());
        cluster.runFor(Duration.ofMillis(1));
        venue.setPaused(true);
        cluster.runFor(Duration.ofMillis(10));
        assertThat(venue.listRows(LedgerRowType.BUSTED)).isEmpty();
    }

    DayRoll.Result openNextDay() {
        return new DayRoll(createRequests()).openDay(NEXT_DAY, false, createOrigin());
    }

    DayRoll.Result openDefaultDay() {
        return new DayRoll(createRequests())
                .openNextDay(TradingDays.toDate(ClusterOptions.FIRST_TRADING_DAY), createOrigin());
    }

    void fillOrder(VenueNode destination) {
        awaitEvent(sendOrder(strategy, destination, CROSSING_PRICE), EventType.FILLED);
    }

    void setReachableByOperator(int groupId, boolean isReachable) {
        cluster.getGroup(groupId)
                .replicas()
                .forEach(replica -> cluster.getNetwork().setPartitioned("operator", replica.getHost(), !isReachable));
    }

    <T extends ResultData> T queryGroup(int groupId, Command query, Class<T> type) {
        return cluster.getOperator().executeCommand(groupId, query).getData(type);
    }

    /** Returns the sum of the group's positions of ACCOUNT1. */
    long queryPosition(int groupId) {
        return queryGroup(groupId, new Command.QueryBookedPositions(), ResultData.BookedPositions.class).rows().stream()
                .filter(row -> row.account().equals("ACCOUNT1"))
                .mapToLong(ResultData.BookedPosition::netQuantity)
                .sum();
    }

    ClusterStatus getStatus() {
        return cluster.getOperator().getClient().getStatus(Duration.ofMillis(100));
    }

    ClusterConfiguration buildConfiguration(List<GroupConfiguration> groups, List<SessionConfiguration> sessions) {
        return buildConfiguration(groups, sessions, cluster.getConfiguration().strategies());
    }

    ClusterConfiguration buildConfiguration(
            List<GroupConfiguration> groups,
            List<SessionConfiguration> sessions,
            List<StrategyConfiguration> strategies) {
        ClusterConfiguration base = cluster.getConfiguration();
        return new ClusterConfiguration(
                base.version(),
                base.clusterId(),
                base.keyDirectory(),
                base.symbolsFile(),
                base.limitsFile(),
                base.durability(),
                base.tls(),
                base.tlsOptional(),
                base.gateway(),
                base.capacities(),
                groups,
                base.venues(),
                sessions,
                base.adminKeys(),
                strategies);
    }

    List<Integer> listRoutingGroupIds() {
        return Stream.of(1, 2)
                .filter(groupId -> queryState(groupId).topology().routes().stream()
                        .anyMatch(route -> route.account().equals("ACCOUNT1")))
                .toList();
    }

    ResultData.GroupState queryState(int groupId) {
        return queryGroup(groupId, new Command.QueryGroupState(), ResultData.GroupState.class);
    }

    /** In the per-account layout, gives ACCOUNT1 to {@code groupId}. Group 1 also routes a spare account. */
    ClusterConfiguration buildMove(int groupId) {
        List<SessionConfiguration> sessions = new ArrayList<>();
        for (SessionConfiguration session : cluster.getConfiguration().sessions()) {
            String ownAccount = session.group() == 1 ? "SPARE" : "ACCOUNT2";
            sessions.add(new SessionConfiguration(
                    session.id(),
                    session.venue(),
                    session.group(),
                    session.group() == groupId ? List.of(ownAccount, "ACCOUNT1") : List.of(ownAccount),
                    session.fix()));
        }
        return buildConfiguration(cluster.getConfiguration().groups(), sessions);
    }

    void moveAccount(int groupId) {
        assertThat(tryMove(groupId, Integer.MAX_VALUE)).isTrue();
    }

    /** Returns false if the change was stopped after {@code maxStepCount} steps. */
    boolean tryMove(int groupId, int maxStepCount) {
        strategy.kill();
        AtomicInteger stepCount = new AtomicInteger();
        GroupRequests requests = createRequests(buildMove(groupId), () -> {
            if (stepCount.incrementAndGet() > maxStepCount) {
                throw new CancellationException();
            }
            return createOrigin();
        });
        try {
            new ConfigurationChange(requests, Set.of()).applyChange(createOrigin());
            return true;
        } catch (CancellationException stopped) {
            return false;
        }
    }

    /** In the per-account layout, gives {@code groupId} the routes of both accounts to {@link #venue}. */
    GroupRequests createVenueMove(int groupId) {
        List<SessionConfiguration> sessions =
                new ArrayList<>(cluster.getConfiguration().sessions());
        sessions.replaceAll(session -> session.venue().equals(venue.getName())
                ? new SessionConfiguration(
                        session.id(),
                        session.venue(),
                        session.group(),
                        session.group() == groupId ? List.of("ACCOUNT1", "ACCOUNT2") : List.of("SPARE"))
                : session);
        return createRequests(buildConfiguration(cluster.getConfiguration().groups(), sessions), this::createOrigin);
    }
}
