package com.rakestone.legacy.v4.engine.admin;

import com.rakestone.legacy.v4.engine.api.Topology;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Refuses a change of the shared accounts that would lose track of allocations. */
final class SharingValidator {
    private static final int MAX_WAIT_MS = 10_000;

    private SharingValidator() {}

    static void validateChange(Topology current, Topology.Sharing sharing, boolean isDayClosed) {
        Validation.requireId("groupId", sharing.groupId());
        Validation.requireRange("maxAllocationWaitMs", sharing.maxWaitMs(), 1, MAX_WAIT_MS);
        Map<String, List<Integer>> currentGroups = mapGroupsByAccount(current.sharing());
        if (!currentGroups.isEmpty() && sharing.groupId() != current.sharing().groupId()) {
            throw new CommandRefusal("groupId " + sharing.groupId() + " is not this group's ID "
                    + current.sharing().groupId());
        }
        Map<String, List<Integer>> newGroups = mapGroupsByAccount(sharing);
        newGroups.forEach((account, groupIds) -> validateGroups(account, groupIds, sharing.groupId()));
        currentGroups.forEach(
                (account, groupIds) -> requireRetained(account, groupIds, newGroups.getOrDefault(account, List.of())));
        for (Topology.Route route : current.routes()) {
            if (!isDayClosed && newGroups.containsKey(route.account()) && !currentGroups.containsKey(route.account())) {
                throw new CommandRefusal("account '" + route.account()
                        + "' can start to span groups only while the trading day is closed");
            }
        }
    }

    private static void validateGroups(String account, List<Integer> groupIds, int ownGroupId) {
        if (groupIds.size() < 2 || Set.copyOf(groupIds).size() < groupIds.size() || !groupIds.contains(ownGroupId)) {
            throw new CommandRefusal("account '" + account + "' has groupIds " + groupIds
                    + ", expected two or more distinct IDs that include " + ownGroupId);
        }
    }

    private static void requireRetained(String account, List<Integer> currentIds, List<Integer> newIds) {
        if (!newIds.containsAll(currentIds) || !newIds.get(0).equals(currentIds.get(0))) {
            throw new CommandRefusal("account '" + account + "' has allocations in groups " + currentIds
                    + ", so its groupIds " + newIds + " must include them and start with the same home group");
        }
    }

    private static Map<String, List<Integer>> mapGroupsByAccount(Topology.Sharing sharing) {
        Map<String, List<Integer>> groupsByAccount = new LinkedHashMap<>();
        sharing.accounts().forEach(account -> groupsByAccount.put(account.account(), account.groupIds()));
        return groupsByAccount;
    }
}
