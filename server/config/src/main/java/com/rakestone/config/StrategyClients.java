package com.rakestone.config;

import com.rakestone.client.ClientOptions;
import com.rakestone.client.GroupRoute;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Derives a strategy's client options from the configuration. */
public final class StrategyClients {
    private StrategyClients() {}

    /** Returns a builder with the strategy's routes, its key from the key directory and the cluster's TLS. */
    public static ClientOptions.Builder buildOptions(ClusterConfiguration configuration, int strategyId) {
        List<GroupRoute> routes = buildRoutes(configuration, strategyId);
        return ClientOptions.builder(new KeyDirectory(configuration).loadStrategyKey(strategyId), routes)
                .tls(configuration.createTlsClient());
    }

    /** Returns the groups that serve the strategy's accounts, in ascending order of ID. */
    public static List<GroupRoute> buildRoutes(ClusterConfiguration configuration, int strategyId) {
        Routes routes = configuration.buildRoutes();
        Map<Integer, Map<String, Integer>> venueIdsByGroupId = new TreeMap<>();
        for (String account : configuration.getStrategy(strategyId).accounts()) {
            for (SessionConfiguration session : routes.getSessions(account)) {
                venueIdsByGroupId
                        .computeIfAbsent(session.group(), groupId -> new HashMap<>())
                        .put(
                                session.venue(),
                                configuration.getVenue(session.venue()).id());
            }
        }
        List<GroupRoute> groupRoutes = new ArrayList<>();
        venueIdsByGroupId.forEach((groupId, venueIds) ->
                groupRoutes.add(new GroupRoute(groupId, getAddresses(configuration.getGroup(groupId)), venueIds)));
        return groupRoutes;
    }

    /** Returns every group, without its venues. An observer can read there what a strategy has traded before a move. */
    public static List<GroupRoute> buildObserverRoutes(ClusterConfiguration configuration) {
        return configuration.groups().stream()
                .map(group -> new GroupRoute(group.id(), getAddresses(group), Map.of()))
                .toList();
    }

    private static List<InetSocketAddress> getAddresses(GroupConfiguration group) {
        return group.replicas().stream()
                .map(replica -> replica.strategyAddress().toSocketAddress())
                .toList();
    }
}
