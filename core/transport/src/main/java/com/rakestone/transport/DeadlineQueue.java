package com.rakestone.transport;

import java.util.ArrayList;
import java.util.List;

/** One thread's timers, in a binary heap. Unlike with a {@link java.util.PriorityQueue}, advancing a deadline needs no search. */
public final class DeadlineQueue {
    private static final int NOT_SCHEDULED = -1;

    private final List<Timer> heap = new ArrayList<>();

    /** The timer is not scheduled yet. {@code action} must not schedule a timer. */
    public Timer createTimer(Runnable action) {
        return new Timer(action);
    }

    /** Runs the action of each timer whose deadline has come, once. */
    public void fireTimers(long nowNs) {
        while (!heap.isEmpty() && nowNs - heap.get(0).deadlineNs >= 0) {
            Timer first = heap.get(0);
            Timer last = heap.remove(heap.size() - 1);
            if (!heap.isEmpty()) {
                siftDown(last);
            }
            first.heapIndex = NOT_SCHEDULED;
            first.action.run();
        }
    }

    /** Returns the time until the first deadline, or {@link Long#MAX_VALUE} if no timer is scheduled. */
    public long getDelayNs(long nowNs) {
        return heap.isEmpty() ? Long.MAX_VALUE : heap.get(0).deadlineNs - nowNs;
    }

    private void siftUp(Timer timer) {
        int index = timer.heapIndex;
        while (index > 0 && timer.isBefore(heap.get((index - 1) / 2))) {
            storeTimer(index, heap.get((index - 1) / 2));
            index = (index - 1) / 2;
        }
        storeTimer(index, timer);
    }

    /** {@code timer} replaces the root. */
    private void siftDown(Timer timer) {
        int index = 0;
        for (int child = 1; child < heap.size(); child = 2 * index + 1) {
            if (child + 1 < heap.size() && heap.get(child + 1).isBefore(heap.get(child))) {
                child++;
            }
            if (!heap.get(child).isBefore(timer)) {
                break;
            }
            storeTimer(index, heap.get(child));
            index = child;
        }
        storeTimer(index, timer);
    }

    private void storeTimer(int index, Timer timer) {
        heap.set(index, timer);
        timer.heapIndex = index;
    }

    /** An action with at most one deadline. */
    public final class Timer {
        private final Runnable action;
        private long deadlineNs;
        private int heapIndex = NOT_SCHEDULED;

        private Timer(Runnable action) {
            this.action = action;
        }

        /** Keeps an earlier deadline, so a busy owner rarely changes the heap. */
        public void scheduleNoLaterThan(long timeNs) {
            if (heapIndex == NOT_SCHEDULED) {
                heapIndex = heap.size();
                heap.add(this);
            } else if (timeNs - deadlineNs >= 0) {
                return;
            }
            deadlineNs = timeNs;
            siftUp(this);
        }

        private boolean isBefore(Timer other) {
            return deadlineNs - other.deadlineNs < 0;
        }
    }
}
