package com.rakestone.gateway;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import org.agrona.BitUtil;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/**
 * Decides how many threads run the instances of one stage, or the engine and event stages, so that no more of them spin
 * than the load needs. The count is a power of two, and instance {@code i} runs on thread {@code i % count}.
 *
 * <p>A stage with sockets makes one system call for whatever each has, so it is nearly always working, at any high rate. What
 * rises with the load is the <i>pass time</i>: the sum of the mean duty cycles of a thread's instances, which is how long
 * a request can wait for that thread. See journal/session-threads.md.
 */
final class ThreadScaler {
    static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(50);
    static final int WINDOWS_PER_REDUCTION = 20;

    /** A thread is above a limit if it exceeds both of its values. */
    record Limit(double utilization, long passTimeUs) {}

    /**
     * @param activation a thread above it in one window activates all threads
     * @param reduction the count is halved if that would have left no thread above it, on average
     */
    record Limits(Limit activation, Limit reduction) {
        static final Limits STRATEGIES = new Limits(new Limit(0.8, 500), new Limit(0.6, 100));

        /** One thread's pass over 17 busy sessions takes 300 µs, and over 500 in some windows. */
        static final Limits VENUES = new Limits(new Limit(0.8, 1000), new Limit(0.6, 200));

        /** The engine and event stages have no sockets, so their working time follows the load. */
        static final Limits ENGINE_AND_EVENTS = new Limits(new Limit(0.85, 0), new Limit(0.65, 0));
    }

    /** Merged instances have longer duty cycles than predicted, so a reduction can fail. Each failure doubles the wait. */
    private static final int MAX_REDUCTION_BACKOFF = 32;

    /** Each instance writes its own pair of cache lines. */
    private static final int SLOT_STRIDE = 16;

    private final int instanceCount;
    private final Limits limits;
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
    ThreadScaler(int instanceCount, Limits limits, BooleanSupplier mayMerge, NanoClock clock) {
        this.instanceCount = instanceCount;
        this.limits = limits;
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
        } else if (window.hasThreadAbove(threadCount, limits.activation(), nowNs)) {
            threadCount = maxThreadCount;
            reductionBackoff =
                    isReductionUnproven ? Math.min(MAX_REDUCTION_BACKOFF, 2 * reductionBackoff) : reductionBackoff;
            restartReductionPeriod(nowNs);
        } else if (nowNs - reductionPeriod.startTimeNs >= WINDOW_NS * WINDOWS_PER_REDUCTION * reductionBackoff) {
            boolean isReduced =
                    threadCount > 1 && !reductionPeriod.hasThreadAbove(threadCount / 2, limits.reduction(), nowNs);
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

        /** Returns whether one of {@code count} threads would have been above {@code limit} in this period. */
        boolean hasThreadAbove(int count, Limit limit, long nowNs) {
            for (int threadIndex = 0; threadIndex < count; threadIndex++) {
                long workingTimeNs = 0;
                long passTimeNs = 0;
                for (int index = threadIndex; index < instanceCount; index += count) {
                    long timeNs = totals.get(getSlot(index)) - initialWorkingTimesNs[index];
                    workingTimeNs += timeNs;
                    passTimeNs += timeNs / Math.max(1, totals.get(getSlot(index) + 1) - initialCycleCounts[index]);
                }
                if (workingTimeNs > limit.utilization() * (nowNs - startTimeNs)
                        && passTimeNs > TimeUnit.MICROSECONDS.toNanos(limit.passTimeUs())) {
                    return true;
                }
            }
            return false;
        }
    }
}
