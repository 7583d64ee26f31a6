package com.rakestone.simulation.operator;

import com.rakestone.admin.AdminClient;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.config.AdminKeyConfiguration;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.replication.Replica;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.Operator;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.fault.Choices;
import com.rakestone.simulation.invariant.JournalIndexes;
import com.rakestone.simulation.invariant.ObserverCheck;
import com.rakestone.transport.Principal;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Revokes keys that have open connections. */
final class KeyOperations {
    private static final Duration REVOKED_KEY_TIMEOUT = Duration.ofMillis(100);

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final RandomGenerator random;
    private final ObserverCheck observers;

    KeyOperations(SimulatedCluster cluster, ObserverCheck observers) {
        this.cluster = cluster;
        this.observers = observers;
        operator = cluster.getOperator();
        random = cluster.getRandom();
    }

    /** Starts a new observer of a random strategy, and returns that strategy's ID. */
    int startObserver() {
        int strategyId = Choices.pickElement(random, cluster.getStrategies()).getStrategyId();
        cluster.restartObserver(strategyId);
        return strategyId;
    }

    /** The strategy restarts with the new key, and its observer keeps the revoked one. */
    void revokeStrategyKey() {
        int strategyId = startObserver();
        cluster.runFor(Duration.ofMillis(random.nextInt(50)));
        StrategyConfiguration strategy = cluster.getConfiguration().getStrategy(strategyId);
        KeyIdentity key = new KeyIdentity(Role.STRATEGY, strategyId, strategy.keyGeneration(), "");
        ConfigurationEditor editor = new ConfigurationEditor(cluster.getConfiguration());
        Collections.replaceAll(
                editor.strategies,
                strategy,
                new StrategyConfiguration(strategyId, strategy.accounts(), key.generation() + 1));
        Principal principal = new Principal(Role.STRATEGY, strategyId, key.generation());
        observers.recordRevocation(principal, JournalIndexes.of(revokeKey(key, editor.buildConfiguration())));
    }

    void revokeAdminKey() {
        AdminKeyConfiguration admin = cluster.getConfiguration().getAdminKey("risk");
        int groupId = Choices.pickElement(random, cluster.getGroups()).id();
        ConfigurationEditor editor = new ConfigurationEditor(cluster.getConfiguration());
        editor.adminKeys.remove(admin);
        try (AdminClient client = operator.openClient(admin)) {
            client.execute(groupId, new Command.QueryTopology(), REVOKED_KEY_TIMEOUT);
            if (random.nextBoolean()) {
                editor.adminKeys.add(
                        new AdminKeyConfiguration(admin.id(), admin.name(), admin.role(), admin.keyGeneration() + 1));
                revokeKey(
                        new KeyIdentity(Role.ADMIN_RISK, admin.id(), admin.keyGeneration(), admin.name()),
                        editor.buildConfiguration());
                announceRevocation(admin, client);
            } else {
                int unusedId =
                        admin.id() + cluster.getConfiguration().adminKeys().size();
                editor.adminKeys.add(new AdminKeyConfiguration(unusedId, admin.name(), admin.role(), 1));
                operator.executeInEveryGroup(
                        new Command.ApplyKeys(GroupCommands.listKeys(editor.buildConfiguration())));
                cluster.setConfiguration(editor.buildConfiguration());
            }
            if (client.execute(groupId, new Command.QueryTopology(), REVOKED_KEY_TIMEOUT)
                            .outcome()
                    == Outcome.DONE) {
                throw new AssertionError("REVOKED_KEY: group " + groupId + " answered a query of " + admin);
            }
        }
    }

    /** A process that confirms the announcement refuses the key, whether or not it receives the journal. */
    private void announceRevocation(AdminKeyConfiguration admin, AdminClient revokedClient) {
        AdminRequest request = new AdminRequest.AnnounceRevocations(
                List.of(new Command.RevokeKeys(Role.ADMIN_RISK, admin.id(), admin.keyGeneration() + 1)));
        Map<GatewayNode, Replica> initialProcesses = cluster.getGroups().stream()
                .flatMap(group -> group.replicas().stream())
                .filter(GatewayNode::isRunning)
                .collect(Collectors.toMap(gateway -> gateway, GatewayNode::getReplica));
        operator.getClient().sendToEveryReplica(request, REVOKED_KEY_TIMEOUT).forEach((groupId, results) -> {
            for (int replicaId = 0; replicaId < results.size(); replicaId++) {
                GatewayNode gateway = cluster.getGroup(groupId).replicas().get(replicaId);
                if (results.get(replicaId).outcome() == Outcome.DONE
                        && revokedClient
                                .getReplicaStatus(groupId, replicaId, REVOKED_KEY_TIMEOUT)
                                .isReachable()
                        && gateway.isRunning()
                        && gateway.getReplica().equals(initialProcesses.get(gateway))) {
                    throw new AssertionError(
                            "REVOKED_KEY: replica " + replicaId + " of group " + groupId + " answered " + admin);
                }
            }
        });
    }

    /** Does what either {@code keys revoke} or {@code config apply} does. */
    private List<GroupResult> revokeKey(KeyIdentity key, ClusterConfiguration edited) {
        List<GroupResult> results = operator.executeInEveryGroup(
                random.nextBoolean()
                        ? new Command.ReplaceKey(key)
                        : new Command.ApplyKeys(GroupCommands.listKeys(edited)));
        cluster.setConfiguration(edited);
        return results;
    }
}
