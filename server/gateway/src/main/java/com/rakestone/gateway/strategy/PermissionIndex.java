package com.rakestone.gateway.strategy;

import com.rakestone.engine.api.ReferenceSnapshot.Permission;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/**
 * Finds the permissions of a strategy's accounts. The observers of a stage share it, because after a takeover each would
 * otherwise scan up to 262,144 permissions. It is built at the first use of each list.
 */
final class PermissionIndex {
    /** Stands for any account. */
    private static final String UNNAMED_ACCOUNT = "";

    private final Map<String, IntArrayList> indexesByAccount = new HashMap<>();
    private final Map<Integer, Integer> firstIndexesByStrategy = new HashMap<>();
    private List<Permission> indexedPermissions = List.of();

    /** Returns, in their order, the permissions of the strategy's accounts and the unnamed ones. They are sorted by strategy ID. */
    Stream<Permission> streamSharedPermissions(List<Permission> permissions, int strategyId) {
        updateIndex(permissions);
        BitSet indexes = new BitSet();
        addIndexes(UNNAMED_ACCOUNT, indexes);
        for (int index = firstIndexesByStrategy.getOrDefault(strategyId, permissions.size());
                index < permissions.size() && permissions.get(index).strategyId() == strategyId;
                index++) {
            addIndexes(permissions.get(index).account(), indexes);
        }
        return indexes.stream().mapToObj(permissions::get);
    }

    private void addIndexes(String account, BitSet indexes) {
        indexesByAccount.getOrDefault(account, new IntArrayList()).forEachInt(indexes::set);
    }

    @SuppressWarnings("ReferenceEquality") // Each change publishes a new list.
    private void updateIndex(List<Permission> permissions) {
        if (permissions == indexedPermissions) {
            return;
        }
        indexedPermissions = permissions;
        indexesByAccount.clear();
        firstIndexesByStrategy.clear();
        for (int index = 0; index < permissions.size(); index++) {
            Permission permission = permissions.get(index);
            indexesByAccount
                    .computeIfAbsent(permission.account(), account -> new IntArrayList())
                    .addInt(index);
            firstIndexesByStrategy.putIfAbsent(permission.strategyId(), index);
        }
    }
}
