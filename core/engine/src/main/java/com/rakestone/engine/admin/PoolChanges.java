package com.rakestone.engine.admin;

import static com.rakestone.engine.state.SessionTable.POOL_ID;

import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.SessionNotifier;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.sbe.StagedPoolMemberDecoder;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Decodes, validates and stores the pools of a staged topology. */
final class PoolChanges {
    private PoolChanges() {}

    /** Returns one member for each session. A session without a row, as from a command of release 0.4.0, keeps its pool. */
    static List<Topology.PoolMember> decodeMembers(State state, List<Topology.Session> sessions) {
        Map<Integer, Topology.PoolMember> stagedMembers = state
                .staging
                .decodeRows(
                        new StagedPoolMemberDecoder(),
                        row -> new Topology.PoolMember(
                                row.sessionId(), row.poolId(), row.isStandby() != 0, row.isDraining() != 0))
                .stream()
                .collect(Collectors.toMap(Topology.PoolMember::sessionId, Function.identity(), (first, second) -> {
                    throw new CommandRefusal("session " + first.sessionId() + " is a member of two pools");
                }));
        Set<Integer> sessionIds =
                sessions.stream().map(Topology.Session::sessionId).collect(Collectors.toSet());
        return sessions.stream()
                .map(Topology.Session::sessionId)
                .map(id -> stagedMembers.containsKey(id) ? stagedMembers.get(id) : getKeptMember(state, id, sessionIds))
                .toList();
    }

    private static Topology.PoolMember getKeptMember(State state, int sessionId, Set<Integer> plannedIds) {
        return state.sessions.isConfigured(sessionId)
                        && plannedIds.contains(state.sessions.getRoutedSessionId(sessionId))
                ? state.sessions.getPoolMember(sessionId)
                : new Topology.PoolMember(sessionId);
    }

    /** The sessions of {@code planned} must have distinct IDs, and its routes must name them. */
    static void validateChange(State state, Topology current, Topology planned) {
        Map<Integer, Integer> venueIdsBySession = planned.sessions().stream()
                .collect(Collectors.toMap(Topology.Session::sessionId, Topology.Session::venueId));
        Map<Integer, Integer> poolIdsBySession = planned.poolMembers().stream()
                .collect(Collectors.toMap(Topology.PoolMember::sessionId, Topology.PoolMember::poolId));
        Set<Integer> activePoolIds = planned.poolMembers().stream()
                .filter(member -> !member.isStandby() && !member.isDraining())
                .map(Topology.PoolMember::poolId)
                .collect(Collectors.toSet());
        for (Topology.PoolMember member : planned.poolMembers()) {
            int poolId = member.poolId();
            if (poolIdsBySession.getOrDefault(poolId, -1) != poolId
                    || !venueIdsBySession.getOrDefault(poolId, 0).equals(venueIdsBySession.get(member.sessionId()))) {
                throw new CommandRefusal("session " + member.sessionId() + " has poolId " + poolId
                        + ", which is not the first session of a pool at its venue");
            }
            if (!activePoolIds.contains(poolId)) {
                throw new CommandRefusal("every session in the pool of session " + poolId + " is standby or draining");
            }
        }
        for (Topology.Route route : planned.routes()) {
            if (poolIdsBySession.getOrDefault(route.sessionId(), 0) != route.sessionId()) {
                throw new CommandRefusal("the route of account '" + route.account() + "' names session "
                        + route.sessionId() + " instead of its pool");
            }
        }
        Set<Integer> routedIds =
                current.routes().stream().map(Topology.Route::sessionId).collect(Collectors.toSet());
        current.poolMembers().stream()
                .filter(member -> routedIds.contains(member.poolId())
                        && poolIdsBySession.getOrDefault(member.sessionId(), 0) != member.poolId())
                .forEach(member -> requireNoOrders(state, member));
    }

    /** Self-trade prevention finds an account's orders through its pool. */
    private static void requireNoOrders(State state, Topology.PoolMember member) {
        if (state.getDayState() != EngineSummary.DayState.CLOSED) {
            throw new CommandRefusal(state.sessions.describeSession(member.sessionId())
                    + " can change its pool only while the trading day is closed; until then, make it draining");
        }
        if (member.poolId() != member.sessionId()) {
            SessionChanges.requireNoCarriedExposure(state, member.sessionId(), "it");
        }
    }

    /** Follows the sessions and the routes. A retired session keeps its pool, but takes no order. */
    static void replaceMembers(EngineServices services, List<Topology.PoolMember> members) {
        State state = services.state();
        SessionTable sessions = state.sessions;
        BitSet oldMemberIds = new BitSet();
        sessions.streamIds().filter(id -> sessions.isSet(id, POOL_ID)).forEach(oldMemberIds::set);
        for (Topology.PoolMember member : members) {
            sessions.set(member.sessionId(), POOL_ID, member.poolId() == member.sessionId() ? 0 : member.poolId());
            sessions.setFlag(member.sessionId(), SessionTable.IS_STANDBY, member.isStandby());
            sessions.setFlag(member.sessionId(), SessionTable.IS_DRAINING, member.isDraining());
        }
        for (int sessionId = 1; sessionId < sessions.getRowLimit(); sessionId++) {
            int poolId = sessions.getInt(sessionId, POOL_ID);
            if (poolId != 0 && (!sessions.isConfigured(sessionId) || !isPoolRetained(sessions, poolId))) {
                sessions.set(sessionId, POOL_ID, 0);
                sessions.setFlag(sessionId, SessionTable.IS_STANDBY, false);
            }
        }
        int[] poolIds = sessions.streamIds()
                .map(sessionId -> sessions.getInt(sessionId, POOL_ID))
                .filter(poolId -> poolId != 0)
                .distinct()
                .toArray();
        IntStream.of(poolIds).forEach(poolId -> sessions.set(poolId, POOL_ID, poolId));
        state.pools.rebuildPools();
        IntStream.of(poolIds).filter(poolId -> !oldMemberIds.get(poolId)).forEach(state.ownBooks::reviewSession);
        SessionNotifier notifier = new SessionNotifier(state, services.events());
        IntStream.of(poolIds).forEach(notifier::notifyChange);
    }

    /** Only a retired session can name a pool whose first session has left it. */
    private static boolean isPoolRetained(SessionTable sessions, int poolId) {
        return sessions.isConfigured(poolId)
                && !sessions.isRetired(poolId)
                && sessions.getRoutedSessionId(poolId) == poolId;
    }
}
