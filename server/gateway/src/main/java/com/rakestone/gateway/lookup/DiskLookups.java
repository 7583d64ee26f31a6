package com.rakestone.gateway.lookup;

import com.rakestone.eventstore.EventStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;

/** The lookups that need a disk read, shared by a pool of workers. No thread of the order path takes its lock. */
public final class DiskLookups {
    private final Supplier<@Nullable EventStore> currentStore;
    private final FairLookupQueue queue = new FairLookupQueue();
    private final Deque<Worker> idleWorkers = new ArrayDeque<>();

    public DiskLookups(Supplier<@Nullable EventStore> currentStore) {
        this.currentStore = currentStore;
    }

    /** Returns an agent that blocks on the disk. {@code wakeup} wakes its thread. */
    public Agent createWorker(Runnable wakeup) {
        return new Worker(wakeup);
    }

    void submitLookup(Lookup lookup) {
        Worker worker;
        synchronized (this) {
            queue.add(lookup);
            worker = idleWorkers.pollFirst();
        }
        if (worker != null) {
            worker.wakeup.run();
        }
    }

    private synchronized @Nullable Lookup startLookup(Worker worker) {
        idleWorkers.remove(worker);
        Lookup lookup = queue.poll();
        if (lookup == null) {
            idleWorkers.addFirst(worker);
        }
        return lookup;
    }

    private final class Worker implements Agent {
        private final LookupExecutor executor = new LookupExecutor(currentStore, true);
        private final Runnable wakeup;

        Worker(Runnable wakeup) {
            this.wakeup = wakeup;
        }

        @Override
        public int doWork() {
            Lookup lookup = startLookup(this);
            if (lookup == null) {
                executor.refreshStore();
                return 0;
            }
            executor.tryExecute(lookup);
            lookup.stageWakeup.run();
            return 1;
        }

        @Override
        public String roleName() {
            return "disk-lookup";
        }
    }
}
