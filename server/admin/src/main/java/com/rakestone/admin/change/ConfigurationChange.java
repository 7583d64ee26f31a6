package com.rakestone.admin.change;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData.GroupState;
import com.rakestone.engine.api.Topology;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Gives every group the topology of the configuration file. What a group gains cannot trade there until its halts, limits
 * and positions have arrived, and has stopped trading in the group that loses it. See journal/account-moves.md.
 */
public final class ConfigurationChange {
    private final GroupRequests requests;
    private final GroupStates initialStates;
    private final Map<Integer, TopologyChange> changesByGroupId = new TreeMap<>();

    public ConfigurationChange(GroupRequests requests, Set<Integer> abandonedGroupIds) {
        this(requests, abandonedGroupIds, Set.of());
    }

    /**
     * Reads every group's state. Throws {@link AdminException} if one does not answer or would refuse its topology.
     *
     * @param abandonedGroupIds groups that the file may omit although they hold accounts
     * @param abandonedAccounts accounts that may be held by no group, or by several
     */
    public ConfigurationChange(GroupRequests requests, Set<Integer> abandonedGroupIds, Set<String> abandonedAccounts) {
        this.requests = requests;
        initialStates = GroupStates.read(requests).requireEveryGroup();
        initialStates
                .statesByGroupId()
                .forEach((groupId, state) -> changesByGroupId.put(
                        groupId,
                        new TopologyChange(
                                state.topology(),
                                new GroupCommands(requests.configuration(), groupId).buildTopology())));
        new ConfigurationChecks(requests, initialStates)
                .validateChange(changesByGroupId, abandonedGroupIds, abandonedAccounts);
    }

    /** Returns the sessions of the groups that this change or an earlier one removes. */
    public Set<Integer> collectRemovedSessionIds() {
        return new SessionReservations(requests, initialStates).collectRemovedSessionIds();
    }

    /** Returns each group's result for its final topology. After an {@link AdminException}, a new instance continues. */
    public List<GroupResult> applyChange(CommandOrigin origin) {
        if (changesByGroupId.size() == 1) {
            new SessionReservations(requests, initialStates).reserveSessions();
            ExecutionTransfers.transferExecutions(requests, initialStates);
            unregisterEmptyGroups(initialStates);
            return applyPlannedTopologies(origin);
        }
        try {
            prepareGroups();
            if (changesByGroupId.values().stream()
                    .anyMatch(change -> !change.findGainedTargets().isEmpty())) {
                transferState();
            }
            List<GroupResult> results = applyPlannedTopologies(origin);
            results.forEach(GroupResult::requireDone);
            GroupStates finalStates = GroupStates.read(requests).requireEveryGroup();
            new MoveCounts(finalStates).updateRoutingGroups(requests);
            removeMovedState(finalStates);
            new SessionReservations(requests, finalStates).reserveSessions();
            unregisterEmptyGroups(finalStates);
            openAddedGroups(finalStates);
            return results;
        } catch (AdminException failure) {
            throw new AdminException(
                    failure.getOutcome(),
                    failure.getMessage() + "; the change is incomplete until 'config apply' is repeated");
        }
    }

    /** Also completes an earlier change, so that no account has two former holders. */
    private void prepareGroups() {
        activateAddedGroups();
        new MoveCounts(initialStates).recordLostMoves(requests);
        removeMovedState(initialStates);
        initialStates.statesByGroupId().forEach((groupId, state) -> {
            new ControlTransfers(requests, initialStates).copyRevocations(groupId);
            changesByGroupId.keySet().stream()
                    .filter(otherId -> hasPlannedRoute(otherId)
                            && !state.registeredGroupIds().contains(otherId))
                    .forEach(otherId -> requests.executeStep(groupId, new Command.RegisterGroup(otherId)));
        });
    }

    /** A group with a replica that is down refuses. It trades all the same, and 'status' asks for the activation. */
    private void activateAddedGroups() {
        int version = initialStates
                .streamStates()
                .filter(state -> !isAdded(state))
                .mapToInt(GroupState::activeVersion)
                .min()
                .orElse(0);
        initialStates.statesByGroupId().forEach((groupId, state) -> {
            if (isAdded(state) && state.activeVersion() < version) {
                requests.executeCommands(
                        Map.of(groupId, new Command.ActivateVersion(version)),
                        requests.originFactory().get());
            }
        });
    }

    private static boolean isAdded(GroupState state) {
        return state.topology().routes().isEmpty()
                && state.unroutedAccounts().isEmpty()
                && state.registeredGroupIds().isEmpty();
    }

    private void transferState() {
        changesByGroupId.forEach((groupId, change) ->
                requests.executeStep(groupId, new Command.ApplyTopology(change.buildInterimTopology())));
        // A group refuses halts of what it has released, so this state has them all.
        GroupStates states = GroupStates.read(requests).requireEveryGroup();
        // What the former holder has booked by itself must not be offered to the next one.
        ExecutionTransfers.transferExecutions(requests, states);
        AccountTransfers accounts = new AccountTransfers(requests, states);
        GroupSymbols symbols = new GroupSymbols(requests, states);
        changesByGroupId.forEach((groupId, change) -> {
            if (!change.listGainedAccounts().isEmpty()) {
                symbols.copyToEmptyGroup(groupId);
            }
            new ControlTransfers(requests, states).copyHalts(groupId, change);
            accounts.importAccounts(groupId, change.listGainedAccounts());
        });
        new StrategyLimitTransfers(requests, states).divideLimits(changesByGroupId.values());
    }

    private List<GroupResult> applyPlannedTopologies(CommandOrigin origin) {
        Map<Integer, Command> commands = new TreeMap<>();
        changesByGroupId.forEach((groupId, change) -> commands.put(
                groupId, new Command.ApplyTopology(change.planned(), listOmittedSessions(groupId, change))));
        return requests.executeCommands(commands, origin);
    }

    /** A retired session follows its venue's address and key for as long as the file has that venue. */
    private List<Topology.Session> listOmittedSessions(int groupId, TopologyChange change) {
        return Stream.concat(
                        change.current().sessions().stream(),
                        initialStates.getState(groupId).retiredSessions().stream())
                .filter(session -> change.planned().sessions().stream()
                        .noneMatch(planned -> planned.sessionId() == session.sessionId()))
                .flatMap(session -> requests.configuration().venues().stream()
                        .filter(venue ->
                                venue.id() == session.venueId() && venue.name().equals(session.venue()))
                        .map(venue -> GroupCommands.buildSession(session.sessionId(), venue)))
                .toList();
    }

    private void removeMovedState(GroupStates states) {
        ExecutionTransfers.transferExecutions(requests, states);
        AccountTransfers accounts = new AccountTransfers(requests, states);
        changesByGroupId.forEach((groupId, change) -> {
            accounts.exportAccounts(groupId);
            new ControlTransfers(requests, states).removeMovedHalts(groupId, change.planned());
            new StrategyLimitTransfers(requests, states).removeMovedLimits(groupId, change.planned());
        });
    }

    private void unregisterEmptyGroups(GroupStates states) {
        if (!states.streamStates()
                .flatMap(state -> state.registeredGroupIds().stream())
                .allMatch(this::hasPlannedRoute)) {
            new StrategyLimitTransfers(requests, states).reassignFreeShares();
        }
        states.statesByGroupId()
                .forEach((groupId, state) -> state.registeredGroupIds().stream()
                        .filter(otherId -> !hasPlannedRoute(otherId))
                        .forEach(otherId -> requests.executeStep(groupId, new Command.UnregisterGroup(otherId))));
    }

    /** A group that is added during a trading day joins that day. */
    private void openAddedGroups(GroupStates states) {
        int openDay = states.streamStates()
                .filter(GroupState::isDayOpen)
                .mapToInt(GroupState::tradingDay)
                .max()
                .orElse(0);
        states.getGroupIds().stream()
                .filter(groupId -> openDay != 0 && states.getState(groupId).tradingDay() == 0)
                .forEach(groupId -> requests.executeStep(
                        groupId,
                        states.selectOpening(
                                states.getState(groupId), openDay, new Command.OpenConfirmedDay(openDay))));
    }

    private boolean hasPlannedRoute(int groupId) {
        TopologyChange change = changesByGroupId.get(groupId);
        return change != null && !change.planned().routes().isEmpty();
    }
}
