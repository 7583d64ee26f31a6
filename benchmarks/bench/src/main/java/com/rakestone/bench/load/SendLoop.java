package com.rakestone.bench.load;

import com.rakestone.transport.Poller;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The loop of one strategy thread. It allocates nothing and touches no file. */
final class SendLoop {
    private static final long MAX_BLOCK_MS = 10;
    private static final int MAX_VISITS_PER_CYCLE = 8;

    /** A poller cannot block for less than a millisecond. A shorter wait parks, which delays events by up to this. */
    private static final long MAX_PARK_NS = TimeUnit.MICROSECONDS.toNanos(100);

    private final Poller poller;
    private final boolean isSpinning;

    SendLoop(Poller poller, boolean isSpinning) {
        this.poller = poller;
        this.isSpinning = isSpinning;
    }

    void runUntil(List<StrategyReplay> strategies, BooleanSupplier condition) {
        StrategyReplay[] strategyArray = strategies.toArray(StrategyReplay[]::new);
        while (!condition.getAsBoolean()) {
            runCycle(strategyArray);
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // The yield lets a node's thread run if it was woken on this core.
    private void runCycle(StrategyReplay[] strategies) {
        int workCount = 0;
        long dueTimeNs = Long.MAX_VALUE;
        for (StrategyReplay strategy : strategies) {
            workCount += runStrategy(strategy);
            dueTimeNs = Math.min(dueTimeNs, strategy.getDueTimeNs());
        }
        if (workCount > 0) {
            poller.poll();
        } else if (isSpinning) {
            Thread.yield();
            poller.poll();
        } else {
            waitUntil(dueTimeNs);
        }
    }

    /**
     * With a hundred strategies a cycle takes a millisecond, in which the busiest one has more requests than one visit sends.
     * Without further visits it would never clear a backlog. See journal/load-generator.md.
     */
    private int runStrategy(StrategyReplay strategy) {
        int workCount = strategy.runCycle(System.nanoTime());
        int totalCount = workCount;
        for (int visit = 1;
                visit < MAX_VISITS_PER_CYCLE && workCount >= StrategyReplay.MAX_REQUESTS_PER_CYCLE;
                visit++) {
            poller.poll();
            workCount = strategy.runCycle(System.nanoTime());
            totalCount += workCount;
        }
        return totalCount;
    }

    private void waitUntil(long dueTimeNs) {
        long waitNs = dueTimeNs - System.nanoTime();
        long waitMs = TimeUnit.NANOSECONDS.toMillis(waitNs - MAX_PARK_NS);
        if (waitMs > 0) {
            poller.await(Math.min(waitMs, MAX_BLOCK_MS));
        } else {
            // An overdue request that was not sent is back-pressured, so the thread must not spin on it.
            LockSupport.parkNanos(waitNs < -MAX_PARK_NS ? MAX_PARK_NS : Math.min(waitNs, MAX_PARK_NS));
            poller.poll();
        }
    }
}
