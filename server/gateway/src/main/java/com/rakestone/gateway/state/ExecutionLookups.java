package com.rakestone.gateway.state;

import com.rakestone.engine.Engine;
import com.rakestone.engine.api.ExecutionLookup;
import com.rakestone.eventstore.EventStore;
import com.rakestone.gateway.lookup.ExecutionSearch;
import com.rakestone.gateway.lookup.OrderHistory;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.protocol.sbe.ExecutionLookupEntryEncoder;
import org.jspecify.annotations.Nullable;

/** Has the primary's history stage search for the first held execution, and journals the result. */
final class ExecutionLookups {
    private enum Status {
        /** The event store is behind the state machine. */
        WAITING,
        RUNNING,
        COMPLETE,
        /** The result is journaled, or is no longer needed. */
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
        if (task != null && (task.lookup.number() != number || task.lookup.currentDay() != engine.getTradingDay())) {
            cancelSearch();
        }
        EventStore store = channels.engine().eventStore;
        if (task == null && number != 0 && store != null) {
            task = new Task(store, engine.createExecutionLookup());
        }
        ChunkQueue entries = channels.sequencer().engineEntries;
        if (task != null && task.status == Status.WAITING) {
            task.status = Status.RUNNING;
            channels.history().tasks.execute(task::startSearch);
        } else if (task != null && task.status == Status.COMPLETE && entries.hasCapacity()) {
            task.status = Status.ENDED;
            ExecutionLookupEntryEncoder entry = entries.claimMessage(encoder);
            entry.buffer().setMemory(entry.offset(), ExecutionLookupEntryEncoder.BLOCK_LENGTH, (byte) 0);
            entry.number(number);
            OrderHistory history = task.search.getHistory();
            if (history != null) {
                history.encodeResult(entry);
            }
        }
    }

    void cancelSearch() {
        if (task != null) {
            task.status = Status.ENDED;
            task = null;
        }
    }

    /** The history stage owns the search while it is {@link Status#RUNNING}. */
    private final class Task {
        final ExecutionLookup lookup;
        final ExecutionSearch search;
        volatile Status status = Status.WAITING;

        Task(EventStore store, ExecutionLookup lookup) {
            this.lookup = lookup;
            search = new ExecutionSearch(store, lookup);
        }

        void startSearch() {
            if (search.isStoreCurrent()) {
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
            if (search.runStep()) {
                channels.history().tasks.execute(this::runStep);
            } else {
                status = Status.COMPLETE;
                channels.engine().wakeup.run();
            }
        }
    }
}
