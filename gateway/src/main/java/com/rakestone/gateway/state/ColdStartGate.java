package com.rakestone.gateway.state;

import com.rakestone.engine.Engine;
import com.rakestone.gateway.pipeline.Pipeline;
import com.rakestone.protocol.sbe.ColdStartEntryEncoder;
import com.rakestone.replication.Takeover;

/** Journals a cold start that replication has seen, and keeps strategies out until the venues confirm the journal. */
final class ColdStartGate {
    private final Pipeline pipeline;
    private final Engine engine;
    private long coldStartEpoch;

    ColdStartGate(Pipeline pipeline, Engine engine) {
        this.pipeline = pipeline;
        this.engine = engine;
    }

    /** Must precede the publication of the serving epoch, and the venue logons. */
    void onTakeover(Takeover takeover) {
        coldStartEpoch = Math.min(takeover.coldStartEpoch(), takeover.epoch());
        if (!engine.hasAppliedColdStart(coldStartEpoch)) {
            pipeline.engineEntries.setEpoch(takeover.epoch());
            pipeline.engineEntries.claimFrame(ColdStartEntryEncoder.TEMPLATE_ID, ColdStartEntryEncoder.BLOCK_LENGTH);
        }
        publishState();
    }

    void publishState() {
        boolean isInDoubt = !engine.hasAppliedColdStart(coldStartEpoch) || engine.isHistoryInDoubt();
        if (pipeline.isHistoryInDoubt != isInDoubt) {
            pipeline.isHistoryInDoubt = isInDoubt;
            pipeline.strategyChannels.forEach(channel -> channel.wakeup.run());
        }
    }
}
