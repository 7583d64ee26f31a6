package com.rakestone.replication;

import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.snapshot.Snapshot;

/**
 * The replicated state machine, as a {@link Replica} sees it. Every method is called on the replication thread, must
 * not block, and must not call back into the replica.
 */
public interface Application {
    /**
     * Delivers the next committed batch, which is valid only during the call.
     *
     * @return false for back-pressure: the same batch is offered again in a later duty cycle
     */
    boolean onCommittedBatch(Batch batch);

    /** Returns the index of the last entry that has been applied, not merely delivered. */
    long getAppliedIndex();

    /** Returns the journal time of the last applied batch, or of the loaded snapshot. */
    long getAppliedJournalTimeNs();

    /**
     * This replica won an election, a peer has confirmed its state, and it accepts entries. Its {@code EpochStarted}
     * entry may be uncommitted, so batches of earlier epochs may still follow.
     */
    void onBecamePrimary(Takeover takeover);

    /** Entries that were appended in {@code epoch} and have not been delivered may or may not commit. */
    void onStoppedBeingPrimary(long epoch, String reason);

    /**
     * A peer's snapshot is durably installed. The application must discard its state and load {@code snapshot}. The
     * next batch follows the snapshot's index; the application may refuse it until it has finished loading.
     */
    void onSnapshotInstalled(Snapshot snapshot);
}
