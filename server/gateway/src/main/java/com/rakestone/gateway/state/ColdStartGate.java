package com.rakestone.gateway.state;

import com.rakestone.engine.Engine;
import com.rakestone.gateway.events.OutputMessage;
import com.rakestone.gateway.events.OutputQueue;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.protocol.sbe.ColdStartEntryEncoder;
import com.rakestone.replication.Takeover;

/** Journals a cold start that replication has seen, and keeps strategies out until the venues confirm the journal. */
final class ColdStartGate {
    private final ChunkQueue entries;
    private final OutputQueue outputQueue;
    private final Engine engine;
    private long coldStartEpoch;
    private boolean wasInDoubt;

    ColdStartGate(ChunkQueue entries, OutputQueue outputQueue, Engine engine) {
        this.entries = entries;
        this.outputQueue = outputQueue;
        this.engine = engine;
    }

    /** Must precede the publication of the serving epoch, and the venue logons. */
    void onTakeover(Takeover takeover) {
        coldStartEpoch = Math.min(takeover.coldStartEpoch(), takeover.epoch());
        if (!engine.hasAppliedColdStart(coldStartEpoch)) {
            entries.setEpoch(takeover.epoch());
            entries.claimFrame(ColdStartEntryEncoder.TEMPLATE_ID, ColdStartEntryEncoder.BLOCK_LENGTH);
        }
        publishState();
    }

    void publishState() {
        boolean isInDoubt = !engine.hasAppliedColdStart(coldStartEpoch) || engine.isHistoryInDoubt();
        if (wasInDoubt != isInDoubt) {
            wasInDoubt = isInDoubt;
            outputQueue.appendMessage(new OutputMessage.HistoryChecked(isInDoubt));
        }
    }
}
