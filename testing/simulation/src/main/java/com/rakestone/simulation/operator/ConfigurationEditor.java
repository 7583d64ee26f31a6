package com.rakestone.simulation.operator;

import com.rakestone.config.Address;
import com.rakestone.config.AdminKeyConfiguration;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.Routes;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.config.VenueConfiguration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** A mutable copy of the tables of cluster.toml. */
public final class ConfigurationEditor {
    public final List<GroupConfiguration> groups;
    final List<VenueConfiguration> venues;
    public final List<SessionConfiguration> sessions;
    final List<AdminKeyConfiguration> adminKeys;
    final List<StrategyConfiguration> strategies;

    private final ClusterConfiguration original;
    private int lastSessionId;

    public ConfigurationEditor(ClusterConfiguration original) {
        this.original = original;
        groups = new ArrayList<>(original.groups());
        venues = new ArrayList<>(original.venues());
        sessions = new ArrayList<>(original.sessions());
        adminKeys = new ArrayList<>(original.adminKeys());
        strategies = new ArrayList<>(original.strategies());
        lastSessionId =
                sessions.stream().mapToInt(SessionConfiguration::id).max().orElseThrow();
    }

    /** Returns a file from before the last group was added, or from before it routed any account that trades. */
    static ClusterConfiguration createOutdatedFile(ClusterConfiguration current, RandomGenerator random) {
        ConfigurationEditor editor = new ConfigurationEditor(current);
        int groupId = editor.groups.get(editor.groups.size() - 1).id();
        Routes routes = current.buildRoutes();
        if (random.nextBoolean()) {
            editor.groups.removeIf(group -> group.id() == groupId);
            editor.sessions.removeIf(session -> session.group() == groupId);
        } else {
            editor.sessions.replaceAll(old -> old.group() == groupId && !old.isDropCopy()
                    ? old.withAccounts(List.of("UNUSED" + routes.getPoolId(old)))
                    : old);
        }
        editor.strategies.replaceAll(old -> new StrategyConfiguration(
                old.id(),
                old.accounts().stream()
                        .filter(account -> !routes.getGroupIds(account).equals(List.of(groupId)))
                        .toList()));
        return editor.buildConfiguration();
    }

    int allocateSessionId() {
        return ++lastSessionId;
    }

    public ClusterConfiguration buildConfiguration() {
        return new ClusterConfiguration(
                original.version(),
                original.clusterId(),
                original.keyDirectory(),
                original.symbolsFile(),
                original.limitsFile(),
                original.durability(),
                original.tls(),
                original.tlsOptional(),
                original.gateway(),
                original.capacities(),
                groups,
                venues,
                sessions,
                adminKeys,
                strategies);
    }

    /** Returns another simulated address. The initial configuration has fewer than 100 ports. */
    static Address deriveNextAddress(Address address) {
        return Address.ofLoopback(address.port() + 100);
    }
}
