package com.rakestone.admin.change;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.Topology;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses a configuration before any group has applied a part of it. */
record ConfigurationChecks(GroupRequests requests, GroupStates states) {
    void validateChange(Map<Integer, TopologyChange> changesByGroupId, Set<Integer> abandonedGroupIds) {
        requireRegisteredGroups(abandonedGroupIds);
        changesByGroupId.forEach(this::requireSessionsStay);
        changesByGroupId.forEach(this::requireSameProtocols);
        if (states.streamStates().anyMatch(state -> state.dayState() != EngineSummary.DayState.CLOSED)) {
            changesByGroupId.forEach(this::requireNoRemoval);
        }
        changesByGroupId.forEach((groupId, change) -> {
            if (!change.findGainedTargets().isEmpty()) {
                states.requireSameDay("adding an account, strategy or venue to group " + groupId);
            }
            requests.executeStep(groupId, new Command.QueryTopologyChange(change.planned()));
        });
    }

    private void requireRegisteredGroups(Set<Integer> abandonedGroupIds) {
        abandonedGroupIds.stream()
                .filter(states.getGroupIds()::contains)
                .forEach(groupId -> refuseChange("--abandon-group " + groupId + " names a group of the file"));
        states.listOmittedGroups().stream()
                .map(GroupResult::groupId)
                .filter(groupId -> !abandonedGroupIds.contains(groupId))
                .forEach(groupId -> refuseChange("the file omits group " + groupId
                        + ", which holds accounts; move them while it is in the file, or give up their halts, limits and positions with --abandon-group "
                        + groupId));
    }

    /** A session's request numbers and report sequence are in its group's journal. */
    private void requireSessionsStay(int groupId, TopologyChange change) {
        Set<Integer> sessionIds = Stream.concat(
                        change.current().sessions().stream(), states.getState(groupId).retiredSessions().stream())
                .map(Topology.Session::sessionId)
                .collect(Collectors.toSet());
        requests.configuration().sessions().stream()
                .filter(session -> session.group() != groupId && sessionIds.contains(session.id()))
                .forEach(session -> refuseChange("session " + session.id() + " cannot move from group " + groupId
                        + " to group " + session.group() + "; give it a new id"));
    }

    /** A session's sequence numbers mean nothing in another protocol. */
    private void requireSameProtocols(int groupId, TopologyChange change) {
        Map<Integer, VenueProtocolName> protocolsBySession = Stream.concat(
                        change.current().sessions().stream(), states.getState(groupId).retiredSessions().stream())
                .collect(Collectors.toMap(
                        Topology.Session::sessionId,
                        session -> VenueProtocolName.fromJournaledAddress(session.address()),
                        (first, second) -> first));
        for (Topology.Session session : change.planned().sessions()) {
            VenueProtocolName protocol = VenueProtocolName.fromJournaledAddress(session.address());
            if (protocolsBySession.getOrDefault(session.sessionId(), protocol) != protocol) {
                refuseChange("session " + session.sessionId() + " cannot change its protocol; give it a new id");
            }
        }
    }

    /** A move between groups looks like an addition to the new group, so no single group can refuse all of it. */
    private void requireNoRemoval(int groupId, TopologyChange change) {
        new GroupCommands(requests.configuration(), groupId)
                .findRemoval(change.current())
                .ifPresent(
                        removal -> refuseChange(removal + " can leave group " + groupId + " only after 'day close'"));
    }

    private static void refuseChange(String problem) {
        throw new AdminException(Outcome.REFUSED, problem + "; nothing was changed");
    }
}
