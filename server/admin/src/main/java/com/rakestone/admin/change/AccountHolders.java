package com.rakestone.admin.change;

import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Which group holds each account's state, by the journals. The configuration file may be ahead of them, or behind. */
final class AccountHolders {
    private final Map<String, NavigableSet<Integer>> routingGroupIds = new TreeMap<>();
    private final Map<String, Integer> releasingGroupIds = new HashMap<>();
    private final Map<String, Set<Integer>> sharingGroupIds = new HashMap<>();

    AccountHolders(GroupStates states) {
        states.statesByGroupId().forEach((groupId, state) -> {
            state.topology()
                    .routes()
                    .forEach(route -> routingGroupIds
                            .computeIfAbsent(route.account(), account -> new TreeSet<>())
                            .add(groupId));
            for (Topology.SharedAccount shared : state.topology().sharing().accounts()) {
                sharingGroupIds
                        .computeIfAbsent(shared.account(), account -> new HashSet<>())
                        .addAll(shared.groupIds());
            }
            state.unroutedAccounts().stream()
                    .filter(ResultData.UnroutedAccount::isReleased)
                    .forEach(released -> releasingGroupIds.putIfAbsent(released.account(), groupId));
        });
    }

    /** Returns the first group that routes the account, which is its home group, or else the last one that did. */
    Optional<Integer> findHolderId(String account) {
        return getRoutingGroupIds(account).stream()
                .findFirst()
                .or(() -> Optional.ofNullable(releasingGroupIds.get(account)));
    }

    /** Returns whether the group holds the account's state, or a part of it. */
    boolean isHeldBy(String account, int groupId) {
        return findHolderId(account).equals(Optional.of(groupId))
                || getRoutingGroupIds(account).contains(groupId)
                || isSharedWith(account, groupId);
    }

    Set<Integer> getRoutingGroupIds(String account) {
        return routingGroupIds.getOrDefault(account, Collections.emptyNavigableSet());
    }

    /** Returns the accounts that several groups route without sharing their limits, as after a restore of a former holder. */
    List<String> listDuplicateAccounts() {
        return routingGroupIds.keySet().stream()
                .filter(account -> getRoutingGroupIds(account).size() > 1
                        && !getRoutingGroupIds(account).stream().allMatch(groupId -> isSharedWith(account, groupId)))
                .toList();
    }

    String describeDuplicate(String account) {
        return "groups " + getRoutingGroupIds(account) + " each route account '" + account
                + "' with a state of their own";
    }

    boolean isRouted(String account) {
        return routingGroupIds.containsKey(account);
    }

    boolean isSharedWith(String account, int groupId) {
        return sharingGroupIds.getOrDefault(account, Set.of()).contains(groupId);
    }

    /** Returns the groups that share any account. */
    Set<Integer> findSharingGroupIds() {
        return sharingGroupIds.values().stream().flatMap(Set::stream).collect(Collectors.toCollection(TreeSet::new));
    }
}
