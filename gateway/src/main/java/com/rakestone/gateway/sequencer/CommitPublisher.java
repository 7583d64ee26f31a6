package com.rakestone.gateway.sequencer;

import com.rakestone.gateway.pipeline.Pipeline;
import com.rakestone.replication.Application;
import com.rakestone.replication.Takeover;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.snapshot.Snapshot;

/** Passes committed batches, role changes and installed snapshots from the replica to the engine stage. */
public final class CommitPublisher implements Application {
    private static final int BATCH_TYPE = 0;

    private final Pipeline pipeline;

    public CommitPublisher(Pipeline pipeline) {
        this.pipeline = pipeline;
    }

    @Override
    public boolean onCommittedBatch(Batch batch) {
        boolean isQueued = pipeline.installedSnapshot.get() == null
                && pipeline.committedBatches.offer(BATCH_TYPE, batch.getBuffer(), batch.getOffset(), batch.getLength());
        // Nothing waits for a standby's engine stage, so it runs on its timer and costs this thread no system call.
        if (pipeline.takeover != null || !isQueued) {
            pipeline.committedBatches.wakeConsumer();
        }
        return isQueued;
    }

    @Override
    public long getAppliedIndex() {
        return pipeline.appliedPosition.getIndex();
    }

    @Override
    public long getAppliedJournalTimeNs() {
        return pipeline.appliedPosition.getJournalTimeNs();
    }

    @Override
    public void onBecamePrimary(Takeover takeover) {
        pipeline.takeover = takeover;
        pipeline.committedBatches.wakeConsumer();
    }

    @Override
    public void onStoppedBeingPrimary(long epoch, String reason) {
        pipeline.takeover = null;
        pipeline.committedBatches.wakeConsumer();
    }

    @Override
    public void onSnapshotInstalled(Snapshot snapshot) {
        pipeline.installedSnapshot.set(snapshot);
        pipeline.committedBatches.wakeConsumer();
    }
}
