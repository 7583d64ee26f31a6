package com.rakestone.gateway;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import org.agrona.BitUtil;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/**
 * Decides how many threads run the instances of one stage, so that no more of them spin than the load needs. The count is
 * a power of two, and instance {@code i} runs on thread {@code i % count}. See journal/session-threads.md.
 */
final class ThreadScaler {
    static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(50);
    static final int WINDOWS_PER_REDUCTION = 20;

    /** A thread that works for more than this part of a window activates all threads. */
    private static final double MAX_UTILIZATION = 0.8;

    /** The count is halved if that would have left every thread below this, on average. */
    private static final double MAX_MERGED_UTILIZATION = 0.6;

    /** Each instance writes its own pair of cache lines. */
    private static final int SLOT_STRIDE = 16;

    private final int instanceCount;
    private final int maxThreadCount;
    private final BooleanSupplier mayMerge;
    private final NanoClock clock;
    private final AtomicLongArray workingTimesNs;
    private final Period window;
    private final Period reductionPeriod;
    private volatile int threadCount;

    /** @param mayMerge while it is false, all threads are active, so a takeover starts with all of them */
    ThreadScaler(int instanceCount, BooleanSupplier mayMerge, NanoClock clock) {
        this.instanceCount = instanceCount;
        this.mayMerge = mayMerge;
        this.clock = clock;
        maxThreadCount = BitUtil.findNextPositivePowerOfTwo(instanceCount);
        threadCount = maxThreadCount;
        workingTimesNs = new AtomicLongArray((instanceCount + 1) * SLOT_STRIDE);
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
                    workingTimesNs.setRelease(slot, workingTimesNs.getPlain(slot) + clock.nanoTime() - startTimeNs);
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
        if (!mayMerge.getAsBoolean() || window.computeMaxUtilization(threadCount, nowNs) > MAX_UTILIZATION) {
            threadCount = maxThreadCount;
            reductionPeriod.restart(nowNs);
        } else if (threadCount > 1 && nowNs - reductionPeriod.startTimeNs >= WINDOWS_PER_REDUCTION * WINDOW_NS) {
            int halvedCount = threadCount / 2;
            if (reductionPeriod.computeMaxUtilization(halvedCount, nowNs) < MAX_MERGED_UTILIZATION) {
                threadCount = halvedCount;
            }
            reductionPeriod.restart(nowNs);
        }
        window.restart(nowNs);
    }

    private static int getSlot(int instanceIndex) {
        return (instanceIndex + 1) * SLOT_STRIDE;
    }

    private final class Period {
        private final long[] initialWorkingTimesNs = new long[instanceCount];
        private long startTimeNs;

        Period(long nowNs) {
            startTimeNs = nowNs;
        }

        void restart(long nowNs) {
            startTimeNs = nowNs;
            for (int index = 0; index < instanceCount; index++) {
                initialWorkingTimesNs[index] = workingTimesNs.get(getSlot(index));
            }
        }

        /** Returns the part of this period in which the busiest of {@code count} threads would have worked. */
        double computeMaxUtilization(int count, long nowNs) {
            long maxTimeNs = 0;
            for (int threadIndex = 0; threadIndex < count; threadIndex++) {
                long timeNs = 0;
                for (int index = threadIndex; index < instanceCount; index += count) {
                    timeNs += workingTimesNs.get(getSlot(index)) - initialWorkingTimesNs[index];
                }
                maxTimeNs = Math.max(maxTimeNs, timeNs);
            }
            return (double) maxTimeNs / (nowNs - startTimeNs);
        }
    }
}
