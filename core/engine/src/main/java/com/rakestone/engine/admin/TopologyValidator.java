package com.rakestone.engine.admin;

import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.State;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses a topology that is inconsistent, exceeds its own capacities, or could send one order ID to a venue twice. */
final class TopologyValidator {
    private final State state;
    private final Topology topology;
    private final StagedPermissions permissions;
    private final Set<Integer> strategyIds;

    TopologyValidator(State state, Topology topology, StagedPermissions permissions) {
        this.permissions = permissions;
        this.state = state;
        this.topology = topology;
        strategyIds = topology.strategies().stream()
                .map(Topology.Strategy::strategyId)
                .collect(Collectors.toSet());
    }

    void validateChange(Topology current) {
        Validation.requireRange("rulesVersion", topology.rulesVersion(), 1, Topology.RULES_VERSION);
        validateRoutes();
        validateCounts();
        SessionChanges.validateChange(state, current, topology);
        boolean isDayClosed = state.getDayState() == EngineSummary.DayState.CLOSED;
        SharingValidator.validateChange(current, topology.sharing(), isDayClosed || mayRepeatLostChanges());
        for (Topology.SharedAccount shared : topology.sharing().accounts()) {
            shared.groupIds().forEach(groupId -> ScopeLimitCommands.validateNewGroup(state, groupId));
        }

        if (!isDayClosed) {
            requireRetained("session", listFixedFields(current), Set.copyOf(listFixedFields(topology)));
        }
        if (!isDayClosed && !mayRepeatLostChanges()) {
            requireRetained("route", current.routes(), Set.copyOf(topology.routes()));
            requireRetained("strategy", state.strategies.streamIds().boxed().toList(), strategyIds);
            requireRetained("permission", permissions.findRemoval().stream().toList(), Set.of());
        }
        PoolChanges.validateChange(state, current, topology);
    }

    /** A restore opens the lost day, before which the lost history may have moved or shared an account. */
    private boolean mayRepeatLostChanges() {
        return state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)
                && !state.group.isSet(GroupTable.IS_RESTORING)
                && !state.group.isSet(GroupTable.OPEN_ORDER_COUNT);
    }

    /** A venue confirms its identity at logon, so another address or key leaves the session's history intact. */
    private List<Topology.Session> listFixedFields(Topology source) {
        return source.sessions().stream().map(Topology.Session::withoutAddress).toList();
    }

    private void validateRoutes() {
        Map<Integer, Integer> venueIdsBySession = new HashMap<>();
        for (Topology.Session session : topology.sessions()) {
            if (venueIdsBySession.put(session.sessionId(), session.venueId()) != null) {
                throw new CommandRefusal("duplicate sessionId " + session.sessionId());
            }
        }
        Set<Map.Entry<String, Integer>> routedVenues = new HashSet<>();
        for (Topology.Route route : new LinkedHashSet<>(topology.routes())) {
            Integer venueId = venueIdsBySession.get(route.sessionId());
            if (venueId == null) {
                throw new CommandRefusal(
                        "account '" + route.account() + "' has a route to unknown sessionId " + route.sessionId());
            }
            if (!routedVenues.add(Map.entry(route.account(), venueId))) {
                throw new CommandRefusal("account '" + route.account() + "' has two routes to venueId " + venueId);
            }
        }
    }

    private void validateCounts() {
        Stream<String> accounts =
                Stream.concat(topology.routes().stream().map(Topology.Route::account), permissions.streamNewAccounts());
        Validation.requireCapacity(
                "maxAccounts",
                state.accounts.getSizeWith(accounts),
                topology.capacities().maxAccounts());
        Validation.requireCapacity(
                "maxStrategies", strategyIds.size(), topology.capacities().maxStrategies());
    }

    private static <T> void requireRetained(String kind, List<T> currentItems, Set<T> newItems) {
        for (T item : currentItems) {
            if (!newItems.contains(item)) {
                throw new CommandRefusal(
                        kind + " " + item + " can be changed or removed only while the trading day is closed");
            }
        }
    }
}
