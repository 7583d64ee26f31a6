package com.rakestone.checker;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Maps any text to a small integer and back. Thread-safe; IDs depend on thread timing, so no result may use them. */
final class NameDictionary {
    private final Map<String, Integer> idsByName = new ConcurrentHashMap<>(Map.of("", 0));
    private volatile String[] names = {""};

    int internName(String name) {
        Integer id = idsByName.get(name);
        return id != null ? id : addName(name);
    }

    String getName(int id) {
        return names[id];
    }

    private synchronized int addName(String name) {
        Integer existingId = idsByName.get(name);
        if (existingId != null) {
            return existingId;
        }
        int id = idsByName.size();
        String[] extended = id < names.length ? names : Arrays.copyOf(names, 2 * id);
        extended[id] = name;
        names = extended;
        idsByName.put(name, id);
        return id;
    }
}
