package com.rakestone.engine.admin;

import static com.rakestone.engine.admin.Validation.requireId;
import static com.rakestone.engine.admin.Validation.requireName;

import com.rakestone.engine.allocation.Allocations;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.RouteTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.strategy.LogonHandler;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.StagedAccountGroupDecoder;
import com.rakestone.protocol.sbe.StagedRouteDecoder;
import com.rakestone.protocol.sbe.StagedSendDeadlineDecoder;
import com.rakestone.protocol.sbe.StagedSettingsDecoder;
import com.rakestone.protocol.sbe.StagedSharingDecoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Changes who may trade where: sessions, routes, permissions and capacities. */
final class TopologyCommands {
    private final EngineServices services;
    private final State state;
    private final EngineOutput output;
    private final LogonHandler logons;
    private final Queries queries;
    private final Allocations allocations;
    private final SessionRetirement retirement;

    TopologyCommands(EngineServices services, LogonHandler logons, Queries queries) {
        this.services = services;
        this.logons = logons;
        this.queries = queries;
        state = services.state();
        output = services.output();
        allocations = services.allocations();
        retirement = new SessionRetirement(services);
    }

    long applyTopology(boolean isDryRun) {
        List<Topology.Session> sessions = SessionChanges.decodeSessions(state.staging);
        List<Topology.Session> omittedSessions = SessionChanges.decodeOmittedSessions(state, sessions);
        List<Topology.Route> routes = decodeRoutes();
        Map<Integer, Integer> deadlinesByStrategy = decodeSendDeadlines();
        StagedPermissions permissions = new StagedPermissions(state);
        // The accounts stay in the staged rows.
        List<Topology.Strategy> strategies = permissions.listStrategyIds().stream()
                .map(id -> new Topology.Strategy(id, List.of(), deadlinesByStrategy.getOrDefault(id, 0)))
                .toList();
        Topology.Sharing sharing = decodeSharing();
        List<Topology.PoolMember> members = PoolChanges.decodeMembers(state, sessions);
        List<Topology> topologies = state.staging.decodeRows(
                new StagedSettingsDecoder(),
                row -> new Topology(
                        row.rulesVersion(), decodeCapacities(row), sessions, routes, strategies, sharing, members));
        Validation.requireRange("settings row count", topologies.size(), 1, 1);
        TopologyValidator validator = new TopologyValidator(state, topologies.get(0), permissions);
        Topology current = queries.getTopologyWithoutPermissions();
        validator.validateChange(current);
        if (!isDryRun) {
            BitSet oldRoutedAccountIds = state.routes.findRoutedAccountIds();
            omittedSessions.forEach(session -> state.sessions.addresses.storeAddress(session, false));
            replaceTopology(topologies.get(0), permissions);
            recordMoves(current, oldRoutedAccountIds, permissions.hasRemoval());
        }
        return (long) sessions.size() + routes.size() + permissions.getRowCount();
    }

    private void recordMoves(Topology oldTopology, BitSet oldRoutedAccountIds, boolean hasRemovedPermission) {
        AccountMoveCommands.recordReleases(services, oldRoutedAccountIds);
        AccountMoveCommands.updateAccountFlags(state, oldRoutedAccountIds);
        List<Integer> oldStrategyIds = oldTopology.strategies().stream()
                .map(Topology.Strategy::strategyId)
                .toList();
        boolean hasMove = !oldRoutedAccountIds.equals(state.routes.findRoutedAccountIds())
                || !oldStrategyIds.equals(state.strategies.streamIds().boxed().toList())
                || oldTopology.routes().stream().anyMatch(this::isVenueUnreachable)
                || hasRemovedPermission;
        if (hasMove && !state.group.isSet(GroupTable.IS_DAY_OPEN)) {
            state.group.setFlag(GroupTable.HAS_MOVE_SINCE_CLOSE, true);
        }
    }

    /** Another group may now route the account to that venue, and would not recognize a retry. */
    private boolean isVenueUnreachable(Topology.Route oldRoute) {
        int venueId = state.sessions.getInt(oldRoute.sessionId(), SessionTable.VENUE_ID);
        return state.routes.findSessionId(state.accounts.internName(oldRoute.account()), venueId) == 0;
    }

    private void replaceTopology(Topology topology, StagedPermissions permissions) {
        state.group.set(GroupTable.RULES_VERSION, topology.rulesVersion());
        state.group.setCapacities(topology.capacities());
        replaceSessions(topology.sessions());
        replaceRoutes(topology.routes());
        replaceStrategies(topology.strategies(), permissions);
        PoolChanges.replaceMembers(services, topology.poolMembers());
        allocations.applySharing(topology.sharing());
        output.onReferenceDataChanged(state.copyReferenceData());
    }

    private void replaceSessions(List<Topology.Session> sessions) {
        state.sessions
                .streamIds()
                .filter(sessionId -> sessions.stream().noneMatch(session -> session.sessionId() == sessionId))
                .forEach(retirement::omitSession);
        sessions.forEach(session -> state.sessions.addSession(session, state.group.getTradingDay() == 0));
    }

    private void replaceRoutes(List<Topology.Route> routes) {
        state.routes.deleteAllRows();
        for (Topology.Route route : routes) {
            int row = state.routes.findOrInsertRow(
                    state.accounts.internName(route.account()),
                    state.sessions.get(route.sessionId(), SessionTable.VENUE_ID));
            state.routes.set(row, RouteTable.SESSION_ID, route.sessionId());
        }
    }

    private void replaceStrategies(List<Topology.Strategy> strategies, StagedPermissions permissions) {
        int[] oldIds = state.strategies.streamIds().toArray();
        Set<Integer> oldIdSet = IntStream.of(oldIds).boxed().collect(Collectors.toSet());
        IntStream.of(oldIds).forEach(state.strategies::removeId);
        permissions.replacePermissions();
        for (Topology.Strategy strategy : strategies) {
            state.strategies.addId(strategy.strategyId());
            if (!oldIdSet.contains(strategy.strategyId())
                    && !state.strategies.isSet(strategy.strategyId(), StrategyTable.LAST_SEQUENCE)) {
                state.strategies.setFlag(strategy.strategyId(), StrategyTable.HAS_KEPT_ACCOUNTS, true);
            }
            state.strategies.set(strategy.strategyId(), StrategyTable.SEND_DEADLINE_MS, strategy.sendDeadlineMs());
        }
        for (int strategyId : oldIds) {
            if (!state.strategies.isConfigured(strategyId)) {
                logons.logOutStrategy(
                        strategyId,
                        LogoutReason.UNKNOWN_STRATEGY,
                        "strategy " + strategyId + " was removed from the topology");
            }
        }
    }

    private Topology.Sharing decodeSharing() {
        Map<String, List<Integer>> groupsByAccount = new LinkedHashMap<>();
        for (Map.Entry<String, Integer> accountGroup : state.staging.decodeRows(
                new StagedAccountGroupDecoder(),
                row -> Map.entry(requireName("account", row.account()), requireId("groupId", row.groupId())))) {
            groupsByAccount
                    .computeIfAbsent(accountGroup.getKey(), account -> new ArrayList<>())
                    .add(accountGroup.getValue());
        }
        List<Topology.SharedAccount> accounts = groupsByAccount.entrySet().stream()
                .map(entry -> new Topology.SharedAccount(entry.getKey(), entry.getValue()))
                .toList();
        List<Topology.Sharing> rows = state.staging.decodeRows(
                new StagedSharingDecoder(), row -> new Topology.Sharing(row.groupId(), row.maxWaitMs(), accounts));
        Validation.requireRange("sharing row count", rows.size(), 1, 1);
        return rows.get(0);
    }

    private List<Topology.Route> decodeRoutes() {
        return state.staging.decodeRows(
                new StagedRouteDecoder(),
                row -> new Topology.Route(requireName("account", row.account()), row.sessionId()));
    }

    private Map<Integer, Integer> decodeSendDeadlines() {
        Map<Integer, Integer> deadlinesByStrategy = new HashMap<>();
        state.staging
                .decodeRows(
                        new StagedSendDeadlineDecoder(),
                        row -> Map.entry(row.strategyId(), requireBound("sendDeadlineMs", row.sendDeadlineMs())))
                .forEach(entry -> deadlinesByStrategy.put(entry.getKey(), entry.getValue()));
        return deadlinesByStrategy;
    }

    private static Capacities decodeCapacities(StagedSettingsDecoder row) {
        return new Capacities(
                requireBound("maxOpenOrders", row.maxOpenOrders()),
                requireBound("maxReplaceAliases", row.maxReplaceAliases()),
                requireBound("maxAccounts", row.maxAccounts()),
                requireBound("maxSymbols", row.maxSymbols()),
                requireBound("maxStrategies", row.maxStrategies()),
                requireBound("maxPositions", row.maxPositions()),
                requireBound("maxOrdersPerSecond", row.maxOrdersPerSecond()),
                requireBound("maxUnansweredRequests", row.maxUnansweredRequests()),
                requireBound("maxThrottleWaitMs", row.maxThrottleWaitMs()));
    }

    private static int requireBound(String fieldName, int value) {
        return (int) Validation.requireRange(fieldName, value, 1, Capacities.MAX_VALUE);
    }
}
