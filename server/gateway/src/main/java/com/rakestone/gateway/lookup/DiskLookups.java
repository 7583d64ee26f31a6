package com.rakestone.gateway.lookup;

import com.rakestone.eventstore.EventStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;

/** The lookups that need a disk read, shared by a pool of workers. No thread of the order path takes its lock. */
public final class DiskLookups {
    /** Most reads hit the kernel's page cache, so workers share wakeups. See journal/retries.md. */
    static final int LOOKUPS_PER_WAKEUP = 8;

    private final Supplier<@Nullable EventStore> currentStore;
    private final FairLookupQueue queue = new FairLookupQueue();
    private final Deque<Worker> idleWorkers = new ArrayDeque<>();
    private final AtomicLong startedCount = new AtomicLong();
    private int pendingWakeupCount;

    public DiskLookups(Supplier<@Nullable EventStore> currentStore) {
        this.currentStore = currentStore;
    }

    /** Returns an agent that blocks on the disk. {@code wakeup} wakes its thread. */
    public Agent createWorker(Runnable wakeup) {
        return new Worker(wakeup);
    }

    /** Returns how many lookups the workers have started. It takes no lock. */
    public long getStartedCount() {
        return startedCount.get();
    }

    void submitLookup(Lookup lookup) {
        Runnable wakeup;
        synchronized (this) {
            queue.add(lookup);
            wakeup = claimWakeup();
        }
        wakeup.run();
    }

    /** The lookup may block {@code worker}, so it first wakes another one for the remaining lookups. */
    private @Nullable Lookup startLookup(Worker worker) {
        Lookup lookup;
        Runnable wakeup;
        synchronized (this) {
            idleWorkers.remove(worker);
            if (worker.hasPendingWakeup) {
                worker.hasPendingWakeup = false;
                pendingWakeupCount--;
            }
            lookup = queue.poll();
            if (lookup == null) {
                idleWorkers.addFirst(worker);
                return null;
            }
            startedCount.incrementAndGet();
            wakeup = claimWakeup();
        }
        wakeup.run();
        return lookup;
    }

    /** Returns the wakeup of an idle worker, or a no-op if the pending wakeups cover the queue. */
    private Runnable claimWakeup() {
        Worker worker = queue.size() > pendingWakeupCount * LOOKUPS_PER_WAKEUP ? idleWorkers.pollFirst() : null;
        if (worker == null) {
            return () -> {};
        }
        worker.hasPendingWakeup = true;
        pendingWakeupCount++;
        return worker.wakeup;
    }

    private final class Worker implements Agent {
        private final LookupExecutor executor = new LookupExecutor(currentStore, true);
        private final Runnable wakeup;
        private boolean hasPendingWakeup;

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
