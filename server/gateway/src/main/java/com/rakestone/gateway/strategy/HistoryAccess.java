package com.rakestone.gateway.strategy;

import com.rakestone.eventstore.EventReader;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.OutcomeLookup;
import java.util.concurrent.Executor;

/** One strategy stage's readers of the event store: {@code diskReader} is for the history thread. */
final class HistoryAccess {
    final EventStore eventStore;
    final EventReader memoryReader;
    final EventReader diskReader;
    final OutcomeLookup outcomes;
    final Executor diskExecutor;
    final Runnable stageWakeup;

    HistoryAccess(EventStore eventStore, Executor diskExecutor, Runnable stageWakeup) {
        this.eventStore = eventStore;
        this.diskExecutor = diskExecutor;
        this.stageWakeup = stageWakeup;
        memoryReader = eventStore.createNonBlockingReader();
        diskReader = eventStore.createReader();
        outcomes = eventStore.createLookup();
    }
}
