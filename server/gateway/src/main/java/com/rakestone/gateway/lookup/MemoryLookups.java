package com.rakestone.gateway.lookup;

import com.rakestone.eventstore.EventStore;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.agrona.concurrent.QueuedPipe;
import org.jspecify.annotations.Nullable;

/**
 * Takes one strategy stage's lookups to a thread that searches the mapped filters and the cached pages. It passes on
 * only those that need a disk read, so an unused ID does not queue behind the reads of other strategies' retries.
 */
public final class MemoryLookups {
    private static final int HANDOFF_CAPACITY = 4096;

    /** The lookups between two wakeups of the strategy stage. */
    private static final int BATCH_LIMIT = 32;

    /** Bounds the time that a flood of retries takes from each duty cycle of the strategy stage. */
    private static final int MAX_INLINE_LOOKUPS_PER_CYCLE = 4;

    private final Supplier<@Nullable EventStore> currentStore;
    private final LookupExecutor inlineExecutor;
    private final Runnable agentWakeup;
    private final Runnable stageWakeup;

    /** The strategy stage owns it. Each logon has a bounded number of lookups. */
    private final Queue<Lookup> unpublishedLookups = new ArrayDeque<>();

    private final QueuedPipe<Lookup> handoffQueue = new OneToOneConcurrentArrayQueue<>(HANDOFF_CAPACITY);

    private int inlineLookupCount;

    public MemoryLookups(Supplier<@Nullable EventStore> currentStore, Runnable agentWakeup, Runnable stageWakeup) {
        this.currentStore = currentStore;
        inlineExecutor = new LookupExecutor(currentStore, false);
        this.agentWakeup = agentWakeup;
        this.stageWakeup = stageWakeup;
    }

    /** Returns the one agent of this instance. It can block on a page fault. */
    public Agent createAgent(DiskLookups diskLookups) {
        return new SearchAgent(new LookupExecutor(currentStore, false), diskLookups);
    }

    public Lookup createLookup(int tradingDay, int strategyId) {
        return new Lookup(tradingDay, strategyId, stageWakeup);
    }

    /** Completes {@code lookup} from the heap, or starts it at the next {@link #publish}. Strategy stage only. */
    public void submitLookup(Lookup lookup, long clientOrderId, boolean includesPreviousDay) {
        lookup.reset(clientOrderId, includesPreviousDay);
        if (++inlineLookupCount > MAX_INLINE_LOOKUPS_PER_CYCLE || !inlineExecutor.tryExecuteInHeap(lookup)) {
            unpublishedLookups.add(lookup);
        }
    }

    /** The strategy stage calls this in every duty cycle. */
    public void publish() {
        inlineLookupCount = 0;
        inlineExecutor.refreshStore();
        if (unpublishedLookups.isEmpty()) {
            return;
        }
        Lookup lookup = unpublishedLookups.peek();
        while (lookup != null && (lookup.isCanceled() || handoffQueue.offer(lookup))) {
            unpublishedLookups.remove();
            lookup = unpublishedLookups.peek();
        }
        agentWakeup.run();
    }

    private final class SearchAgent implements Agent {
        private final LookupExecutor executor;
        private final DiskLookups diskLookups;
        private final FairLookupQueue queue = new FairLookupQueue();
        private final Consumer<Lookup> enqueueAction = queue::add;

        SearchAgent(LookupExecutor executor, DiskLookups diskLookups) {
            this.executor = executor;
            this.diskLookups = diskLookups;
        }

        @Override
        public int doWork() {
            handoffQueue.drain(enqueueAction);
            if (queue.isEmpty()) {
                executor.refreshStore();
                return 0;
            }
            int lookupCount = 0;
            for (Lookup lookup; lookupCount < BATCH_LIMIT && (lookup = queue.poll()) != null; lookupCount++) {
                if (!executor.tryExecute(lookup)) {
                    diskLookups.submitLookup(lookup);
                }
            }
            stageWakeup.run();
            return lookupCount;
        }

        @Override
        public String roleName() {
            return "lookup";
        }
    }
}
