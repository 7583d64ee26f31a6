package com.rakestone.gateway.lookup;

import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Serves strategies round-robin, and each strategy's lookups in FIFO order. Not thread-safe. */
final class FairLookupQueue {
    private final Int2ObjectHashMap<Queue<Lookup>> queuesByStrategy = new Int2ObjectHashMap<>();
    private final Queue<Queue<Lookup>> nonEmptyQueues = new ArrayDeque<>();
    private int size;

    /** Also drops the strategy's canceled lookups, so that repeated logons cannot grow the queue of a stalled disk. */
    void add(Lookup lookup) {
        Queue<Lookup> queue = queuesByStrategy.computeIfAbsent(lookup.strategyId, strategyId -> new ArrayDeque<>());
        if (queue.isEmpty()) {
            nonEmptyQueues.add(queue);
        }
        while (!queue.isEmpty() && queue.element().isCanceled()) {
            queue.remove();
            size--;
        }
        queue.add(lookup);
        size++;
    }

    @Nullable
    Lookup poll() {
        Queue<Lookup> queue = nonEmptyQueues.poll();
        if (queue == null) {
            return null;
        }
        if (queue.size() > 1) {
            nonEmptyQueues.add(queue);
        }
        size--;
        return queue.remove();
    }

    int size() {
        return size;
    }

    boolean isEmpty() {
        return nonEmptyQueues.isEmpty();
    }
}
