package com.rakestone.bench.load;

import com.rakestone.transport.DeadlineQueue;
import com.rakestone.transport.Poller;
import com.rakestone.transport.ReadyQueue;
import com.rakestone.transport.TransportContext;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * The loop of one strategy thread. It visits a strategy only when a socket is readable, a request is due or its client has a
 * timer. It allocates nothing and touches no file.
 */
final class SendLoop {
    private static final long MAX_BLOCK_MS = 10;
    private static final int MAX_VISITS_PER_CYCLE = 8;

    /** A poller cannot block for less than a millisecond. A shorter wait parks, which delays events by up to this. */
    private static final long MAX_PARK_NS = TimeUnit.MICROSECONDS.toNanos(100);

    private final TransportContext context;
    private final Poller poller;
    private final boolean isSpinning;
    private final ReadyQueue<Member> readyMembers = new ReadyQueue<>();
    private final DeadlineQueue deadlines = new DeadlineQueue();

    SendLoop(TransportContext context, boolean isSpinning) {
        this.context = context;
        this.isSpinning = isSpinning;
        poller = context.poller();
    }

    /** {@code factory} must create the strategy on the context that it is given. The loop runs it until it is closed. */
    StrategyReplay addStrategy(Function<TransportContext, StrategyReplay> factory) {
        return new Member(factory).strategy;
    }

    void runUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            runCycle();
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // The yield lets a node's thread run if it was woken on this core.
    private void runCycle() {
        deadlines.fireTimers(System.nanoTime());
        int memberCount = readyMembers.beginPass();
        for (int count = 0; count < memberCount; count++) {
            readyMembers.takeItem().runStrategy();
        }
        if (memberCount > 0) {
            poller.poll();
        } else if (isSpinning) {
            Thread.yield();
            poller.poll();
        } else {
            waitFor(deadlines.getDelayNs(System.nanoTime()));
        }
    }

    private void waitFor(long waitNs) {
        long waitMs = TimeUnit.NANOSECONDS.toMillis(waitNs - MAX_PARK_NS);
        if (waitMs > 0) {
            poller.await(Math.min(waitMs, MAX_BLOCK_MS));
        } else {
            LockSupport.parkNanos(Math.min(waitNs, MAX_PARK_NS));
            poller.poll();
        }
    }

    private final class Member {
        private final ReadyQueue<Member>.Entry entry = readyMembers.createEntry(this);
        private final DeadlineQueue.Timer timer = deadlines.createTimer(entry::markReady);
        private final StrategyReplay strategy;

        Member(Function<TransportContext, StrategyReplay> factory) {
            strategy = factory.apply(context.withPoller(entry.createPoller(poller)));
            entry.markReady();
        }

        /**
         * With a hundred strategies a cycle takes a millisecond, in which the busiest one has more requests than one visit
         * sends. Without further visits it would never clear a backlog. See journal/load-generator.md.
         */
        void runStrategy() {
            if (strategy.isClosed()) {
                return;
            }
            long nowNs = System.nanoTime();
            int workCount = strategy.runCycle(nowNs);
            for (int visit = 1;
                    visit < MAX_VISITS_PER_CYCLE && workCount >= StrategyReplay.MAX_REQUESTS_PER_CYCLE;
                    visit++) {
                poller.poll();
                nowNs = System.nanoTime();
                workCount = strategy.runCycle(nowNs);
            }
            if (workCount > 0) {
                entry.markReady();
                return;
            }
            // A due request that was not sent is back-pressured, so the thread must not spin on it.
            long dueTimeNs = strategy.getDueTimeNs() > nowNs ? strategy.getDueTimeNs() : nowNs + MAX_PARK_NS;
            timer.scheduleNoLaterThan(Math.min(dueTimeNs, nowNs + strategy.getMaxPollDelayNs()));
        }
    }
}
