package com.rakestone.admin.change;

import com.rakestone.admin.GroupRequests;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData.GroupState;
import com.rakestone.engine.api.Topology;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells each group the session IDs of the others, so that they stay known after a group's removal. A venue would repeat
 * a session's reports to any other journal that used its ID.
 */
final class SessionReservations {
    private static final int REMOVED_GROUP_ID = 0;

    private final GroupRequests requests;
    private final GroupStates states;
    private final Map<Integer, Integer> groupIdsBySession = new TreeMap<>();

    SessionReservations(GroupRequests requests, GroupStates states) {
        this.requests = requests;
        this.states = states;
        states.statesByGroupId()
                .forEach((groupId, state) ->
                        streamSessionIds(state).forEach(sessionId -> groupIdsBySession.put(sessionId, groupId)));
        states.streamStates()
                .flatMap(state -> state.reservedSessions().stream())
                .filter(reservation -> !isInUse(reservation.sessionId()))
                .forEach(reservation -> groupIdsBySession.put(
                        reservation.sessionId(),
                        states.configuredIds().contains(reservation.groupId())
                                ? reservation.groupId()
                                : REMOVED_GROUP_ID));
        requests.removedSessionIds().stream()
                .filter(sessionId ->
                        requests.configuration().sessions().stream().noneMatch(session -> session.id() == sessionId))
                .forEach(sessionId -> groupIdsBySession.putIfAbsent(sessionId, REMOVED_GROUP_ID));
    }

    Set<Integer> collectRemovedSessionIds() {
        Set<Integer> sessionIds = new TreeSet<>(groupIdsBySession.keySet());
        sessionIds.removeIf(sessionId -> groupIdsBySession.getOrDefault(sessionId, 0) != REMOVED_GROUP_ID);
        return sessionIds;
    }

    /** Describes a session that the file gives to a group although another journal has used its ID. */
    Optional<String> findMovedSession() {
        return requests.configuration().sessions().stream()
                .flatMap(session -> Stream.concat(
                                states.getGroupIds().stream()
                                        .filter(groupId -> streamSessionIds(states.getState(groupId))
                                                .anyMatch(id -> id == session.id())),
                                Stream.of(groupIdsBySession.getOrDefault(session.id(), session.group())))
                        .filter(groupId -> groupId != session.group())
                        .map(groupId -> "session " + session.id() + " cannot move from "
                                + (groupId == REMOVED_GROUP_ID ? "a removed group" : "group " + groupId) + " to group "
                                + session.group() + "; give it a new id"))
                .findFirst();
    }

    /** Describes each restored group whose backup lacks sessions of a removed group that another group or this host has recorded. */
    Stream<String> streamUnknownRemovals() {
        return states.statesByGroupId().entrySet().stream()
                .filter(group -> group.getValue().isRestoreUnconfirmed())
                .flatMap(group -> {
                    Set<Integer> sessionIds = collectRemovedSessionIds();
                    group.getValue().reservedSessions().forEach(known -> sessionIds.remove(known.sessionId()));
                    return sessionIds.isEmpty()
                            ? Stream.empty()
                            : Stream.of("the backup of group " + group.getKey() + " predates the sessions " + sessionIds
                                    + " of a removed group, and lacks the fills of any account that has been there"
                                    + " since; run 'config apply --abandon-group ID' with that group's ID, and then set"
                                    + " those accounts' positions, halts, kills and limits");
                });
    }

    void reserveSessions() {
        states.statesByGroupId()
                .forEach((targetId, state) -> groupIdsBySession.forEach((sessionId, groupId) -> {
                    Command.ReserveSession reservation = new Command.ReserveSession(sessionId, groupId);
                    if (!groupId.equals(targetId) && !state.reservedSessions().contains(reservation)) {
                        requests.executeStep(targetId, reservation);
                    }
                }));
    }

    /** An added group has its sessions before any check, but no routes. */
    private boolean isInUse(int sessionId) {
        return states.streamStates()
                .anyMatch(state -> !state.topology().routes().isEmpty()
                        && streamSessionIds(state).anyMatch(id -> id == sessionId));
    }

    private static IntStream streamSessionIds(GroupState state) {
        return Stream.concat(state.topology().sessions().stream(), state.retiredSessions().stream())
                .mapToInt(Topology.Session::sessionId);
    }
}
