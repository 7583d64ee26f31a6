package com.rakestone.transport;

import com.rakestone.protocol.timing.ProbedThread;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.agrona.ErrorHandler;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.CompositeAgent;
import org.jspecify.annotations.Nullable;

/**
 * Runs agents on one thread. After work it spins for a limited time, then blocks in its poller until a socket is
 * readable, {@link #wake} is called or the timeout passes. The first exception ends the thread: an agent whose state may
 * be half-updated never runs again.
 */
public final class AgentThread implements AutoCloseable {
    public static final long IDLE_BLOCK_TIMEOUT_MS = 25;

    private static final long IDLE_THRESHOLD_NS = TimeUnit.SECONDS.toNanos(1);

    private final String name;
    private final Poller poller;
    private final long spinDurationNs;
    private final long blockTimeoutMs;
    private final AtomicBoolean mayBlock = new AtomicBoolean();
    private volatile boolean isRunning = true;
    private BooleanSupplier isIdleBackoffAllowed = () -> false;
    private @Nullable Thread thread;

    /**
     * @param poller polled before each duty cycle, and closed with this thread
     * @param spinDurationNs how long to spin after the last work; 0 where cores are scarce
     * @param blockTimeoutMs the resolution of the agents' timers while the thread is idle
     */
    public AgentThread(String name, Poller poller, long spinDurationNs, long blockTimeoutMs) {
        this.name = name;
        this.poller = poller;
        this.spinDurationNs = spinDurationNs;
        this.blockTimeoutMs = blockTimeoutMs;
    }

    /**
     * Lengthens the block timeout to {@value #IDLE_BLOCK_TIMEOUT_MS} ms after one second without work, while
     * {@code isAllowed} is true. Call it before {@link #start}.
     */
    public void enableIdleBackoff(BooleanSupplier isAllowed) {
        isIdleBackoffAllowed = isAllowed;
    }

    /** Starts the thread. {@code errorHandler} receives the exception that ends it. */
    public void start(List<? extends Agent> agents, ErrorHandler errorHandler) {
        Agent agent = agents.size() == 1 ? agents.get(0) : new CompositeAgent(agents);
        thread = new ProbedThread(() -> runAgent(agent, errorHandler), name);
        thread.start();
    }

    /** Makes the thread run another duty cycle. Any thread may call this after it has published work. */
    public void wake() {
        // The publication must be visible before mayBlock is read, or both threads could miss each other's write.
        VarHandle.fullFence();
        if (mayBlock.get() && mayBlock.compareAndSet(true, false) && Thread.currentThread() != thread) {
            poller.wake();
        }
    }

    /** Stops the thread and waits until its agents are closed. */
    @Override
    public void close() {
        isRunning = false;
        if (thread != null && thread != Thread.currentThread()) {
            poller.wake();
            try {
                thread.join();
            } catch (InterruptedException interruption) {
                Thread.currentThread().interrupt();
                return;
            }
        }
        poller.close();
    }

    private void runAgent(Agent agent, ErrorHandler errorHandler) {
        try {
            agent.onStart();
            runDutyCycles(agent);
            agent.onClose();
        } catch (Throwable error) {
            errorHandler.onError(error);
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
    private void runDutyCycles(Agent agent) throws Exception {
        long lastWorkTimeNs = System.nanoTime();
        while (isRunning) {
            long cycleStartNs = System.nanoTime();
            poller.poll();
            if (agent.doWork() > 0) {
                lastWorkTimeNs = recordWorkSince(cycleStartNs);
            } else if (cycleStartNs - lastWorkTimeNs < spinDurationNs) {
                // The kernel often wakes a thread on its waker's core, where it would wait out a spinner's time slice.
                Thread.yield();
            } else {
                lastWorkTimeNs = blockUntilWork(agent, lastWorkTimeNs);
            }
        }
    }

    /** Returns the current time. */
    private static long recordWorkSince(long cycleStartNs) {
        long nowNs = System.nanoTime();
        ((ProbedThread) Thread.currentThread()).addWorkingTime(nowNs - cycleStartNs);
        return nowNs;
    }

    /** Each duty cycle runs after mayBlock is set, so work published at any time either is seen or causes a wakeup. */
    private long blockUntilWork(Agent agent, long lastWorkTimeNs) throws Exception {
        long cycleStartNs = System.nanoTime();
        mayBlock.set(true);
        while (isRunning && agent.doWork() == 0) {
            if (mayBlock.get()) {
                boolean isIdle =
                        System.nanoTime() - lastWorkTimeNs > IDLE_THRESHOLD_NS && isIdleBackoffAllowed.getAsBoolean();
                poller.await(isIdle ? Math.max(blockTimeoutMs, IDLE_BLOCK_TIMEOUT_MS) : blockTimeoutMs);
            } else {
                poller.poll();
            }
            cycleStartNs = System.nanoTime();
            mayBlock.set(true);
        }
        mayBlock.set(false);
        return recordWorkSince(cycleStartNs);
    }
}
