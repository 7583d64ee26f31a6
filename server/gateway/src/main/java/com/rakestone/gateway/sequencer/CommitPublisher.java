package com.rakestone.gateway.sequencer;

import com.rakestone.gateway.pipeline.AppliedPosition;
import com.rakestone.gateway.pipeline.CommitQueue;
import com.rakestone.gateway.pipeline.ReplicaMessage;
import com.rakestone.replication.Application;
import com.rakestone.replication.Takeover;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.snapshot.Snapshot;

/** Passes committed batches, role changes and installed snapshots from the replica to the engine stage. */
public final class CommitPublisher implements Application {
    private final CommitQueue commits;
    private final AppliedPosition appliedPosition;
    private boolean isPrimary;

    public CommitPublisher(CommitQueue commits, AppliedPosition appliedPosition) {
        this.commits = commits;
        this.appliedPosition = appliedPosition;
    }

    @Override
    public boolean onCommittedBatch(Batch batch) {
        boolean isQueued = commits.offerBatch(batch);
        // Nothing waits for a standby's engine stage, so it runs on its timer and costs this thread no system call.
        if (isPrimary || !isQueued) {
            commits.wakeConsumer();
        }
        return isQueued;
    }

    @Override
    public long getAppliedIndex() {
        return appliedPosition.getIndex();
    }

    @Override
    public long getAppliedJournalTimeNs() {
        return appliedPosition.getJournalTimeNs();
    }

    @Override
    public void onBecamePrimary(Takeover takeover) {
        isPrimary = true;
        commits.sendMessage(new ReplicaMessage.BecamePrimary(takeover));
    }

    @Override
    public void onStoppedBeingPrimary(long epoch, String reason) {
        isPrimary = false;
        commits.sendMessage(new ReplicaMessage.SteppedDown());
    }

    @Override
    public void onSnapshotInstalled(Snapshot snapshot) {
        commits.sendMessage(new ReplicaMessage.SnapshotInstalled(snapshot));
    }
}
