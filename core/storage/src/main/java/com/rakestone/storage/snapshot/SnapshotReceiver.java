package com.rakestone.storage.snapshot;

import com.rakestone.storage.disk.BytePipe;
import com.rakestone.storage.disk.Disk;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Installs the stream of a peer's {@link SnapshotSender}. The derived files go to a new generation, so nothing local is
 * modified, and a crash at any step leaves either the old snapshots or the complete new one. A file that the latest local snapshot also has is not sent, but hard-linked into the new generation.
 */
public final class SnapshotReceiver extends SnapshotJob {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotReceiver.class);

    private final Disk disk;
    private final @Nullable Snapshot localSnapshot;
    private final int maxOfferedFiles;
    private final BiConsumer<Snapshot, List<DerivedFile>> reuseListener;
    private final SnapshotCatalog catalog;
    private final BytePipe pipe;
    private final SnapshotOutput output;
    private final Manifest.Owner owner;
    private final long number;
    private final int sectorLength;
    private final ExpandableArrayBuffer manifest = new ExpandableArrayBuffer();
    private int manifestLength = ManifestCodec.HEADER_LENGTH;
    private int receivedManifestLength;
    private volatile @Nullable Snapshot snapshot;
    private List<SnapshotFiles.StoredFile> content = List.of();
    private volatile @Nullable ReusableFiles reusableFiles;
    private List<DerivedFile> reusedFiles = List.of();
    private int fileIndex;
    private long receivedFileLength;

    SnapshotReceiver(
            SnapshotContext context, int maxOfferedFiles, BiConsumer<Snapshot, List<DerivedFile>> reuseListener) {
        super(context.createTransferRateLimiter());
        this.maxOfferedFiles = maxOfferedFiles;
        this.reuseListener = reuseListener;
        disk = context.disk();
        catalog = context.catalog();
        localSnapshot = catalog.pinLatest(Long.MAX_VALUE);
        pipe = context.createTransferPipe();
        output = new SnapshotOutput(context);
        owner = context.owner();
        number = catalog.reserveNumber();
        sectorLength = context.disk().getSectorLength();
    }

    /** Returns the hashes of the files that the stream must omit, or null until the agent has checked those files. */
    public @Nullable Set<Long> getOfferedHashes() {
        ReusableFiles files = reusableFiles;
        return files == null ? null : files.getHashes();
    }

    /** Returns how many bytes {@link #offer} accepts now. */
    public int getWritableLength() {
        return pipe.getWritableLength();
    }

    /** Takes the next {@code length} bytes of the stream, or returns false if they do not fit yet. */
    public boolean offer(DirectBuffer source, int offset, int length) {
        return pipe.offer(source, offset, length);
    }

    /** Returns the installed snapshot once the job has completed. */
    public Snapshot getSnapshot() {
        return Objects.requireNonNull(snapshot, "The manifest has not been received");
    }

    @Override
    int runStep() throws IOException {
        if (reusableFiles == null) {
            reusableFiles = localSnapshot == null || !localSnapshot.allowsFileReuse()
                    ? ReusableFiles.NONE
                    : ReusableFiles.findFiles(disk, localSnapshot, maxOfferedFiles);
        }
        ReusableFiles localFiles = reusableFiles;
        Snapshot received = snapshot;
        if (received == null) {
            return receiveManifest(localFiles);
        }
        if (fileIndex < content.size()) {
            return receiveFile(received);
        }
        commitSnapshot(received, localFiles);
        return DONE;
    }

    private void commitSnapshot(Snapshot received, ReusableFiles localFiles) {
        for (DerivedFile file : reusedFiles) {
            disk.createLink(localFiles.getStoredName(file), SnapshotFiles.getDerivedPrefix(number) + file.name());
        }
        output.commitManifest(received);
        catalog.addInstalled(received);
        if (!reusedFiles.isEmpty()) {
            LOG.info(
                    "Reused {} local files for the snapshot at {}: {} of its {} bytes",
                    reusedFiles.size(),
                    received.position(),
                    reusedFiles.stream().mapToLong(DerivedFile::length).sum(),
                    received.getContentLength());
            reuseListener.accept(received, reusedFiles);
        }
    }

    private int receiveManifest(ReusableFiles localFiles) throws IOException {
        int length = pipe.read(manifest, receivedManifestLength, manifestLength - receivedManifestLength);
        receivedManifestLength += length;
        if (receivedManifestLength == ManifestCodec.HEADER_LENGTH) {
            manifestLength = ManifestCodec.getLength(manifest.byteArray());
        }
        if (receivedManifestLength == manifestLength) {
            Manifest decoded = ManifestCodec.decode(number, Arrays.copyOf(manifest.byteArray(), manifestLength));
            if (decoded.hasOtherOwner(owner)) {
                throw new IOException(
                        "The received snapshot belongs to %s; expected %s".formatted(decoded.owner(), owner));
            }
            Snapshot sent = decoded.snapshot();
            Snapshot local = new Snapshot(
                    number,
                    number,
                    sent.position(),
                    sent.journalTimeNs(),
                    sent.stateLength(),
                    sent.stateChecksum(),
                    sent.derivedFiles(),
                    sent.allowsFileReuse());
            reusedFiles = local.listReusedFiles(localFiles.getHashes());
            content = SnapshotFiles.listContent(local.withoutFiles(reusedFiles));
            snapshot = local;
        }
        return length;
    }

    private int receiveFile(Snapshot received) throws IOException {
        SnapshotFiles.StoredFile file = content.get(fileIndex);
        int length = output.append(file.name(), pipe, file.length() - receivedFileLength);
        receivedFileLength += length;
        if (receivedFileLength < file.length()) {
            return length;
        }
        int checksum = output.finishFile();
        if (fileIndex == 0 && checksum != received.stateChecksum()) {
            throw new IOException("The state received for " + received.position() + " does not match its checksum");
        }
        fileIndex++;
        receivedFileLength = 0;
        return length + sectorLength;
    }

    @Override
    void releaseResources() {
        output.abortFile();
        catalog.releaseNumber(number);
        if (localSnapshot != null) {
            catalog.unpin(localSnapshot);
        }
    }
}
