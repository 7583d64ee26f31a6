package com.rakestone.gateway.state;

import com.rakestone.engine.Engine;
import com.rakestone.gateway.events.OutputMessage;
import com.rakestone.gateway.events.OutputQueue;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.protocol.JournalGenerations;
import com.rakestone.protocol.sbe.ColdStartEntryEncoder;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import com.rakestone.replication.Takeover;

/** Journals a cold start or a restore that replication has seen, and keeps strategies out until the venues confirm the journal. */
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
        long checkedGeneration = JournalGenerations.fromEpoch(engine.getHistoryCheckEpoch());
        // A replica that was restored later than its peers raises the epoch. Recording that keeps the next cold start
        // from
        // being taken for another restore.
        if (!engine.hasAppliedColdStart(coldStartEpoch)
                || JournalGenerations.fromEpoch(takeover.epoch()) > checkedGeneration) {
            boolean isRestore = JournalGenerations.fromEpoch(coldStartEpoch) > checkedGeneration;
            entries.setEpoch(takeover.epoch());
            entries.claimMessage(isRestore ? new RestoreEntryEncoder() : new ColdStartEntryEncoder());
            coldStartEpoch = takeover.epoch();
        }
        publishState();
    }

    /** Returns whether the entry of the latest takeover, if it has one, is applied. */
    boolean isEntryApplied() {
        return engine.hasAppliedColdStart(coldStartEpoch);
    }

    void publishState() {
        boolean isInDoubt = !isEntryApplied() || engine.isHistoryInDoubt();
        if (wasInDoubt != isInDoubt) {
            wasInDoubt = isInDoubt;
            outputQueue.appendMessage(new OutputMessage.HistoryChecked(isInDoubt));
        }
    }
}
