package com.rakestone.replication.log;

import com.rakestone.replication.Application;
import com.rakestone.replication.Quorum;
import com.rakestone.replication.ReplicaContext;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.replication.peer.TimeoutClock;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.journal.BatchBuilder;
import com.rakestone.storage.journal.Journal;
import com.rakestone.storage.snapshot.Snapshot;
import com.rakestone.storage.snapshot.SnapshotStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The local journal, with the components that copy it to and from the peers, commit it and verify its state. */
public final class ReplicatedLog {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicatedLog.class);

    public final Journal journal;
    public final SnapshotStore snapshots;
    public final int maxBatchLength;
    public final BatchBuilder batchBuilder;
    public final DurableState durableState;
    public final Applier applier;
    public final JournalEditor journalEditor;
    public final LagMeter lag;
    public final CommitCongestion congestion;
    public final DigestExchange digests;
    public final SnapshotDownload snapshotDownload;

    private final ReplicaOptions options;
    private final TimeoutClock clock;
    private final Peers peers;

    // Indexed by replica ID.
    private final JournalSender[] senders = new JournalSender[Quorum.MAX_MEMBER_COUNT];
    private final SnapshotUpload[] uploads = new SnapshotUpload[Quorum.MAX_MEMBER_COUNT];

    public ReplicatedLog(
            ReplicaContext context,
            ReplicaOptions options,
            TimeoutClock clock,
            Peers peers,
            LocalRole localRole,
            Application application,
            long restoredIndex) {
        this.options = options;
        this.clock = clock;
        this.peers = peers;
        journal = context.storage().getJournal();
        snapshots = context.storage().getSnapshots();
        maxBatchLength = journal.getMaxBatchLength();
        int chunkLength = options.limitChunkLength(maxBatchLength);
        batchBuilder = new BatchBuilder(maxBatchLength);
        durableState = new DurableState(context.storage(), context.syncMarker(), options.memoryDurability());
        applier = new Applier(journal, application, restoredIndex);
        journalEditor = new JournalEditor(
                peers.getLocalId(), journal, durableState, applier, context.syncMarker(), clock, this::endStreams);
        lag = new LagMeter(options, clock, peers, localRole, application, this);
        congestion = new CommitCongestion(options.maxUnappliedEntries());
        digests = new DigestExchange(peers.getLocalId(), peers, localRole, snapshots);
        snapshotDownload = new SnapshotDownload(
                options, clock, peers, snapshots, chunkLength, snapshot -> installSnapshot(snapshot, application));
        for (Peer peer : peers.getAll()) {

            CatchUpPacer pacer = new CatchUpPacer(clock::getCycleStartNs, options, congestion);
            senders[peer.id] =
                    new JournalSender(options, journal, applier, localRole, pacer, peers, peer, this::getSender);
            uploads[peer.id] = new SnapshotUpload(journal, snapshots, digests, chunkLength, peers, peer);
        }
    }

    public JournalSender getSender(Peer peer) {
        return senders[peer.id];
    }

    public SnapshotUpload getUpload(Peer peer) {
        return uploads[peer.id];
    }

    /** The receiver copies from the primary of {@code epoch}, and acknowledges. */
    public JournalReceiver createStandbyReceiver(Peer primary, long epoch) {
        return new JournalReceiver(this, clock, peers, primary, epoch, new LogPosition(epoch, 0));
    }

    /** The receiver copies from any role while it holds at least {@code targetPosition}, and acknowledges nothing. */
    public JournalReceiver createCopyReceiver(Peer source, LogPosition targetPosition) {
        return new JournalReceiver(this, clock, peers, source, 0, targetPosition);
    }

    public long getLastClaimedIndex() {
        return journal.getLastIndex() + batchBuilder.getEntryCount();
    }

    public long getWindowSpace() {
        return Math.max(0, applier.getAppliedIndex() + options.maxUnappliedEntries() - getLastClaimedIndex());
    }

    /** Returns the number of batches delivered. A snapshot that is being copied will replace them, so none is then. */
    public int deliverCommittedBatches() {
        return snapshotDownload.isActive() ? 0 : applier.deliverCommittedBatches();
    }

    private void endStreams() {
        for (Peer peer : peers.getAll()) {
            getSender(peer).endStream();
        }
    }

    private boolean installSnapshot(Snapshot snapshot, Application application) {
        if (!journalEditor.continueFromSnapshot(snapshot)) {
            return false;
        }
        LOG.info("Replica {} installed the snapshot at {}", peers.getLocalId(), snapshot.position());
        applier.restartAfter(snapshot.position());
        digests.onSnapshotInstalled(snapshot.position().index());
        application.onSnapshotInstalled(snapshot);
        return true;
    }
}
