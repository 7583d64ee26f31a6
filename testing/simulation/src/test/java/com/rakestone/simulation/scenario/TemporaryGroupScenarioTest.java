package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.admin.change.ConfigurationChange;
import com.rakestone.admin.change.GroupComparison;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.Layout;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.gateway.Backup;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.procedure.GroupRestores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** ACCOUNT1 moves from group 1 to the added group 3 and back, and group 3 is removed. Group 2 never has the account. */
class TemporaryGroupScenarioTest extends GroupChangeScenario {
    private static final int TEMPORARY_GROUP_ID = 3;

    /** What the operator's host has recorded. It stays empty unless a test has no other group. */
    private Set<Integer> removedSessionIds = Set.of();

    @Test
    void restoreFromBeforeTheAdditionIsRefusedUntilTheGroupIsAbandoned() {
        startClosedCluster();
        Backup backup = cluster.getOperator().takeBackup(primary);
        moveThroughTemporaryGroup();

        restoreFirstGroup(backup);

        assertThatThrownBy(this::requireConfirmableRestore).hasMessageContaining("group 1 predates the sessions");
        assertThatThrownBy(() -> applyConfiguration(Set.of())).hasMessageContaining("group 1 predates the sessions");
        applyConfiguration(Set.of(TEMPORARY_GROUP_ID));
        requireConfirmableRestore();
    }

    @Test
    void restoreOfTheOnlyGroupFromBeforeTheAdditionIsRefusedUntilTheGroupIsAbandoned() {
        startOnlyGroup();
        Backup backup = cluster.getOperator().takeBackup(primary);
        moveThroughTemporaryGroup();
        restoreFirstGroup(backup);

        assertThatThrownBy(this::requireConfirmableRestore).hasMessageContaining("group 1 predates the sessions");
        applyConfiguration(Set.of(TEMPORARY_GROUP_ID));
        requireConfirmableRestore();
    }

    @Test
    void restoreOfTheOnlyGroupFromAfterTheRemovalIsConfirmable() {
        startOnlyGroup();
        moveThroughTemporaryGroup();
        restoreFirstGroup(cluster.getOperator().takeBackup(primary));

        assertThat(removedSessionIds).isNotEmpty();
        requireConfirmableRestore();
    }

    @Test
    void restoreFromAfterTheRemovalIsConfirmable() {
        startClosedCluster();
        moveThroughTemporaryGroup();

        restoreFirstGroup(cluster.getOperator().takeBackup(primary));

        requireConfirmableRestore();
        applyConfiguration(Set.of());
    }

    private void startClosedCluster() {
        options.builder.layout(Layout.PER_ACCOUNT);
        startUncheckedCluster();
        closeDay();
        cluster.getStrategies().forEach(StrategyNode::kill);
    }

    private void startOnlyGroup() {
        options.builder.strategies(List.of(
                new StrategyConfiguration(1, List.of("ACCOUNT1")), new StrategyConfiguration(2, List.of("ACCOUNT1"))));
        startUncheckedCluster();
        closeDay();
        cluster.getStrategies().forEach(StrategyNode::kill);
    }

    private void moveThroughTemporaryGroup() {
        boolean isOnlyGroup = cluster.getGroups().size() == 1;
        ClusterConfiguration original = isOnlyGroup ? cluster.getConfiguration() : buildMove(1);
        List<GroupConfiguration> groups = new ArrayList<>(original.groups());
        groups.add(createTemporaryGroup());
        List<SessionConfiguration> sessions = addSessions(original, List.of("ACCOUNT1"));
        sessions.replaceAll(session -> session.group() == 1
                ? new SessionConfiguration(session.id(), session.venue(), 1, List.of("SPARE"))
                : session);
        cluster.setConfiguration(buildConfiguration(groups, sessions));
        cluster.addGroup(TEMPORARY_GROUP_ID);
        cluster.runFor(Duration.ofSeconds(1));
        applyConfiguration(Set.of());
        cluster.setConfiguration(buildConfiguration(groups, addSessions(original, List.of("IDLE"))));
        applyConfiguration(Set.of());
        cluster.setConfiguration(original);
        cluster.removeGroup(cluster.getGroup(TEMPORARY_GROUP_ID));
        if (isOnlyGroup) {
            removedSessionIds =
                    new ConfigurationChange(createRequests(), Set.of(TEMPORARY_GROUP_ID)).collectRemovedSessionIds();
        }
        applyConfiguration(Set.of(TEMPORARY_GROUP_ID));
    }

    private List<SessionConfiguration> addSessions(ClusterConfiguration base, List<String> accounts) {
        List<SessionConfiguration> sessions = new ArrayList<>(base.sessions());
        base.venues()
                .forEach(destination -> sessions.add(new SessionConfiguration(
                        100 + destination.id(), destination.name(), TEMPORARY_GROUP_ID, accounts)));
        return sessions;
    }

    private static GroupConfiguration createTemporaryGroup() {
        AtomicInteger lastPort = new AtomicInteger(30_000);
        ClusterConfiguration template = new ClusterBuilder()
                .build(1, Path.of("/simulation/temporary"), () -> Address.ofLoopback(lastPort.incrementAndGet()));
        return template.getGroup(1).withId(TEMPORARY_GROUP_ID);
    }

    private void applyConfiguration(Set<Integer> abandonedGroupIds) {
        new ConfigurationChange(createRequests().withRemovedSessions(removedSessionIds), abandonedGroupIds)
                .applyChange(createOrigin());
    }

    private void requireConfirmableRestore() {
        new GroupComparison(createRequests().withRemovedSessions(removedSessionIds)).requireConfirmableRestore();
    }

    private void restoreFirstGroup(Backup backup) {
        group.replicas().forEach(GatewayNode::losePower);
        GroupRestores.restoreGroups(cluster, List.of(group), Map.of(1, backup));
    }
}
