package com.rakestone.admin.change;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData.GroupState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The journaled state of the groups that answered.
 *
 * @param failures the results of the other groups
 */
record GroupStates(Map<Integer, GroupState> statesByGroupId, List<GroupResult> failures) {
    static GroupStates read(GroupRequests requests) {
        List<Integer> groupIds = requests.configuration().groups().stream()
                .map(GroupConfiguration::id)
                .toList();
        GroupStates states = new GroupStates(new TreeMap<>(), new ArrayList<>());
        for (GroupResult result : requests.queryGroups(groupIds, new Command.QueryGroupState())) {
            if (result.outcome() == Outcome.DONE) {
                states.statesByGroupId.put(result.groupId(), result.getData(GroupState.class));
            } else {
                states.failures.add(result);
            }
        }
        return states;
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

    Stream<GroupState> streamStates() {
        return statesByGroupId.values().stream();
    }

    /** Returns {@code results} and the failures, by group ID. */
    List<GroupResult> mergeFailures(List<GroupResult> results) {
        return Stream.concat(results.stream(), failures.stream())
                .sorted(Comparator.comparingInt(GroupResult::groupId))
                .toList();
    }

    private static String describeDay(GroupState state) {
        return state.dayState() + " on " + state.tradingDay();
    }
}
