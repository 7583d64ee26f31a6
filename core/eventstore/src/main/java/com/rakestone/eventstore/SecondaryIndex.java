package com.rakestone.eventstore;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.CloseHelper;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * A log-structured merge tree from {@link IdHash} to sequences: of the outcome of an ID that is not increasing, and
 * of the executions of an order.
 *
 * <p>The event stage adds entries and queues tasks. The background agent runs the tasks in order, so a task sees
 * runs that hold exactly the entries added before it was queued. A flush publishes its run before it removes its
 * memtable, so a reader that takes the memtables first and the runs second misses no entry.
 */
final class SecondaryIndex implements AutoCloseable {
    private static final int SPARE_MEMTABLE_COUNT = 2;

    private static final int BASE_RANGE_ENTRIES_PER_SLOT = 2;

    final RunSet runSet;
    final SummaryFilter summary;
    private final StoreResources resources;
    private final MergePolicy mergePolicy;
    private final RunMerger merger;
    private final RunWriter.Buffers flushBuffers;
    private final Queue<Memtable> spareMemtables = new OneToOneConcurrentArrayQueue<>(SPARE_MEMTABLE_COUNT);

    /** Bounded by {@link #hasCapacity}, plus one task for each capture and each new trading day. */
    private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();

    /** The active memtable and those that wait for their flush. */
    private final AtomicReference<List<Memtable>> memtables;

    private Memtable activeMemtable;
    private long[] sortBuffer;
    private int remainingRangeEntries;
    private @Nullable RunWriter flushWriter;

    private interface Task {
        /** Does a bounded part of the task, and returns whether the task is complete. */
        boolean runStep();
    }

    SecondaryIndex(StoreResources resources) {
        this.resources = resources;
        runSet = new RunSet(resources);
        summary = new SummaryFilter(resources.options.summaryWordCount());
        mergePolicy = new MergePolicy(BASE_RANGE_ENTRIES_PER_SLOT * resources.options.memtableSlotCount());
        remainingRangeEntries = mergePolicy.baseRangeLength();
        merger = new RunMerger(resources, runSet, mergePolicy);
        flushBuffers = new RunWriter.Buffers(resources);
        sortBuffer = new long[Memtable.getMaxEntryCount(resources.options.memtableSlotCount())];
        activeMemtable = new Memtable(resources.options.memtableSlotCount());
        memtables = new AtomicReference<>(new ArrayList<>(List.of(activeMemtable)));
        for (int i = 0; i < SPARE_MEMTABLE_COUNT; i++) {
            spareMemtables.add(new Memtable(resources.options.memtableSlotCount()));
        }
    }

    void restoreState(ByteBuffer state, boolean hasRetainedRuns) {
        runSet.restoreState(state, hasRetainedRuns);
        remainingRangeEntries = mergePolicy.countRemainingEntries(runSet.getRuns().stream()
                .mapToLong(run -> run.layout.entryCount())
                .sum());
    }

    /** Without a spare memtable, the next rotation must be a quarter of the slots away, which no output queue holds. */
    boolean hasCapacity() {
        int slotCount = resources.options.memtableSlotCount();
        return hasSpareMemtable()
                || (activeMemtable.getEntryCount() < slotCount / 2 && remainingRangeEntries > slotCount / 4);
    }

    boolean hasSpareMemtable() {
        return !spareMemtables.isEmpty();
    }

    List<Memtable> getMemtables() {
        return Objects.requireNonNull(memtables.get());
    }

    /** Reads no file, so the caller needs no critical section. */
    boolean isRuledOutBySummary(long hash) {
        return runSet.getUnsummarizedRuns().isEmpty() && !summary.mayContain(hash);
    }

    void addEntry(long hash, long sequence) {
        summary.addHash(hash);
        addUnsummarizedEntry(hash, sequence);
    }

    /** Adds an entry that no retry searches for, so that it does not fill the {@link SummaryFilter}. */
    void addUnsummarizedEntry(long hash, long sequence) {
        while (!activeMemtable.tryAddEntry(hash, sequence)) {
            rotateMemtable();
        }
        if (--remainingRangeEntries == 0) {
            remainingRangeEntries = mergePolicy.baseRangeLength();
            rotateMemtable();
        }
    }

    /** Makes the background agent run {@code action} when every entry added so far, and no later one, is in a run. */
    void runAfterFlush(Runnable action) {
        if (activeMemtable.getEntryCount() > 0) {
            rotateMemtable();
        }
        tasks.add(() -> {
            action.run();
            return true;
        });
    }

    /** Keeps the day's entries in place of the retained ones. {@link #discardEntries} must follow. */
    void retainEntries() {
        runAfterFlush(() -> {
            merger.cancelMerge();
            runSet.retainRuns();
        });
    }

    /**
     * Clears the active memtable in place, so that a replay of many days allocates none. Earlier entries are discarded in
     * the background. Until then they are harmless, like any other hash collision.
     */
    void discardEntries() {
        summary.clear();
        activeMemtable.clear();
        remainingRangeEntries = mergePolicy.baseRangeLength();
        runAfterFlush(() -> {
            merger.cancelMerge();
            runSet.replaceRuns(runSet.getRuns(), List.of());
        });
    }

    /** Does about one chunk of I/O. Returns false if there is no work. Background agent only. */
    boolean runBackgroundStep() {
        Task task = tasks.peek();
        if (task == null) {
            return runSet.loadNextFilterChunk(flushBuffers.filterChunk()) || merger.runStep();
        }
        if (task.runStep()) {
            tasks.remove();
        }
        return true;
    }

    @Override
    public void close() {
        CloseHelper.closeAll(flushWriter, merger, runSet);
        flushWriter = null;
    }

    /** Idle readers can keep a closed store reachable while its successor is allocated. */
    void releaseMemory() {
        activeMemtable = new Memtable(1);
        memtables.set(List.of(activeMemtable));
        spareMemtables.clear();
        tasks.clear();
        sortBuffer = new long[0];
        summary.releaseMemory();
    }

    private void rotateMemtable() {
        Memtable full = activeMemtable;
        Memtable spare = spareMemtables.poll();
        // There is no spare only after a very large batch, or if a capture follows two rotations.
        Memtable next = spare != null ? spare : new Memtable(resources.options.memtableSlotCount());
        List<Memtable> current;
        List<Memtable> updated;
        do {
            current = getMemtables();
            updated = new ArrayList<>(current);
            updated.add(next);
        } while (!memtables.compareAndSet(current, updated));
        activeMemtable = next;
        tasks.add(new FlushTask(full));
    }

    /** A class, because linking a lambda or a stream at the first rotation pauses the engine for milliseconds. */
    private final class FlushTask implements Task {
        private final Memtable memtable;
        private final MemtableSorter sorter;

        FlushTask(Memtable memtable) {
            this.memtable = memtable;
            sorter = new MemtableSorter(memtable, sortBuffer);
        }

        @Override
        public boolean runStep() {
            if (flushWriter == null) {
                IndexCursor cursor = sorter.runStep();
                if (cursor == null) {
                    return false;
                }
                RunLayout layout = runSet.allocateLayout(memtable.getEntryCount());
                flushWriter = new RunWriter(resources, flushBuffers, layout, cursor);
            }
            IndexRun run = flushWriter.runStep();
            if (run == null) {
                return false;
            }
            flushWriter = null;
            runSet.replaceRuns(List.of(), List.of(run));
            memtables.updateAndGet(tables -> new ArrayList<>(tables.subList(1, tables.size())));
            resources.readers.deferAction(() -> {
                memtable.clear();
                spareMemtables.offer(memtable);
            });
            return true;
        }
    }
}
