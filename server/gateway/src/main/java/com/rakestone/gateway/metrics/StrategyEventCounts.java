package com.rakestone.gateway.metrics;

import com.rakestone.protocol.sbe.EventType;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/** Counts the events that a primary has sent, by strategy and type. The event stage counts, and any thread may copy. */
public final class StrategyEventCounts {
    /** The strategies beyond {@link #MAX_STRATEGY_COUNT} share this ID. */
    static final int OTHER_STRATEGIES = 0;

    static final int MAX_STRATEGY_COUNT = 1024;

    private static final int TYPE_CODE_COUNT = 16;

    private final Map<Integer, AtomicLongArray> countsByStrategy = new ConcurrentHashMap<>();

    /** By strategy ID; null before a strategy's first event. */
    private @Nullable AtomicLongArray[] cachedCounts = new AtomicLongArray[0];

    public void countEvent(int strategyId, int typeCode) {
        AtomicLongArray counts = strategyId < cachedCounts.length ? cachedCounts[strategyId] : null;
        if (counts == null) {
            counts = addStrategy(strategyId);
        }
        if (typeCode < TYPE_CODE_COUNT) {
            counts.setOpaque(typeCode, counts.getPlain(typeCode) + 1);
        }
    }

    /** Returns 0 for a strategy without its own counts. */
    long getCount(int strategyId, EventType type) {
        AtomicLongArray counts = countsByStrategy.get(strategyId);
        return counts == null ? 0 : counts.getOpaque(type.value());
    }

    Set<Integer> listStrategyIds() {
        return new TreeSet<>(countsByStrategy.keySet());
    }

    private AtomicLongArray addStrategy(int strategyId) {
        if (strategyId >= cachedCounts.length) {
            cachedCounts = Arrays.copyOf(cachedCounts, BitUtil.findNextPositivePowerOfTwo(strategyId + 1));
        }
        AtomicLongArray counts = countsByStrategy.computeIfAbsent(
                countsByStrategy.size() < MAX_STRATEGY_COUNT ? strategyId : OTHER_STRATEGIES,
                id -> new AtomicLongArray(TYPE_CODE_COUNT));
        cachedCounts[strategyId] = counts;
        return counts;
    }
}
