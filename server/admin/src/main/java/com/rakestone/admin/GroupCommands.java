package com.rakestone.admin;

import com.rakestone.config.CapacitySettings;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Routes;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.sbe.Role;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives, from the configuration of the whole cluster, the engine commands for one group. */
public final class GroupCommands {
    private final ClusterConfiguration configuration;
    private final Routes routes;
    private final int groupId;

    public GroupCommands(ClusterConfiguration configuration, int groupId) {
        this.configuration = configuration;
        this.routes = configuration.buildRoutes();
        this.groupId = groupId;
    }

    /** Returns the group's sessions, with the accounts and strategies that trade through them. */
    public Topology buildTopology() {
        List<SessionConfiguration> sessions = configuration.getSessionsOfGroup(groupId);
        List<Topology.Strategy> strategies = configuration.strategies().stream()
                .map(strategy -> new Topology.Strategy(
                        strategy.id(),
                        strategy.accounts().stream().filter(this::servesAccount).toList(),
                        strategy.sendDeadlineMs()
                                .map(deadlineMs -> deadlineMs == 0 ? Topology.Strategy.NO_SEND_DEADLINE : deadlineMs)
                                .orElse(0)))
                .filter(strategy -> !strategy.accounts().isEmpty())
                .toList();
        List<Topology.Route> groupRoutes = Stream.concat(
                        strategies.stream().flatMap(strategy -> strategy.accounts().stream()),
                        sessions.stream().flatMap(session -> session.accounts().stream()))
                .distinct()
                .flatMap(this::streamRoutes)
                .toList();
        return new Topology(
                Topology.RULES_VERSION,
                buildCapacities(configuration.capacities()),
                sessions.stream().map(this::buildSession).toList(),
                groupRoutes,
                strategies,
                buildSharing(groupRoutes),
                sessions.stream().map(this::buildPoolMember).toList());
    }

    /** Describes a route, a strategy or a permission of {@code current} that the configuration no longer gives to this group. */
    public Optional<String> findRemoval(Topology current) {
        Topology planned = buildTopology();
        Set<Topology.Route> plannedRoutes = Set.copyOf(planned.routes());
        Set<Integer> plannedIds =
                planned.strategies().stream().map(Topology.Strategy::strategyId).collect(Collectors.toSet());
        Set<Topology.Permission> plannedPermissions = new HashSet<>(planned.listPermissions());
        return Stream.of(
                        current.routes().stream()
                                .filter(route -> !plannedRoutes.contains(route))
                                .map(route -> "the route of account '" + route.account() + "' to session "
                                        + route.sessionId()),
                        current.strategies().stream()
                                .filter(strategy -> !plannedIds.contains(strategy.strategyId()))
                                .map(strategy -> "strategy " + strategy.strategyId()),
                        current.listPermissions().stream()
                                .filter(permission -> !plannedPermissions.contains(permission))
                                .map(permission -> "the permission of strategy " + permission.strategyId()
                                        + " for account '" + permission.account() + "'"))
                .flatMap(Function.identity())
                .findFirst();
    }

    /** Returns the keys of the whole cluster. Every group journals the same list. */
    public static List<KeyIdentity> listKeys(ClusterConfiguration configuration) {
        return Stream.concat(
                        configuration.strategies().stream()
                                .map(strategy ->
                                        new KeyIdentity(Role.STRATEGY, strategy.id(), strategy.keyGeneration(), "")),
                        configuration.adminKeys().stream()
                                .map(key -> new KeyIdentity(
                                        key.role().getConnectionRole(), key.id(), key.keyGeneration(), key.name())))
                .toList();
    }

    public LimitTable selectLimits(LimitTable limits) {
        return limits.selectAccounts(this::servesAccount);
    }

    /** Returns whether this group can hold orders that {@code target} covers. */
    public boolean servesTarget(HaltTarget target) {
        return switch (target.scope()) {
            case ACCOUNT -> servesAccount(target.name());
            case STRATEGY ->
                configuration.getStrategy(target.id()).accounts().stream().anyMatch(this::servesAccount);
            case VENUE ->
                configuration.getSessionsOfGroup(groupId).stream()
                        .anyMatch(session -> buildSession(session).venueId() == target.id());
            default -> true;
        };
    }

    public static Capacities buildCapacities(CapacitySettings settings) {
        Capacities defaults = Capacities.DEFAULTS;
        return new Capacities(
                settings.maxOpenOrders().orElse(defaults.maxOpenOrders()),
                settings.maxReplaceAliases().orElse(defaults.maxReplaceAliases()),
                settings.maxAccounts().orElse(defaults.maxAccounts()),
                settings.maxSymbols().orElse(defaults.maxSymbols()),
                settings.maxStrategies().orElse(defaults.maxStrategies()),
                settings.maxPositions().orElse(defaults.maxPositions()),
                settings.maxOrdersPerSecond().orElse(defaults.maxOrdersPerSecond()),
                settings.maxUnansweredRequests().orElse(defaults.maxUnansweredRequests()),
                settings.maxThrottleWaitMs().orElse(defaults.maxThrottleWaitMs()));
    }

    /** An account's home group is the one with the lowest ID, so adding a group with a higher ID never moves it. */
    private Topology.Sharing buildSharing(List<Topology.Route> groupRoutes) {
        return new Topology.Sharing(
                groupId,
                configuration.capacities().maxAllocationWaitMs().orElse(Topology.Sharing.DEFAULT_MAX_WAIT_MS),
                groupRoutes.stream()
                        .map(Topology.Route::account)
                        .distinct()
                        .map(account -> new Topology.SharedAccount(account, routes.getGroupIds(account)))
                        .filter(account -> account.groupIds().size() > 1)
                        .toList());
    }

    private boolean servesAccount(String account) {
        return streamRoutes(account).findAny().isPresent();
    }

    private Stream<Topology.Route> streamRoutes(String account) {
        return routes.getSessions(account).stream()
                .filter(session -> session.group() == groupId)
                .map(session -> new Topology.Route(account, session.id()));
    }

    private Topology.PoolMember buildPoolMember(SessionConfiguration session) {
        return new Topology.PoolMember(
                session.id(), routes.getPoolId(session), session.isStandby(), session.draining());
    }

    private Topology.Session buildSession(SessionConfiguration session) {
        return buildSession(session.id(), configuration.getVenue(session.venue()));
    }

    public static Topology.Session buildSession(int sessionId, VenueConfiguration venue) {
        return new Topology.Session(
                sessionId,
                venue.id(),
                venue.name(),
                venue.protocol().formatJournaledAddress(venue.address()),
                venue.keyGeneration());
    }
}
