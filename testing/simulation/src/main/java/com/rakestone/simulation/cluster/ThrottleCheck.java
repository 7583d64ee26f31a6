package com.rakestone.simulation.cluster;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import quickfix.SessionID;

/** Requires that a FIX venue reads at most its throttle from each session in any second, whatever the messages' types. */
final class ThrottleCheck {
    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(1);

    private final int maxMessageCount;
    private final Map<SessionID, Queue<Long>> arrivalTimesBySession = new HashMap<>();

    /** A {@code maxMessageCount} of 0 sets no limit. */
    ThrottleCheck(int maxMessageCount) {
        this.maxMessageCount = maxMessageCount;
    }

    void recordMessage(SessionID sessionId, long timeNs) {
        if (maxMessageCount == 0) {
            return;
        }
        Queue<Long> timesNs = arrivalTimesBySession.computeIfAbsent(sessionId, id -> new ArrayDeque<>());
        timesNs.add(timeNs);
        long elapsedNs = timesNs.size() > maxMessageCount ? timeNs - timesNs.remove() : WINDOW_NS;
        if (elapsedNs < WINDOW_NS) {
            throw new AssertionError("THROTTLE: %s received %d messages in %d ms"
                    .formatted(sessionId, maxMessageCount + 1, TimeUnit.NANOSECONDS.toMillis(elapsedNs)));
        }
    }
}
