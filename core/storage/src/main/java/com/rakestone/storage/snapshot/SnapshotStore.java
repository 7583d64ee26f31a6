package com.rakestone.storage.snapshot;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.StorageContext;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.disk.BytePipe;
import com.rakestone.storage.disk.ChunkVerifier;
import com.rakestone.storage.disk.Disk;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;

/**
 * A replica's latest two snapshots and the derived files that they list. Thread-safe, except that one thread begins
 * all snapshots. Only {@link #open}, {@link #awaitVerification}, {@link #invalidateSnapshots} and the stream of {@link #openState} block.
 */
public final class SnapshotStore implements AutoCloseable {

    private final SnapshotContext context;
    private final SnapshotCatalog catalog;
    private final SnapshotAgent agent;
    private final Runnable wakeAgent;

    /** Reused, so that the state machine's thread allocates no large buffer. */
    private final BytePipe statePipe;

    private volatile Function<String, ChunkVerifier> verifierFactory = name -> ChunkVerifier.NONE;
    private @Nullable SnapshotWriter writer;
    private CompletableFuture<Void> verification = CompletableFuture.completedFuture(null);

    private SnapshotStore(SnapshotContext context, Runnable wakeAgent) {
        this.context = context;
        this.wakeAgent = wakeAgent;
        catalog = context.catalog();
        agent = new SnapshotAgent(context.disk(), catalog);
        statePipe = context.createPipe();
    }

    /**
     * Finds the latest intact snapshot, and deletes later ones and every file that no kept snapshot lists. Refuses
     * another group's snapshot before it changes anything.
     *
     * @param isOwnPosition decides on a snapshot whose manifest names no group
     */
    public static SnapshotStore open(
            StorageContext environment,
            ReplicaIdentity identity,
            StorageOptions options,
            Predicate<LogPosition> isOwnPosition) {
        Manifest.Owner owner = Manifest.Owner.fromIdentity(identity);
        Executor verifier = options.getVerificationExecutor();
        SnapshotCatalog catalog =
                new CatalogLoader(environment.disk(), owner, isOwnPosition, verifier == null).loadCatalog();
        SnapshotStore store = new SnapshotStore(
                new SnapshotContext(environment.disk(), environment.clock(), options, catalog, owner),
                environment.wakeups().background());
        // A manifest that the previous process renamed must be durable before older snapshots are deleted.
        environment.disk().syncDirectory();
        store.agent.collectGarbage();
        Snapshot latest = catalog.getLatest();
        if (verifier != null && latest != null) {
            store.verification = CompletableFuture.runAsync(() -> store.verifyChangedFiles(latest), verifier);
        }
        return store;
    }

    /**
     * Blocks until {@link StorageOptions#verificationExecutor} has finished. No derived file may be used before that.
     *
     * @throws SnapshotRejectedException if one does not match the snapshot, or is unreadable
     */
    public void awaitVerification() {
        try {
            verification.join();
        } catch (CompletionException failure) {
            throw new SnapshotRejectedException(failure);
        }
    }

    private void verifyChangedFiles(Snapshot snapshot) {
        try {
            new SnapshotFiles(context.disk()).verifyChangedFiles(snapshot);
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    /** Returns the kept snapshots, latest first. */
    public List<Snapshot> getSnapshots() {
        return catalog.getKept();
    }

    public @Nullable Snapshot getLatest() {
        return catalog.getLatest();
    }

    /** Returns the index of the latest snapshot, or 0 if there is none. */
    public long getLatestIndex() {
        Snapshot latest = getLatest();
        return latest == null ? 0 : latest.position().index();
    }

    /** Returns the index through which the journal is unnecessary even if the latest snapshot is damaged. */
    public long getPrunableIndex() {
        List<Snapshot> kept = getSnapshots();
        return kept.size() < 2
                ? 0
                : Math.min(
                        kept.get(0).position().index(), kept.get(1).position().index());
    }

    /** Opens a snapshot's state. The read that reaches its last byte throws if the checksum does not match. */
    public InputStream openState(Snapshot snapshot) {
        return new SnapshotFiles(context.disk()).openState(snapshot);
    }

    /**
     * Returns the disk for the derived files of a state machine that starts from {@code snapshot}, or from nothing if it
     * is null. Listed files may be longer than listed. The disk from an earlier call must no longer be used.
     */
    public Disk attachDerivedDisk(@Nullable Snapshot snapshot) {
        long generation = catalog.attach(snapshot);
        agent.requestGarbageCollection();
        return new PrefixedDisk(context.disk(), SnapshotFiles.getDerivedPrefix(generation));
    }

    /** Sets what checks each derived file while it is sent or digested, so that corruption stops this replica and reaches no peer. */
    public void setDerivedFileVerifier(Function<String, ChunkVerifier> verifierByFileName) {
        verifierFactory = verifierByFileName;
    }

    /** Deletes a derived file once no snapshot needs it. No later snapshot may list it, and its name is never reused. */
    public void releaseDerivedFile(String name) {
        catalog.release(name);
        agent.requestGarbageCollection();
    }

    /** Begins a snapshot at a committed batch boundary, or returns null while the previous one is in progress. */
    public @Nullable SnapshotWriter beginSnapshot(LogPosition position, long journalTimeNs) {
        if (writer != null && writer.getStatus() == SnapshotStatus.IN_PROGRESS) {
            return null;
        }
        statePipe.clear();
        writer = startJob(new SnapshotWriter(context, statePipe, position, journalTimeNs, verifierFactory));
        return writer;
    }

    /**
     * Starts reading the latest snapshot at or before {@code maxIndex} for a peer, or returns null if there is none.
     *
     * @param offeredHashes the peer's {@link SnapshotReceiver#getOfferedHashes}
     */
    public @Nullable SnapshotSender openSender(long maxIndex, Set<Long> offeredHashes) {
        Snapshot snapshot = catalog.pinLatest(maxIndex);
        return snapshot == null
                ? null
                : startJob(new SnapshotSender(context, snapshot, offeredHashes, verifierFactory));
    }

    /** Starts an installation. When it completes, the caller resets the journal and reloads the state machine. */
    public SnapshotReceiver openReceiver(int maxOfferedFiles) {
        return startJob(new SnapshotReceiver(context, maxOfferedFiles, this::startVerification));
    }

    private void startVerification(Snapshot snapshot, List<DerivedFile> reusedFiles) {
        startJob(new ReusedFileVerifier(context, snapshot, reusedFiles, verifierFactory));
    }

    private <T extends SnapshotJob> T startJob(T job) {
        agent.addJob(job);
        wakeAgent.run();
        return job;
    }

    /**
     * Makes the next start rebuild the derived files, from the journal if it is complete and otherwise from a peer.
     * Blocks. The replica calls this when it finds a derived file damaged, and then stops.
     */
    public void invalidateSnapshots() {
        Disk disk = context.disk();
        new SnapshotFiles(disk).listNumbers().forEach(number -> disk.delete(SnapshotFiles.getManifestName(number)));
        disk.syncDirectory();
    }

    public Agent getAgent() {
        return agent;
    }

    /** Closes the files of unfinished jobs. The agent must have stopped. */
    @Override
    public void close() {
        agent.releaseJobs();
    }
}
