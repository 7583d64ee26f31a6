package com.rakestone.gateway.strategy;

import java.util.List;

/**
 * Gives each session of a stage one tick in each round of {@link StrategyAgent#TICK_INTERVAL_NS}. A tick can cause a
 * heartbeat, so the sessions are spread over the round in groups. See journal/idle-connections.md.
 */
final class SessionTicker {
    /** An event waits behind at most this many heartbeats. */
    static final int GROUP_SIZE = 16;

    private final List<StrategySession> sessions;
    private long roundStartTimeNs;
    private int nextIndex;
    private long lookupWaitNs;

    SessionTicker(List<StrategySession> sessions, long nowNs) {
        this.sessions = sessions;
        roundStartTimeNs = nowNs;
    }

    /** Ticks the sessions that are due, and returns whether that has ended a round. A pause of any length ends only one. */
    boolean pollRound(long nowNs) {
        long elapsedNs = Math.min(nowNs - roundStartTimeNs, StrategyAgent.TICK_INTERVAL_NS);
        boolean isRoundEnd = elapsedNs == StrategyAgent.TICK_INTERVAL_NS;
        long dueCount = sessions.size() * elapsedNs / StrategyAgent.TICK_INTERVAL_NS;
        for (long endIndex = isRoundEnd ? dueCount : dueCount - dueCount % GROUP_SIZE;
                nextIndex < endIndex;
                nextIndex++) {
            sessions.get(nextIndex).onTick();
            lookupWaitNs = Math.max(lookupWaitNs, sessions.get(nextIndex).getLookupWaitNs());
        }
        if (isRoundEnd) {
            roundStartTimeNs = nowNs;
            nextIndex = 0;
        }
        return isRoundEnd;
    }

    /** Returns the longest wait for a lookup that a tick has seen since the previous call. */
    long pollLookupWaitNs() {
        long waitNs = lookupWaitNs;
        lookupWaitNs = 0;
        return waitNs;
    }

    /** Follows the removal of the session at {@code index}. */
    void onSessionRemoved(int index) {
        nextIndex -= index < nextIndex ? 1 : 0;
    }
}
