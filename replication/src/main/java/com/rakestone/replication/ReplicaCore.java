package com.rakestone.replication;

import com.rakestone.storage.Storage;
import com.rakestone.storage.journal.BatchBuilder;
import com.rakestone.storage.journal.Journal;
import com.rakestone.storage.snapshot.SnapshotStore;
import java.util.stream.IntStream;
import org.agrona.concurrent.EpochNanoClock;

/** The components that outlive a role, and through which they reach each other. All belong to one thread. */
final class ReplicaCore {
    final Membership membership;
    final int replicaId;
    final long incarnation;
    final ReplicaOptions options;
    final Application application;
    final EpochNanoClock wallClock;
    final TimeoutClock clock;
    final Journal journal;
    final SnapshotStore snapshots;
    final int maxBatchLength;
    final int chunkLength;
    final BatchBuilder batchBuilder;
    final DurableState durableState;
    final JournalEditor journalEditor;
    final Applier applier;
    final Health health;
    final LagMeter lag;
    final CommitCongestion congestion;
    final MemberRegistry members;
    final DigestExchange digests;
    final SnapshotDownload snapshotDownload;
    final Peer[] peers;
    final RoleTransitions roles;
    private long lastRequestId;

    ReplicaCore(
            ReplicaContext context,
            Membership membership,
            ReplicaOptions options,
            Application application,
            long restoredIndex) {
        this.membership = membership;
        this.options = options;
        this.application = application;
        Storage storage = context.storage();
        replicaId = membership.replicaId();
        incarnation = context.transport().random().nextLong(1, FrameDecoders.FIELD_LIMIT);
        wallClock = context.wallClock();
        clock = new TimeoutClock(context.transport().clock(), 2 * options.heartbeatIntervalNs());
        journal = storage.getJournal();
        snapshots = storage.getSnapshots();
        maxBatchLength = journal.getMaxBatchLength();
        chunkLength = Math.min(options.chunkLength(), maxBatchLength);
        batchBuilder = new BatchBuilder(maxBatchLength);
        durableState = new DurableState(storage, context.witness(), options.memoryDurability());
        journalEditor = new JournalEditor(this);
        applier = new Applier(this, restoredIndex);
        health = new Health(this);
        lag = new LagMeter(this);
        congestion = new CommitCongestion(options.maxUnappliedEntries());
        members = new MemberRegistry(this, context.transport().random());
        digests = new DigestExchange(this);
        snapshotDownload = new SnapshotDownload(this);
        peers = IntStream.range(0, Membership.REPLICA_COUNT)
                .filter(peerId -> peerId != membership.replicaId())
                .mapToObj(peerId -> new Peer(this, peerId))
                .toArray(Peer[]::new);
        roles = new RoleTransitions(this);
    }

    /** Returns an ID that no earlier request, stream or transfer of this incarnation had. */
    long createRequestId() {
        return ++lastRequestId;
    }

    Peer getOtherPeer(Peer peer) {
        return peers[0].id == peer.id ? peers[1] : peers[0];
    }

    long getLastClaimedIndex() {
        return journal.getLastIndex() + batchBuilder.getEntryCount();
    }

    long getWindowSpace() {
        return Math.max(0, applier.getAppliedIndex() + options.maxUnappliedEntries() - getLastClaimedIndex());
    }
}
