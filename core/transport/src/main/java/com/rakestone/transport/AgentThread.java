package com.rakestone.transport;

import com.rakestone.protocol.timing.ProbedThread;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.agrona.ErrorHandler;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.CompositeAgent;
import org.jspecify.annotations.Nullable;

/**
 * Runs agents on one thread. After work it spins for a limited time, then blocks in its poller until a socket is
 * readable, {@link #wake} is called or the timeout passes. The first exception ends the thread: an agent whose state may
 * be half-updated never runs again.
 *
 * <p>A thread can merge into a parent: it then sleeps, and the parent runs its agents after its own.
 */
public final class AgentThread implements AutoCloseable {
    public static final long IDLE_BLOCK_TIMEOUT_MS = 25;

    private static final long IDLE_THRESHOLD_NS = TimeUnit.SECONDS.toNanos(1);

    private final Poller poller;
    private final long spinDurationNs;
    private final long blockTimeoutMs;
    private final AtomicBoolean mayBlock = new AtomicBoolean();
    private final List<AgentThread> children = new ArrayList<>();

    /** Held while another thread runs this one's agents. */
    private final Object mergeLock = new Object();

    private final ProbedThread thread;
    private volatile boolean isRunning = true;
    private volatile boolean isMerged;
    private boolean hasFailedWhileMerged;
    private BooleanSupplier shouldMerge = () -> false;
    private Runnable parentWakeup = () -> {};
    private BooleanSupplier isIdleBackoffAllowed = () -> false;
    private @Nullable Agent agent;
    private ErrorHandler errorHandler = error -> {};

    /**
     * @param poller polled before each duty cycle, and closed with this thread
     * @param spinDurationNs how long to spin after the last work; 0 where cores are scarce
     * @param blockTimeoutMs the resolution of the agents' timers while the thread is idle
     */
    public AgentThread(String name, Poller poller, long spinDurationNs, long blockTimeoutMs) {
        this.poller = poller;
        this.spinDurationNs = spinDurationNs;
        this.blockTimeoutMs = blockTimeoutMs;
        thread = new ProbedThread(this::runAgent, name);
    }

    /**
     * Lengthens the block timeout to {@value #IDLE_BLOCK_TIMEOUT_MS} ms after one second without work, while
     * {@code isAllowed} is true. Call it before {@link #start}.
     */
    public void enableIdleBackoff(BooleanSupplier isAllowed) {
        isIdleBackoffAllowed = isAllowed;
    }

    /**
     * Merges this thread into {@code parent} while {@code shouldMerge} is true, and for up to one block timeout longer.
     * Children run in the order of these calls, which must precede the start of either thread.
     */
    public void enableMerging(AgentThread parent, BooleanSupplier shouldMerge) {
        this.shouldMerge = shouldMerge;
        parentWakeup = parent::wake;
        parent.children.add(this);
    }

    /** Starts the thread. {@code errorHandler} receives the exception that ends it. */
    public void start(List<? extends Agent> agents, ErrorHandler errorHandler) {
        agent = agents.size() == 1 ? agents.get(0) : new CompositeAgent(agents);
        this.errorHandler = errorHandler;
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
        if (thread.isAlive() && thread != Thread.currentThread()) {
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

    private Agent getAgent() {
        return Objects.requireNonNull(agent);
    }

    private void runAgent() {
        try {
            getAgent().onStart();
            runDutyCycles();
            if (!hasFailedWhileMerged) {
                getAgent().onClose();
            }
        } catch (Throwable error) {
            errorHandler.onError(error);
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
    private void runDutyCycles() throws Exception {
        long lastWorkTimeNs = System.nanoTime();
        while (isRunning) {
            long cycleStartNs = System.nanoTime();
            poller.poll();
            if (shouldMerge.getAsBoolean()) {
                sleepWhileMerged();
                lastWorkTimeNs = System.nanoTime();
            } else if (doWork() > 0) {
                lastWorkTimeNs = recordWorkSince(cycleStartNs);
            } else if (cycleStartNs - lastWorkTimeNs < spinDurationNs || hasMergedChild()) {
                // The kernel often wakes a thread on its waker's core, where it would wait out a spinner's time slice.
                Thread.yield();
            } else {
                lastWorkTimeNs = blockUntilWork(lastWorkTimeNs);
            }
        }
    }

    private int doWork() throws Exception {
        int workCount = getAgent().doWork();
        for (int index = 0; index < children.size(); index++) {
            AgentThread child = children.get(index);
            if (child.isMerged) {
                workCount += child.runMergedCycle();
                ((ProbedThread) Thread.currentThread()).useProbesOf(thread);
            }
        }
        return workCount;
    }

    private boolean hasMergedChild() {
        for (int index = 0; index < children.size(); index++) {
            if (children.get(index).isMerged) {
                return true;
            }
        }
        return false;
    }

    /** Runs on an ancestor's thread, which an exception ends together with this one. */
    private int runMergedCycle() throws Exception {
        synchronized (mergeLock) {
            if (!isMerged) {
                return 0;
            }
            try {
                ((ProbedThread) Thread.currentThread()).useProbesOf(thread);
                poller.poll();
                return doWork();
            } catch (Throwable error) {
                hasFailedWhileMerged = true;
                isRunning = false;
                throw error;
            }
        }
    }

    /** It polls, because a timer wakes a thread on its own CPU. Woken by the parent, it often preempts the parent. */
    private void sleepWhileMerged() {
        isMerged = true;
        parentWakeup.run();
        while (isRunning && shouldMerge.getAsBoolean()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(blockTimeoutMs));
        }
        // The lock is unfair, so the parent must stop taking it first.
        isMerged = false;
        synchronized (mergeLock) {
            poller.poll();
        }
    }

    /** Returns the current time. */
    private static long recordWorkSince(long cycleStartNs) {
        long nowNs = System.nanoTime();
        ((ProbedThread) Thread.currentThread()).addWorkingTime(nowNs - cycleStartNs);
        return nowNs;
    }

    /** Each duty cycle runs after mayBlock is set, so work published at any time either is seen or causes a wakeup. */
    private long blockUntilWork(long lastWorkTimeNs) throws Exception {
        long cycleStartNs = System.nanoTime();
        mayBlock.set(true);
        while (isRunning && doWork() == 0 && !hasMergedChild()) {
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
