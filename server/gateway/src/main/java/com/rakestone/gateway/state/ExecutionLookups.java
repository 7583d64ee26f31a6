package com.rakestone.gateway.state;

import com.rakestone.engine.Engine;
import com.rakestone.engine.api.ExecutionLookup;
import com.rakestone.eventstore.EventReader;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.OrderLookup;
import com.rakestone.gateway.lookup.ExecutionSearch;
import com.rakestone.gateway.lookup.OrderHistory;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.protocol.sbe.ExecutionLookupEntryEncoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Has the primary's history stage search for the first held executions, and journals the results. */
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
    private final ExecutionLookupEntryEncoder encoder = new ExecutionLookupEntryEncoder();
    private @Nullable Task task;

    ExecutionLookups(StageChannels channels) {
        this.channels = channels;
    }

    /** A new primary, or a new trading day, needs a new search. */
    void poll(Engine engine) {
        long number = engine.getHeldExecutionNumber();
        if (task != null
                && (number == 0
                        || number > task.getLastLookup().number()
                        || task.getLastLookup().currentDay() != engine.getTradingDay())) {
            cancelSearch();
        }
        EventStore store = channels.engine().eventStore;
        if (task == null && number != 0 && store != null) {
            task = new Task(store, engine.listExecutionLookups());
        }
        ChunkQueue entries = channels.sequencer().engineEntries;
        if (task != null && task.status == Status.WAITING) {
            task.status = Status.RUNNING;
            channels.history().tasks.execute(task::startSearch);
        } else if (task != null && task.status == Status.COMPLETE && entries.hasCapacity()) {
            task.status = Status.ENDED;
            task.searches.forEach(search -> appendResult(entries, search));
        }
    }

    void cancelSearch() {
        if (task != null) {
            task.status = Status.ENDED;
            task = null;
        }
    }

    private void appendResult(ChunkQueue entries, ExecutionSearch search) {
        ExecutionLookupEntryEncoder entry = entries.claimMessage(encoder);
        entry.buffer().setMemory(entry.offset(), ExecutionLookupEntryEncoder.BLOCK_LENGTH, (byte) 0);
        entry.number(search.getLookup().number());
        OrderHistory history = search.getHistory();
        if (history != null) {
            history.encodeResult(entry);
        }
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
