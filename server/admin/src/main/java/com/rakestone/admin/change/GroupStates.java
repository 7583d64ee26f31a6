package com.rakestone.admin.change;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData.GroupState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The journaled state of the groups that answered.
 *
 * @param configuredIds the groups of the configuration file
 * @param failures the results of the groups that were asked and gave no state
 */
record GroupStates(Set<Integer> configuredIds, Map<Integer, GroupState> statesByGroupId, List<GroupResult> failures) {
    static GroupStates read(GroupRequests requests) {
        GroupStates states = createEmpty(requests.configuration());
        states.readGroups(requests, states.configuredIds);
        return states;
    }

    static GroupStates createEmpty(ClusterConfiguration configuration) {
        return new GroupStates(
                configuration.groups().stream()
                        .map(GroupConfiguration::id)
                        .collect(Collectors.toCollection(TreeSet::new)),
                new TreeMap<>(),
                new ArrayList<>());
    }

    /** Adds the state or the failure of each of {@code groupIds} that has no state yet. */
    void readGroups(GroupRequests requests, Collection<Integer> groupIds) {
        List<Integer> missingIds = groupIds.stream()
                .filter(groupId -> !statesByGroupId.containsKey(groupId))
                .toList();
        failures.removeIf(failure -> missingIds.contains(failure.groupId()));
        for (GroupResult result : requests.queryGroups(missingIds, new Command.QueryGroupState())) {
            if (result.outcome() == Outcome.DONE) {
                statesByGroupId.put(result.groupId(), result.getData(GroupState.class));
            } else {
                failures.add(result);
            }
        }
    }

    /** Returns a refusal for each group that a journal lists and the configuration file omits. */
    List<GroupResult> listOmittedGroups() {
        return streamStates()
                .flatMap(state -> state.registeredGroupIds().stream())
                .distinct()
                .filter(groupId -> !configuredIds.contains(groupId))
                .map(
                        groupId -> GroupResult.ofMessage(
                                groupId,
                                Outcome.REFUSED,
                                "NOT REACHED: the journal lists this group, but the configuration file omits it; repeat the command with the current file"))
                .toList();
    }

    /** Throws {@link AdminException} unless every group has answered. */
    GroupStates requireEveryGroup() {
        failures.forEach(GroupResult::requireDone);
        return this;
    }

    /** Refuses {@code action} unless the groups that have a trading day have the same one, in the same state. */
    void requireSameDay(String action) {
        if (streamStates()
                        .filter(state -> state.tradingDay() != 0)
                        .map(GroupStates::describeDay)
                        .distinct()
                        .count()
                > 1) {
            throw createDayRefusal(action + " needs every group on the same trading day, in the same state");
        }
    }

    /** An added group has no date from which it could tell a correction, so it follows the other groups. */
    Command selectOpening(GroupState state, int tradingDay, Command open) {
        boolean isCorrection = state.tradingDay() == 0
                && streamStates()
                        .anyMatch(other -> other.correctionDay() == tradingDay
                                || (!other.isDayOpen() && tradingDay < other.tradingDay()));
        return isCorrection ? new Command.CorrectDay(tradingDay, true) : open;
    }

    AdminException createDayRefusal(String requirement) {
        return new AdminException(Outcome.REFUSED, requirement + ", but " + describeDays() + "; nothing was changed");
    }

    String describeDays() {
        return statesByGroupId.entrySet().stream()
                .map(entry -> "group " + entry.getKey() + " is " + describeDay(entry.getValue()))
                .collect(Collectors.joining(", "));
    }

    Set<Integer> getGroupIds() {
        return statesByGroupId.keySet();
    }

    GroupState getState(int groupId) {
        return Objects.requireNonNull(statesByGroupId.get(groupId));
    }

    boolean hasExported(int groupId, String account) {
        return getState(groupId).unroutedAccounts().stream()
                .anyMatch(
                        unrouted -> unrouted.isExported() && unrouted.account().equals(account));
    }

    Stream<GroupState> streamStates() {
        return statesByGroupId.values().stream();
    }

    /** Returns {@code results}, the failures and the omitted groups, by group ID. */
    List<GroupResult> mergeFailures(List<GroupResult> results) {
        return Stream.of(results, failures, listOmittedGroups())
                .flatMap(List::stream)
                .sorted(Comparator.comparingInt(GroupResult::groupId))
                .toList();
    }

    private static String describeDay(GroupState state) {
        return state.dayState() + " on " + state.tradingDay();
    }
}
