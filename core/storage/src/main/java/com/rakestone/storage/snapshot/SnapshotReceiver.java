package com.rakestone.storage.snapshot;

import com.rakestone.storage.disk.BytePipe;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Installs the stream of a peer's {@link SnapshotSender}. The derived files go to a new generation, so nothing local is
 * modified, and a crash at any step leaves either the old snapshots or the complete new one.
 */
public final class SnapshotReceiver extends SnapshotJob {
    private final SnapshotCatalog catalog;
    private final BytePipe pipe;
    private final SnapshotOutput output;
    private final long number;
    private final int sectorLength;
    private final ExpandableArrayBuffer manifest = new ExpandableArrayBuffer();
    private int manifestLength = ManifestCodec.HEADER_LENGTH;
    private int receivedManifestLength;
    private volatile @Nullable Snapshot snapshot;
    private List<SnapshotFiles.StoredFile> content = List.of();
    private int fileIndex;
    private long receivedFileLength;

    SnapshotReceiver(SnapshotContext context) {
        super(context.createTransferRateLimiter());
        catalog = context.catalog();
        pipe = context.createPipe();
        output = new SnapshotOutput(context.disk());
        number = catalog.reserveNumber();
        sectorLength = context.disk().getSectorLength();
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
        Snapshot received = snapshot;
        if (received == null) {
            return receiveManifest();
        }
        if (fileIndex < content.size()) {
            return receiveFile(received);
        }
        output.commitManifest(received);
        catalog.addInstalled(received);
        return DONE;
    }

    private int receiveManifest() throws IOException {
        int length = pipe.read(manifest, receivedManifestLength, manifestLength - receivedManifestLength);
        receivedManifestLength += length;
        if (receivedManifestLength == ManifestCodec.HEADER_LENGTH) {
            manifestLength = ManifestCodec.getLength(manifest.byteArray());
        }
        if (receivedManifestLength == manifestLength) {
            Snapshot sent = ManifestCodec.decode(number, Arrays.copyOf(manifest.byteArray(), manifestLength));
            Snapshot local = new Snapshot(
                    number,
                    number,
                    sent.position(),
                    sent.journalTimeNs(),
                    sent.stateLength(),
                    sent.stateChecksum(),
                    sent.derivedFiles());
            content = SnapshotFiles.listContent(local);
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
    }
}
