package com.rakestone.admin.change;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData.GroupState;
import com.rakestone.protocol.sbe.HaltScope;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Sends a command to every group that serves its target, or returns a failure for each one that it may have missed. The
 * configuration file can be outdated, so it only selects the groups that get the command first, without a delay. The
 * journals then name the others. See journal/command-scope.md.
 */
public final class ScopedRequests {

    private final GroupRequests requests;
    private final GroupRequests lookups;
    private final GroupStates states;
    private final Set<Integer> queriedGroupIds = new TreeSet<>();

    /**
     * An instance reads each group's journal once, so it serves one invocation of a command.
     *
     * @param lookupTimeout bounds the wait for a group that the file does not select
     */
    public ScopedRequests(GroupRequests requests, Duration lookupTimeout) {
        lookups = requests.limitTimeout(lookupTimeout);
        this.requests = requests;
        states = GroupStates.createEmpty(requests.configuration());
    }

    /** Reads the journals now, for a command that can revoke the key of this client. */
    public void readJournals() {
        states.readGroups(lookups, states.configuredIds());
    }

    /** Returns the results by group ID; none if no group serves {@code target}. */
    public List<GroupResult> executeCommand(HaltTarget target, CommandOrigin origin, Command command) {
        Map<Integer, GroupResult> results = new TreeMap<>();
        List<Integer> selectedIds =
                selectGroupIds(groupId -> new GroupCommands(requests.configuration(), groupId).servesTarget(target));
        requests.executeInGroups(selectedIds, origin, groupId -> command)
                .forEach(result -> results.put(result.groupId(), result));
        Set<Integer> answeringIds = results.values().stream()
                .filter(result -> result.outcome() != Outcome.UNKNOWN)
                .map(GroupResult::groupId)
                .collect(Collectors.toSet());

        readStates(requests, answeringIds::contains);
        if (!isRoutedAccount(target)) {
            readStates(lookups, groupId -> !selectedIds.contains(groupId));
        }
        List<Integer> otherIds =
                selectGroupIds(groupId -> !selectedIds.contains(groupId) && servesTarget(groupId, target));
        requests.executeInGroups(otherIds, origin, groupId -> command)
                .forEach(result -> results.put(result.groupId(), result));

        states.listOmittedGroups().stream()
                .filter(omitted -> !isRoutedAccount(target) || servesTarget(omitted.groupId(), target))
                .forEach(omitted -> results.put(omitted.groupId(), omitted));
        for (GroupResult failure : states.failures()) {
            int groupId = failure.groupId();
            boolean isNeeded = results.containsKey(groupId)
                    ? states.getGroupIds().isEmpty()
                    : needsEveryGroup(command) && !isRoutedAccount(target);
            // A refusal means that the command has revoked the key of this client.
            if (isNeeded && failure.outcome() == Outcome.UNKNOWN) {
                results.put(
                        groupId,
                        GroupResult.ofMessage(
                                groupId,
                                Outcome.UNKNOWN,
                                "cannot confirm that the configuration file is current: " + failure.message()));
            }
        }
        return List.copyOf(results.values());
    }

    private static boolean needsEveryGroup(Command command) {
        return command instanceof Command.SetScopeLimits
                || command instanceof Command.Halt
                || command instanceof Command.Kill
                || command instanceof Command.Resume;
    }

    private void readStates(GroupRequests lookup, IntPredicate filter) {
        List<Integer> groupIds = selectGroupIds(groupId -> !queriedGroupIds.contains(groupId) && filter.test(groupId));
        queriedGroupIds.addAll(groupIds);
        states.readGroups(lookup, groupIds);
    }

    private List<Integer> selectGroupIds(IntPredicate filter) {
        return states.configuredIds().stream().filter(filter::test).toList();
    }

    /** A group that routes an account knows every other group that does. */
    private boolean isRoutedAccount(HaltTarget target) {
        return target.scope() == HaltScope.ACCOUNT && new AccountHolders(states).isRouted(target.name());
    }

    /** A halt can outlast the routes that it covered, and a session its topology. Both still need commands. */
    private boolean servesTarget(int groupId, HaltTarget target) {
        if (target.scope() == HaltScope.ACCOUNT) {
            return new AccountHolders(states).isHeldBy(target.name(), groupId);
        }
        GroupState state = states.statesByGroupId().get(groupId);
        return state != null
                && (TopologyChange.findTradableTargets(state.topology()).contains(target)
                        || state.halts().stream().anyMatch(halt -> halt.target().equals(target))
                        || state.retiredSessions().stream()
                                .anyMatch(session -> target.equals(HaltTarget.ofVenue(session.venueId()))));
    }
}
