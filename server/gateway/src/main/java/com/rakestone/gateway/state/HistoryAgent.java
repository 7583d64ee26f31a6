package com.rakestone.gateway.state;

import com.rakestone.eventstore.EventStore;
import com.rakestone.gateway.pipeline.Pipeline;
import org.agrona.concurrent.Agent;

/** Does the current event store's disk I/O, and the reads that the strategy stages must not block on. */
public final class HistoryAgent implements Agent {
    private final Pipeline pipeline;

    public HistoryAgent(Pipeline pipeline) {
        this.pipeline = pipeline;
    }

    @Override
    public int doWork() {
        pipeline.historyProgress.recordProgress();
        int workCount = pipeline.historyTasks.runNextTask();
        EventStore eventStore = pipeline.eventStore;
        return eventStore == null
                ? workCount
                : workCount + eventStore.getAgent().doWork();
    }

    @Override
    public String roleName() {
        return "history";
    }
}
