package com.rakestone.gateway;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import org.agrona.BitUtil;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/**
 * Decides how many threads run the instances of one stage, so that no more of them spin than the load needs. The count is
 * a power of two, and instance {@code i} runs on thread {@code i % count}.
 *
 * <p>A stage makes one system call for whatever a socket has, so it is nearly always working, at any high rate. What
 * rises with the load is the <i>pass time</i>: the sum of the mean duty cycles of a thread's instances, which is how long
 * a request can wait for that thread. See journal/session-threads.md.
 */
final class ThreadScaler {
    static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(50);
    static final int WINDOWS_PER_REDUCTION = 20;

    /** A thread that exceeds both in a window activates all threads. */
    private static final double MAX_UTILIZATION = 0.8;

    private static final long MAX_PASS_TIME_NS = TimeUnit.MICROSECONDS.toNanos(500);

    /** The count is halved if that would have left every thread below either, on average. */
    private static final double MAX_MERGED_UTILIZATION = 0.6;

    private static final long MAX_MERGED_PASS_TIME_NS = TimeUnit.MICROSECONDS.toNanos(100);

    /** Merged instances have longer duty cycles than predicted, so a reduction can fail. Each failure doubles the wait. */
    private static final int MAX_REDUCTION_BACKOFF = 32;

    /** Each instance writes its own pair of cache lines. */
    private static final int SLOT_STRIDE = 16;

    private final int instanceCount;
    private final int maxThreadCount;
    private final BooleanSupplier mayMerge;
    private final NanoClock clock;

    /** For each instance, the sum of its duty cycles that did work, and then their number. */
    private final AtomicLongArray totals;

    private final Period window;
    private final Period reductionPeriod;
    private volatile int threadCount;
    private int reductionBackoff = 1;
    private boolean isReductionUnproven;

    /** @param mayMerge while it is false, all threads are active, so a takeover starts with all of them */
    ThreadScaler(int instanceCount, BooleanSupplier mayMerge, NanoClock clock) {
        this.instanceCount = instanceCount;
        this.mayMerge = mayMerge;
        this.clock = clock;
        maxThreadCount = BitUtil.findNextPositivePowerOfTwo(instanceCount);
        threadCount = maxThreadCount;
        totals = new AtomicLongArray((instanceCount + 1) * SLOT_STRIDE);
        window = new Period(clock.nanoTime());
        reductionPeriod = new Period(clock.nanoTime());
    }

    /** Returns the instance into whose thread that of {@code instanceIndex}, which must be positive, merges. */
    static int getParentIndex(int instanceIndex) {
        return instanceIndex - Integer.highestOneBit(instanceIndex);
    }

    /** Any thread may call it. */
    boolean isMerged(int instanceIndex) {
        return instanceIndex >= threadCount;
    }

    /** Returns an agent that runs and times {@code agent}. That of the first instance also updates the count. */
    Agent createTimedAgent(int instanceIndex, Agent agent) {
        int slot = getSlot(instanceIndex);
        return new Agent() {
            @Override
            public int doWork() throws Exception {
                long startTimeNs = clock.nanoTime();
                if (instanceIndex == 0 && startTimeNs - window.startTimeNs >= WINDOW_NS) {
                    updateThreadCount(startTimeNs);
                }
                int workCount = agent.doWork();
                if (workCount > 0) {
                    totals.setRelease(slot, totals.getPlain(slot) + clock.nanoTime() - startTimeNs);
                    totals.setRelease(slot + 1, totals.getPlain(slot + 1) + 1);
                }
                return workCount;
            }

            @Override
            public String roleName() {
                return agent.roleName();
            }
        };
    }

    private void updateThreadCount(long nowNs) {
        if (!mayMerge.getAsBoolean()) {
            threadCount = maxThreadCount;
            reductionBackoff = 1;
            restartReductionPeriod(nowNs);
        } else if (window.hasThreadAbove(threadCount, MAX_UTILIZATION, MAX_PASS_TIME_NS, nowNs)) {
            threadCount = maxThreadCount;
            reductionBackoff =
                    isReductionUnproven ? Math.min(MAX_REDUCTION_BACKOFF, 2 * reductionBackoff) : reductionBackoff;
            restartReductionPeriod(nowNs);
        } else if (nowNs - reductionPeriod.startTimeNs >= WINDOW_NS * WINDOWS_PER_REDUCTION * reductionBackoff) {
            boolean isReduced = threadCount > 1
                    && !reductionPeriod.hasThreadAbove(
                            threadCount / 2, MAX_MERGED_UTILIZATION, MAX_MERGED_PASS_TIME_NS, nowNs);
            threadCount /= isReduced ? 2 : 1;
            restartReductionPeriod(nowNs);
            isReductionUnproven = isReduced;
        }
        window.restart(nowNs);
    }

    private void restartReductionPeriod(long nowNs) {
        reductionPeriod.restart(nowNs);
        isReductionUnproven = false;
    }

    private static int getSlot(int instanceIndex) {
        return (instanceIndex + 1) * SLOT_STRIDE;
    }

    private final class Period {
        private final long[] initialWorkingTimesNs = new long[instanceCount];
        private final long[] initialCycleCounts = new long[instanceCount];
        private long startTimeNs;

        Period(long nowNs) {
            startTimeNs = nowNs;
        }

        void restart(long nowNs) {
            startTimeNs = nowNs;
            for (int index = 0; index < instanceCount; index++) {
                initialWorkingTimesNs[index] = totals.get(getSlot(index));
                initialCycleCounts[index] = totals.get(getSlot(index) + 1);
            }
        }

        /** Returns whether one of {@code count} threads would have exceeded both limits in this period. */
        boolean hasThreadAbove(int count, double maxUtilization, long maxPassTimeNs, long nowNs) {
            for (int threadIndex = 0; threadIndex < count; threadIndex++) {
                long workingTimeNs = 0;
                long passTimeNs = 0;
                for (int index = threadIndex; index < instanceCount; index += count) {
                    long timeNs = totals.get(getSlot(index)) - initialWorkingTimesNs[index];
                    workingTimeNs += timeNs;
                    passTimeNs += timeNs / Math.max(1, totals.get(getSlot(index) + 1) - initialCycleCounts[index]);
                }
                if (workingTimeNs > maxUtilization * (nowNs - startTimeNs) && passTimeNs > maxPassTimeNs) {
                    return true;
                }
            }
            return false;
        }
    }
}
