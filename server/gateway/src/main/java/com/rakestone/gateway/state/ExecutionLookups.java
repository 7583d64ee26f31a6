package com.rakestone.gateway.state;

import com.rakestone.engine.api.ExecutionLookup;
import com.rakestone.engine.api.LookupQueue;
import com.rakestone.eventstore.EventReader;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.OrderLookup;
import com.rakestone.gateway.lookup.ExecutionSearch;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.protocol.sbe.ExecutionLookupEntryEncoder;
import com.rakestone.protocol.sbe.ImportLookupEntryEncoder;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Has the primary's history stage answer the lookups of one queue, and journals the results. */
final class ExecutionLookups {
    private enum Status {
        /** The event store is behind the state machine. */
        WAITING,
        RUNNING,
        COMPLETE,
        /** The results are journaled, or are no longer needed. */
        ENDED
    }

    private final StageChannels channels;
    private final LookupQueue queue;
    private final BiConsumer<ExecutionSearch, ChunkQueue> resultWriter;
    private @Nullable Task task;

    ExecutionLookups(StageChannels channels, LookupQueue queue, BiConsumer<ExecutionSearch, ChunkQueue> resultWriter) {
        this.queue = queue;
        this.resultWriter = resultWriter;
        this.channels = channels;
    }

    /** A new primary, or a new trading day, needs a new search. */
    void poll(int tradingDay) {
        if (task != null
                && (!queue.isPending(task.getLastLookup().number())
                        || task.getLastLookup().currentDay() != tradingDay)) {
            cancelSearch();
        }
        if (task == null && !queue.isEmpty()) {
            EventStore store = channels.engine().eventStore;
            task = store == null ? null : new Task(store, queue.listLookups());
        }
        ChunkQueue entries = channels.sequencer().engineEntries;
        if (task != null && task.status == Status.WAITING) {
            task.status = Status.RUNNING;
            channels.history().tasks.execute(task::startSearch);
        } else if (task != null && task.status == Status.COMPLETE && entries.hasCapacity()) {
            task.status = Status.ENDED;
            task.searches.forEach(search -> resultWriter.accept(search, entries));
        }
    }

    void cancelSearch() {
        if (task != null) {
            task.status = Status.ENDED;
            task = null;
        }
    }

    static void appendSessionResult(ExecutionSearch search, ChunkQueue entries) {
        ExecutionLookupEntryEncoder entry = entries.claimMessage(new ExecutionLookupEntryEncoder());
        entry.buffer().setMemory(entry.offset(), ExecutionLookupEntryEncoder.BLOCK_LENGTH, (byte) 0);
        entry.number(search.getLookup().number());
        search.encodeResult(entry);
    }

    static void appendImportResult(ExecutionSearch search, ChunkQueue entries) {
        ImportLookupEntryEncoder entry = entries.claimMessage(new ImportLookupEntryEncoder());
        entry.buffer().setMemory(entry.offset(), ImportLookupEntryEncoder.BLOCK_LENGTH, (byte) 0);
        entry.number(search.getLookup().number());
        search.encodeResult(entry);
    }

    /** The history stage owns the searches while the task is {@link Status#RUNNING}. */
    private final class Task {
        final List<ExecutionSearch> searches;
        volatile Status status = Status.WAITING;
        private int searchIndex;

        Task(EventStore store, List<ExecutionLookup> lookups) {
            EventReader reader = store.createReader();
            OrderLookup orders = store.createOrderLookup();
            searches = lookups.stream()
                    .map(lookup -> new ExecutionSearch(reader, orders, lookup))
                    .toList();
        }

        ExecutionLookup getLastLookup() {
            return searches.get(searches.size() - 1).getLookup();
        }

        void startSearch() {
            if (searches.stream().allMatch(ExecutionSearch::isStoreCurrent)) {
                runStep();
            } else {
                status = Status.WAITING;
            }
        }

        /** Each step is a task of its own, so that the stage keeps writing the event store. */
        private void runStep() {
            if (status != Status.RUNNING) {
                return;
            }
            if (searches.get(searchIndex).runStep() || ++searchIndex < searches.size()) {
                channels.history().tasks.execute(this::runStep);
            } else {
                status = Status.COMPLETE;
                channels.engine().wakeup.run();
            }
        }
    }
}
