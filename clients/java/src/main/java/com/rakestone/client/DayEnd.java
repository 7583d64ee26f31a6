package com.rakestone.client;

import java.util.concurrent.TimeUnit;

/** Delays the termination for the end of a trading day in one group while the others deliver their events of that day. */
final class DayEnd {
    /** The wait for a group that is unreachable or has not opened the next day. A replay in progress extends it. */
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private final GroupSession[] sessions;
    private boolean isWaiting;
    private long deadlineNs;

    DayEnd(GroupSession[] sessions) {
        this.sessions = sessions;
    }

    /** Returns whether the client must keep running although {@code endedSession} has terminated for {@code reason}. */
    boolean defersTermination(GroupSession endedSession, TerminationReason reason, long nowNs) {
        if (reason != TerminationReason.WRONG_TRADING_DAY) {
            return false;
        }
        boolean hasRemainingSession = false;
        for (GroupSession session : sessions) {
            if (session.isDeliveringDay(endedSession.getResumePoint().tradingDay())) {
                hasRemainingSession = true;
                if (!isWaiting || session.isCatchingUp()) {
                    isWaiting = true;
                    deadlineNs = nowNs + TIMEOUT_NS;
                }
            }
        }
        return hasRemainingSession && nowNs - deadlineNs < 0;
    }
}
