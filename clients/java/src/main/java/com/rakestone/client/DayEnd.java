package com.rakestone.client;

import java.util.concurrent.TimeUnit;

/** Delays the termination for the end of a trading day in one group while the others deliver their events of that day. */
final class DayEnd {
    /** The wait for a group that is unreachable or has not opened the next day. A replay in progress restarts it. */
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** A longer interval between two polls is a pause of this process. */
    private static final long MAX_POLL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final GroupSession[] sessions;

    /** Each session's last sequence at the start of the wait. */
    private final long[] startSequences;

    private boolean isWaiting;
    private boolean hasRenewedLogons;
    private long lastPollTimeNs;
    private long waitDurationNs;

    DayEnd(GroupSession[] sessions) {
        this.sessions = sessions;
        startSequences = new long[sessions.length];
    }

    /** Returns whether the client must keep running although {@code endedSession} has terminated for {@code reason}. */
    boolean defersTermination(GroupSession endedSession, TerminationReason reason, long nowNs) {
        if (reason != TerminationReason.WRONG_TRADING_DAY) {
            return false;
        }
        int tradingDay = endedSession.getResumePoint().tradingDay();
        waitDurationNs += isWaiting ? Math.min(nowNs - lastPollTimeNs, MAX_POLL_INTERVAL_NS) : 0;
        lastPollTimeNs = nowNs;
        boolean hasRemainingSession = false;
        for (int index = 0; index < sessions.length; index++) {
            GroupSession session = sessions[index];
            if (session.isDeliveringDay(tradingDay)) {
                hasRemainingSession = true;
                if (!isWaiting || session.isCatchingUp()) {
                    startSequences[index] = session.getLastSequence();
                    waitDurationNs = 0;
                }
            }
        }
        isWaiting |= hasRemainingSession;
        if (waitDurationNs >= TIMEOUT_NS && !hasRenewedLogons) {
            renewActiveLogons(tradingDay);
        }
        return hasRemainingSession && waitDurationNs < TIMEOUT_NS;
    }

    /** A group that sent events during the wait may have a backlog, which a new logon turns into a replay. */
    private void renewActiveLogons(int tradingDay) {
        hasRenewedLogons = true;
        for (int index = 0; index < sessions.length; index++) {
            if (sessions[index].isDeliveringDay(tradingDay)
                    && sessions[index].getLastSequence() > startSequences[index]) {
                sessions[index].renewLogon();
                waitDurationNs = 0;
            }
        }
    }
}
