package com.rakestone.gateway.pipeline;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Runs tasks from other threads on one stage's thread. Each connection has at most a few tasks outstanding, which
 * bounds the queue.
 */
public final class TaskQueue implements Executor {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Runnable wakeup;

    public TaskQueue(Runnable wakeup) {
        this.wakeup = wakeup;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        wakeup.run();
    }

    /** Runs a call that changes the stage's state. Unlike with {@code supplyAsync}, its exception also stops the stage. */
    public <T> CompletableFuture<T> submitCall(Supplier<T> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        execute(() -> {
            try {
                result.complete(call.get());
            } catch (RuntimeException failure) {
                result.completeExceptionally(failure);
                throw failure;
            }
        });
        return result;
    }

    /** Runs at most one task and returns the number run. */
    public int runNextTask() {
        Runnable task = tasks.poll();
        if (task == null) {
            return 0;
        }
        task.run();
        if (!tasks.isEmpty()) {
            // Wakeups coalesce, and a stage that does not count a task as work would block before the next one.
            wakeup.run();
        }
        return 1;
    }
}
