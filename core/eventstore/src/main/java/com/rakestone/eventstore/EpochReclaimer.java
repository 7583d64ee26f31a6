package com.rakestone.eventstore;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;

/**
 * Epoch-based reclamation: runs an action only after every critical section that was open when the action was deferred
 * has ended. Any thread may enter a section and never waits; only the background agent defers and runs actions.
 */
final class EpochReclaimer {
    private static final long CLOSE_POLL_INTERVAL_NS = 100_000;

    private final AtomicIntegerArray sectionCounts = new AtomicIntegerArray(2);
    private final Queue<Runnable> currentActions = new ArrayDeque<>();
    private final Queue<Runnable> previousActions = new ArrayDeque<>();
    private volatile int currentEpoch;
    private volatile boolean isClosed;

    /** Opens a critical section and returns the argument for {@link #exitSection}. */
    int enterSection() {
        while (true) {
            int epoch = currentEpoch;
            sectionCounts.incrementAndGet(epoch);
            if (epoch == currentEpoch) {
                return epoch;
            }
            exitSection(epoch);
        }
    }

    void exitSection(int epoch) {
        sectionCounts.decrementAndGet(epoch);
    }

    /** Blocks until the open sections have ended. Every later section sees {@link #isClosed}. */
    void close() {
        isClosed = true;
        while (sectionCounts.get(0) + sectionCounts.get(1) > 0) {
            LockSupport.parkNanos(CLOSE_POLL_INTERVAL_NS);
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Schedules the disposal of a resource that new sections can no longer reach. */
    void deferAction(Runnable action) {
        currentActions.add(action);
    }

    /** Runs the actions that no section can observe, and returns their count. */
    int runDueActions() {
        int epoch = currentEpoch;
        if (previousActions.isEmpty()) {
            if (currentActions.isEmpty()) {
                return 0;
            }
            previousActions.addAll(currentActions);
            currentActions.clear();
            epoch ^= 1;
            currentEpoch = epoch;
        }
        int dueCount = sectionCounts.get(epoch ^ 1) == 0 ? previousActions.size() : 0;
        for (int i = 0; i < dueCount; i++) {
            previousActions.remove().run();
        }
        return dueCount;
    }
}
