package com.rakestone.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.EventStoreContext;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.gateway.events.EventAgent;
import com.rakestone.gateway.events.OutputMessage;
import com.rakestone.gateway.events.OutputQueue;
import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.protocol.NameTable;
import com.rakestone.storage.memory.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class PipelineControlTest {
    private static final long EPOCH = 3;
    private static final int TRADING_DAY = 2027_01_08;

    @Test
    void adminStageBecomesPrimaryOnlyAfterTheReplayedReferenceDataIsPublished() {
        StageChannels channels = new PipelineFixture().channels;
        PipelineControl control = new PipelineControl(channels, null, null, null, null);
        EventAgent eventStage = new EventAgent(channels, 8, (stage, index) -> () -> {});
        OutputQueue queue = eventStage.getQueue();
        queue.appendMessage(new OutputMessage.SnapshotInstalled(EventStore.openEmpty(
                new EventStoreContext(new MemoryDisk(), fileName -> {}, () -> 0, EventStoreOptions.small()))));

        // The engine stage replays the journal and takes over before the event stage runs.
        queue.appendMessage(new OutputMessage.ReferenceDataChanged(new ReferenceSnapshot(
                TRADING_DAY, new NameTable(), new NameTable(), List.of(), List.of(), List.of(), List.of())));
        channels.engine().servingEpoch = EPOCH;
        queue.appendMessage(new OutputMessage.BecamePrimary(EPOCH));
        assertThat(control.getPrimaryEpoch()).isZero();

        eventStage.drainOutput();
        assertThat(control.getPrimaryEpoch()).isEqualTo(EPOCH);
        assertThat(control.getReferenceData().tradingDay()).isEqualTo(TRADING_DAY);

        queue.appendMessage(new OutputMessage.SteppedDown());
        eventStage.drainOutput();
        assertThat(control.getPrimaryEpoch()).isZero();
    }
}
