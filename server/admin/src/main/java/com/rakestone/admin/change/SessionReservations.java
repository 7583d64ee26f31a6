package com.rakestone.admin.change;

import com.rakestone.admin.GroupRequests;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData.GroupState;
import com.rakestone.protocol.Rule;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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
                .forEach((groupId, state) -> Stream.concat(
                                state.topology().sessions().stream(), state.retiredSessions().stream())
                        .forEach(session -> groupIdsBySession.put(session.sessionId(), groupId)));
        states.streamStates()
                .flatMap(state -> state.reservedSessions().stream())
                .forEach(reservation -> groupIdsBySession.merge(
                        reservation.sessionId(),
                        states.configuredIds().contains(reservation.groupId())
                                ? reservation.groupId()
                                : REMOVED_GROUP_ID,
                        (knownId, reservedId) -> reservedId == REMOVED_GROUP_ID ? reservedId : knownId));
    }

    /** Describes a session that the file adds to a group although another journal has used its ID. */
    Optional<String> findMovedSession() {
        for (SessionConfiguration session : requests.configuration().sessions()) {
            int groupId = groupIdsBySession.getOrDefault(session.id(), session.group());
            GroupState state = states.getState(session.group());
            boolean isInUse = !state.topology().routes().isEmpty()
                    && state.topology().sessions().stream().anyMatch(current -> current.sessionId() == session.id());
            if (groupId != session.group() && !(groupId == REMOVED_GROUP_ID && isInUse)) {
                return Optional.of("session " + session.id() + " cannot move from "
                        + (groupId == REMOVED_GROUP_ID ? "a removed group" : "group " + groupId) + " to group "
                        + session.group() + "; give it a new id");
            }
        }
        return Optional.empty();
    }

    void reserveSessions() {
        states.statesByGroupId()
                .forEach((targetId, state) -> groupIdsBySession.forEach((sessionId, groupId) -> {
                    Command.ReserveSession reservation = new Command.ReserveSession(sessionId, groupId);
                    if (!groupId.equals(targetId)
                            && state.isActive(Rule.SESSION_RESERVATIONS)
                            && !state.reservedSessions().contains(reservation)) {
                        requests.executeStep(targetId, reservation);
                    }
                }));
    }
}
