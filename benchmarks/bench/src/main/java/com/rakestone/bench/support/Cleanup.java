package com.rakestone.bench.support;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.CloseHelper;

/** Closes resources in reverse order, once: at {@link #close} or, after Ctrl-C or SIGTERM, in a shutdown hook. */
public final class Cleanup implements AutoCloseable {
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final Thread shutdownHook = new Thread(this::closeResources, "cleanup");
    private boolean isClosed;

    public Cleanup() {
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Creates and registers a resource. A shutdown waits for {@code factory}, so it never misses the resource. */
    public synchronized <T> T acquire(Supplier<T> factory, Consumer<T> closer) {
        requireOpen();
        T resource = factory.get();
        resources.push(() -> closer.accept(resource));
        return resource;
    }

    public <T extends AutoCloseable> T acquire(Supplier<T> factory) {
        return acquire(factory, CloseHelper::close);
    }

    /** Runs {@code action}, which adds to a registered resource, without a shutdown overlapping it. */
    public synchronized void runUnlessClosed(Runnable action) {
        requireOpen();
        action.run();
    }

    @Override
    public void close() {
        try {
            closeResources();
        } finally {
            removeShutdownHook();
        }
    }

    private void removeShutdownHook() {
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException shutdownInProgress) {
            // The run failed only because the hooks ended its processes. Wait for the halt instead of reporting that.
            DaemonThreads.join(Thread.currentThread());
        }
    }

    private synchronized void closeResources() {
        if (!isClosed) {
            isClosed = true;
            CloseHelper.closeAll(resources);
        }
    }

    private void requireOpen() {
        if (isClosed) {
            throw new CancellationException("the run was stopped");
        }
    }
}
