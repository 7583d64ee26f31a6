package com.rakestone.checker;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Waits for tasks and rethrows their failures unwrapped, so that callers can handle an input error by its type. */
public final class Tasks {
    private Tasks() {}

    public static void runAll(List<Runnable> tasks, Executor executor) {
        awaitResult(CompletableFuture.allOf(tasks.stream()
                .map(task -> CompletableFuture.runAsync(task, executor))
                .toArray(CompletableFuture<?>[]::new)));
    }

    static <T> T awaitResult(CompletableFuture<T> task) {
        try {
            return task.join();
        } catch (CompletionException wrapper) {
            if (wrapper.getCause() instanceof Error error) {
                throw error;
            }
            throw wrapper.getCause() instanceof RuntimeException cause ? cause : wrapper;
        }
    }
}
