package com.rakestone.gateway.strategy;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** Counts the observer logons of one stage. Their limits are below those of connections, which leaves room to trade. */
final class ObserverPermits {
    static final int MAX_PER_STRATEGY = 12;
    static final int MAX_PER_STAGE = 384;

    private record Permit(StrategySession holder, long instanceId) {}

    private final Int2ObjectHashMap<List<Permit>> permitsByStrategy = new Int2ObjectHashMap<>();
    private int totalCount;

    /** An instance that has reconnected takes over its own permit, and its other connection is closed. */
    boolean tryAcquirePermit(StrategySession session, long instanceId) {
        List<Permit> permits = getPermits(session.getStrategyId());
        for (Permit permit : List.copyOf(permits)) {
            StrategySession holder = permit.holder();
            if (instanceId != 0 && permit.instanceId() == instanceId && holder.getRole() == session.getRole()) {
                holder.disconnectClient("the observer has logged on through another connection");
                releasePermit(holder);
            }
        }
        if (totalCount == MAX_PER_STAGE || permits.size() == MAX_PER_STRATEGY) {
            return false;
        }
        permits.add(new Permit(session, instanceId));
        totalCount++;
        return true;
    }

    /** Does nothing if {@code session} holds no permit. */
    void releasePermit(StrategySession session) {
        if (getPermits(session.getStrategyId())
                .removeIf(permit -> permit.holder().equals(session))) {
            totalCount--;
        }
    }

    int getCount(int strategyId) {
        return getPermits(strategyId).size();
    }

    String describeUsage(int strategyId) {
        return "too many observers: strategy " + strategyId + " has " + getCount(strategyId) + " of " + MAX_PER_STRATEGY
                + ", and its gateway thread " + totalCount + " of " + MAX_PER_STAGE;
    }

    private List<Permit> getPermits(int strategyId) {
        return permitsByStrategy.computeIfAbsent(strategyId, key -> new ArrayList<>());
    }
}
