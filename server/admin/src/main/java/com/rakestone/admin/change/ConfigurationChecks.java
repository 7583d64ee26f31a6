package com.rakestone.admin.change;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.KeyChange;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses a configuration before any group has applied a part of it. */
record ConfigurationChecks(GroupRequests requests, GroupStates states) {
    void validateChange(
            Map<Integer, TopologyChange> changesByGroupId,
            Set<Integer> abandonedGroupIds,
            Set<String> abandonedAccounts) {
        if (abandonedGroupIds.isEmpty()) {
            new SessionReservations(requests, states)
                    .streamUnknownRemovals()
                    .forEach(ConfigurationChecks::refuseChange);
        }
        requireRegisteredGroups(abandonedGroupIds);
        new SessionReservations(requests, states).findMovedSession().ifPresent(ConfigurationChecks::refuseChange);
        new HolderChecks(
                        states,
                        new AccountHolders(states),
                        requests.configuration().buildRoutes(),
                        abandonedAccounts)
                .findProblem(changesByGroupId.values(), !abandonedGroupIds.isEmpty())
                .ifPresent(ConfigurationChecks::refuseChange);
        RecoveredPositions.streamConflicts(requests, states, abandonedAccounts)
                .forEach(ConfigurationChecks::refuseChange);
        states.streamStates().forEach(this::requireValidKeys);
        changesByGroupId.forEach(this::requireSameProtocols);
        changesByGroupId.forEach(this::requireFixSupport);
        if (states.streamStates().anyMatch(state -> state.dayState() != EngineSummary.DayState.CLOSED)) {
            changesByGroupId.forEach((groupId, change) -> {
                if (!mayRepeatLostRemovals(groupId, changesByGroupId)) {
                    requireNoRemoval(groupId, change);
                }
            });
        }
        if (changesByGroupId.size() > 1
                && changesByGroupId.values().stream()
                        .anyMatch(change -> !change.listGainedAccounts().isEmpty())) {
            new GroupSymbols(requests, states).listDifferences().forEach(ConfigurationChecks::refuseChange);
        }
        new StrategyLimitTransfers(requests, states)
                .findZeroShare(changesByGroupId.values())
                .ifPresent(ConfigurationChecks::refuseChange);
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

    /** The keys are applied after the topology, so their refusal would leave half of the change. */
    private void requireValidKeys(ResultData.GroupState state) {
        KeyChange change =
                new KeyChange(state.keys(), state.revocations(), GroupCommands.listKeys(requests.configuration()));
        change.findMissingOperateKey()
                .or(change::findRevokedKey)
                .or(change::findReassignedKey)
                .ifPresent(ConfigurationChecks::refuseChange);
    }

    /** What a restored group loses must not start to trade elsewhere now, where its IDs of this day are unknown. */
    private boolean mayRepeatLostRemovals(int groupId, Map<Integer, TopologyChange> changesByGroupId) {
        ResultData.GroupState state = states.getState(groupId);
        return state.isRestoreUnconfirmed()
                && changesByGroupId.entrySet().stream()
                        .allMatch(group -> group.getKey() == groupId
                                || Set.copyOf(group.getValue().current().routes())
                                        .containsAll(group.getValue().planned().routes()));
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

    /** Any replica can become the primary, and each reads the FIX settings from its own file. */
    private void requireFixSupport(int groupId, TopologyChange change) {
        List<Integer> addedIds = requests.configuration().getSessionsOfGroup(groupId).stream()
                .filter(SessionConfiguration::hasProtocolTable)
                .map(SessionConfiguration::id)
                .filter(id -> change.current().sessions().stream().noneMatch(session -> session.sessionId() == id))
                .toList();
        if (addedIds.isEmpty()) {
            return;
        }
        int replicaCount = requests.configuration().getGroup(groupId).replicas().size();
        for (int replicaId = 0; replicaId < replicaCount; replicaId++) {
            ReplicaStatus status = requests.client().getReplicaStatus(groupId, replicaId, requests.timeout());
            if (status.isReachable() && !status.fixSessionIds().containsAll(addedIds)) {
                status = loadSessions(groupId, replicaId);
            }
            for (int sessionId : addedIds) {
                Optional<String> problem = findMissingFixSupport(status, sessionId);
                if (problem.isPresent()) {
                    refuseChange("session " + sessionId + " cannot be added: replica " + replicaId + " of group "
                            + groupId + " " + problem.get());
                }
            }
        }
    }

    private ReplicaStatus loadSessions(int groupId, int replicaId) {
        GroupResult reply = requests.client()
                .sendToReplica(
                        groupId,
                        replicaId,
                        new AdminRequest.LoadSessions(AdminRequest.LoadSessions.Mode.ADD),
                        requests.timeout());
        if (reply.outcome() != Outcome.DONE) {
            refuseChange("replica " + replicaId + " of group " + groupId + " cannot load the added sessions: "
                    + reply.message());
        }
        return requests.client().getReplicaStatus(groupId, replicaId, requests.timeout());
    }

    private static Optional<String> findMissingFixSupport(ReplicaStatus status, int sessionId) {
        if (!status.isReachable()) {
            return Optional.of("is unreachable");
        }
        return status.fixSessionIds().contains(sessionId)
                ? Optional.empty()
                : Optional.of("started without it; edit that gateway's file");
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
