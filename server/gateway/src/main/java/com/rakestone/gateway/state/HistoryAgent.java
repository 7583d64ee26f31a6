package com.rakestone.gateway.state;

import com.rakestone.eventstore.EventStore;
import com.rakestone.gateway.pipeline.EngineChannel;
import com.rakestone.gateway.pipeline.HistoryChannel;
import org.agrona.concurrent.Agent;

/** Does the current event store's disk I/O, and the reads that the strategy stages must not block on. */
public final class HistoryAgent implements Agent {
    private final HistoryChannel historyChannel;
    private final EngineChannel engineChannel;

    public HistoryAgent(HistoryChannel historyChannel, EngineChannel engineChannel) {
        this.historyChannel = historyChannel;
        this.engineChannel = engineChannel;
    }

    @Override
    public int doWork() {
        historyChannel.progress.recordProgress();
        historyChannel.alarmProgress.recordProgress();
        int workCount = historyChannel.tasks.runNextTask();
        EventStore eventStore = engineChannel.eventStore;
        return eventStore == null
                ? workCount
                : workCount + eventStore.getAgent().doWork();
    }

    @Override
    public String roleName() {
        return "history";
    }
}
