package com.rakestone.gateway.lookup;

import com.rakestone.eventstore.EventStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;

/** The lookups that need a disk read, shared by a pool of workers. No thread of the order path takes its lock. */
public final class DiskLookups {
    /** About 50 ms. Retries on a disk that is merely slow must not cause a handover, which delays every strategy. */
    private static final int STALL_POLL_COUNT = 25;

    private final Supplier<@Nullable EventStore> currentStore;
    private final FairLookupQueue queue = new FairLookupQueue();
    private final Deque<Worker> idleWorkers = new ArrayDeque<>();
    private int runningCount;
    private long blockedPollCount;

    public DiskLookups(Supplier<@Nullable EventStore> currentStore) {
        this.currentStore = currentStore;
    }

    /** Returns an agent that blocks on the disk. {@code wakeup} wakes its thread. */
    public Agent createWorker(Runnable wakeup) {
        return new Worker(wakeup);
    }

    /** Returns whether a lookup is pending and none has completed during the last {@value #STALL_POLL_COUNT} calls. */
    public synchronized boolean pollStall() {
        blockedPollCount = runningCount > 0 || !queue.isEmpty() ? blockedPollCount + 1 : 0;
        return blockedPollCount >= STALL_POLL_COUNT;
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
        } else {
            runningCount++;
        }
        return lookup;
    }

    private synchronized void finishLookup() {
        runningCount--;
        blockedPollCount = 0;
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
            finishLookup();
            lookup.stageWakeup.run();
            return 1;
        }

        @Override
        public String roleName() {
            return "disk-lookup";
        }
    }
}
