package com.rakestone.admin.change;

import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Which group holds each account's state, by the journals. The configuration file may be ahead of them, or behind. */
final class AccountHolders {
    private final Map<String, Integer> routingGroupIds = new HashMap<>();
    private final Map<String, Integer> releasingGroupIds = new HashMap<>();
    private final Map<String, Set<Integer>> sharingGroupIds = new HashMap<>();

    AccountHolders(GroupStates states) {
        states.statesByGroupId().forEach((groupId, state) -> {
            state.topology().routes().forEach(route -> routingGroupIds.putIfAbsent(route.account(), groupId));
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
        return Optional.ofNullable(routingGroupIds.getOrDefault(account, releasingGroupIds.get(account)));
    }

    /** Returns whether the group holds the account's state, or a part of it. */
    boolean isHeldBy(String account, int groupId) {
        return findHolderId(account).equals(Optional.of(groupId)) || isSharedWith(account, groupId);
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
