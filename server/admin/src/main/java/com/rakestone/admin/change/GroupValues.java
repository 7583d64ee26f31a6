package com.rakestone.admin.change;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Collects values that every group should agree on, by their key. */
final class GroupValues<K> {
    private final Map<K, Map<Integer, Object>> valuesByKey = new LinkedHashMap<>();

    void addValue(K key, int groupId, Object value) {
        valuesByKey.computeIfAbsent(key, unused -> new TreeMap<>()).put(groupId, value);
    }

    /** {@code commands} names the commands that change these values. */
    List<String> listDifferences(Function<K, String> describeKey, String commands) {
        return valuesByKey.entrySet().stream()
                .filter(entry -> Set.copyOf(entry.getValue().values()).size() > 1)
                .map(entry -> "groups " + entry.getValue().keySet() + " do not have the same "
                        + describeKey.apply(entry.getKey()) + "; repeat the last " + commands)
                .toList();
    }
}
