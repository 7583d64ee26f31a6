package com.rakestone.storage.snapshot;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.disk.BytePipe;
import com.rakestone.storage.disk.ChunkVerifier;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.IoRateLimiter;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A local snapshot in progress. The state machine's thread supplies the state, and the background agent writes it. */
public final class SnapshotWriter extends SnapshotJob {
    private static final long WRITE_BYTES_PER_SECOND = 100L << 20;

    private static final Logger LOG = LoggerFactory.getLogger(SnapshotWriter.class);

    private final Disk disk;
    private final SnapshotCatalog catalog;
    private final BytePipe pipe;
    private final SnapshotOutput output;
    private final LogPosition position;
    private final long journalTimeNs;
    private final long number;
    private final long generation;
    private final Function<String, ChunkVerifier> verifierFactory;
    private volatile @Nullable List<DerivedFile> derivedFiles;
    private long stateLength;
    private volatile boolean allowsFileReuse;
    private @Nullable DerivedFileSync fileSync;

    SnapshotWriter(
            SnapshotContext context,
            BytePipe pipe,
            LogPosition position,
            long journalTimeNs,
            Function<String, ChunkVerifier> verifierFactory) {
        super(new IoRateLimiter(context.clock(), WRITE_BYTES_PER_SECOND));
        this.pipe = pipe;
        this.verifierFactory = verifierFactory;
        this.position = position;
        this.journalTimeNs = journalTimeNs;
        disk = context.disk();
        catalog = context.catalog();
        output = new SnapshotOutput(context);
        number = catalog.reserveNumber();
        generation = catalog.getAttachedGeneration();
    }

    /** Returns how many bytes {@link #offer} accepts now. */
    public int getWritableLength() {
        return pipe.getWritableLength();
    }

    /** Appends {@code length} bytes to the state, or returns false if they do not fit yet. */
    public boolean offer(DirectBuffer source, int offset, int length) {
        return pipe.offer(source, offset, length);
    }

    /**
     * Publishes the digests by which a later installation reuses files through hard links. Call it before {@link #finish},
     * and only if no build before 0.3.0 can run on this directory again: those truncate a linked file to delete one name.
     */
    public void enableFileDigests() {
        allowsFileReuse = true;
    }

    /** Ends the state. The listed bytes of {@code files} must have been written; the agent syncs them. */
    public void finish(List<DerivedFile> files) {
        derivedFiles = List.copyOf(files);
    }

    @Override
    int runStep() throws IOException {
        // Read before the pipe: once the list is set, an empty pipe is the end of the state.
        List<DerivedFile> files = derivedFiles;
        if (files == null && pipe.getReadableLength() == 0) {
            return 0;
        }
        int length = output.append(SnapshotFiles.getStateName(number), pipe, Long.MAX_VALUE);
        stateLength += length;
        if (length > 0 || files == null) {
            return length;
        }
        requireAttachedGeneration();
        if (fileSync == null) {
            fileSync = createFileSync(files);
        }
        if (fileSync.runStep()) {
            return disk.getChunkLength();
        }
        commit(new Snapshot(
                number,
                generation,
                position,
                journalTimeNs,
                stateLength,
                output.finishFile(),
                fileSync.getFiles(),
                allowsFileReuse));
        return DONE;
    }

    private DerivedFileSync createFileSync(List<DerivedFile> files) {
        Snapshot previous = catalog.getLatest();
        return new DerivedFileSync(
                new PrefixedDisk(disk, SnapshotFiles.getDerivedPrefix(generation)),
                new DigestReader(disk, generation, verifierFactory),
                files,
                previous != null && previous.generation() == generation ? previous.derivedFiles() : List.of());
    }

    private void commit(Snapshot snapshot) throws IOException {
        requireAttachedGeneration();
        Snapshot latest = catalog.getLatest();
        if (latest != null && latest.position().index() > position.index()) {
            throw new IOException(
                    "The snapshot at %s is superseded by one at %s".formatted(position, latest.position()));
        }
        output.commitManifest(snapshot);
        catalog.addWritten(snapshot);
        LOG.info("Wrote the snapshot at {}: {} bytes of state", position, stateLength);
    }

    private void requireAttachedGeneration() throws IOException {
        if (generation != catalog.getAttachedGeneration()) {
            throw new IOException("The state machine was reloaded after the snapshot at " + position + " began");
        }
    }

    @Override
    void releaseResources() {
        output.abortFile();
        catalog.releaseNumber(number);
    }
}
