package com.rakestone.gateway.strategy;

import org.agrona.collections.Int2IntCounterMap;

/** Counts the observer logons of one stage. Their limits are below those of connections, which leaves room to trade. */
final class ObserverPermits {
    static final int MAX_PER_STRATEGY = 12;
    static final int MAX_PER_STAGE = 384;

    private final Int2IntCounterMap countsByStrategy = new Int2IntCounterMap(0);
    private int totalCount;

    boolean tryAcquirePermit(int strategyId) {
        if (totalCount == MAX_PER_STAGE || countsByStrategy.get(strategyId) == MAX_PER_STRATEGY) {
            return false;
        }
        countsByStrategy.incrementAndGet(strategyId);
        totalCount++;
        return true;
    }

    void releasePermit(int strategyId) {
        countsByStrategy.decrementAndGet(strategyId);
        totalCount--;
    }

    int getCount(int strategyId) {
        return countsByStrategy.get(strategyId);
    }

    String describeUsage(int strategyId) {
        return "too many observers: strategy " + strategyId + " has " + countsByStrategy.get(strategyId) + " of "
                + MAX_PER_STRATEGY + ", and its gateway thread " + totalCount + " of " + MAX_PER_STAGE;
    }
}
