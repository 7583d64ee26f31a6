package com.rakestone.bench.cluster;

import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.support.Partitions;
import com.rakestone.config.InvalidInputException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Derives the groups of the per-account layout from a trace. All accounts of a strategy must be in one group. */
final class AccountGrouping {
    private AccountGrouping() {}

    /** Returns a group ID for each account, with the requests balanced over the groups. */
    static Map<String, Integer> assignGroups(List<TraceSummary.Strategy> strategies, int groupCount) {
        List<Component> components = findComponents(strategies);
        if (components.size() < groupCount) {
            throw new InvalidInputException(
                    "--groups " + groupCount + " is too high: strategies that share accounts must be in one group,"
                            + " so this workload can use at most " + components.size());
        }
        List<List<Component>> groups = Partitions.balanceItems(components, Component::requestCount, groupCount);
        Map<String, Integer> groupIds = new HashMap<>();
        for (int index = 0; index < groupCount; index++) {
            int groupId = index + 1;
            groups.get(index)
                    .forEach(component -> component.accounts().forEach(account -> groupIds.put(account, groupId)));
        }
        return groupIds;
    }

    private static List<Component> findComponents(List<TraceSummary.Strategy> strategies) {
        List<Component> components = new ArrayList<>();
        for (TraceSummary.Strategy strategy : strategies) {
            List<Component> connected = components.stream()
                    .filter(component -> !Collections.disjoint(component.accounts(), strategy.accounts()))
                    .toList();
            Set<String> accounts = new HashSet<>(strategy.accounts());
            connected.forEach(component -> accounts.addAll(component.accounts()));
            components.removeAll(connected);
            if (!accounts.isEmpty()) {
                components.add(new Component(
                        accounts,
                        strategy.requestCount()
                                + connected.stream()
                                        .mapToLong(Component::requestCount)
                                        .sum()));
            }
        }
        return components;
    }

    /** Accounts that are connected through the strategies that trade them. */
    private record Component(Set<String> accounts, long requestCount) {}
}
