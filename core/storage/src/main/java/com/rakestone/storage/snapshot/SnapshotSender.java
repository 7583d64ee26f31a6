package com.rakestone.storage.snapshot;

import com.rakestone.storage.disk.BytePipe;
import com.rakestone.storage.disk.ChunkVerifier;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.agrona.CloseHelper;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reads a pinned snapshot for a peer as one stream: the manifest, the state, then each derived file that the peer lacks. The job completes
 * when the last byte is buffered, so the consumer reads until it has {@link #getTotalLength()} bytes. If the snapshot
 * is damaged, the job fails and the snapshot is discarded.
 */
public final class SnapshotSender extends SnapshotJob {
    private final Disk disk;
    private final SnapshotCatalog catalog;
    private final Snapshot snapshot;
    private final Snapshot sentPart;
    private final BytePipe pipe;
    private final UnsafeBuffer bytes;
    private final ByteBuffer chunk;
    private final List<SnapshotFiles.StoredFile> content;
    private final Function<String, ChunkVerifier> verifierFactory;
    private final long totalLength;
    private InputStream input;
    private int openedFileCount;

    SnapshotSender(
            SnapshotContext context,
            Snapshot snapshot,
            Set<Long> offeredHashes,
            Function<String, ChunkVerifier> verifierFactory) {
        super(context.createTransferRateLimiter());
        this.verifierFactory = verifierFactory;
        this.snapshot = snapshot;
        disk = context.disk();
        catalog = context.catalog();
        pipe = context.createTransferPipe();
        bytes = new UnsafeBuffer(new byte[disk.getChunkLength()]);
        chunk = disk.allocateBuffer(disk.getChunkLength());
        sentPart = snapshot.withoutFiles(snapshot.listReusedFiles(offeredHashes));
        content = SnapshotFiles.listContent(sentPart);
        byte[] manifest = ManifestCodec.encode(snapshot, context.owner());
        totalLength = manifest.length + sentPart.getContentLength();
        input = new ByteArrayInputStream(manifest);
    }

    public Snapshot getSnapshot() {
        return snapshot;
    }

    public long getTotalLength() {
        return totalLength;
    }

    /** Copies up to {@code maxLength} further bytes of the stream, and returns their count; 0 if none is ready. */
    public int read(MutableDirectBuffer target, int offset, int maxLength) {
        return pipe.read(target, offset, maxLength);
    }

    @Override
    int runStep() throws IOException {
        try {
            int maxLength = Math.min(bytes.capacity(), pipe.getWritableLength());
            int length = maxLength == 0 ? 0 : input.read(bytes.byteArray(), 0, maxLength);
            if (length < 0) {
                return openNextFile() ? disk.getSectorLength() : DONE;
            }
            pipe.offer(bytes, 0, length);
            return length;
        } catch (IOException e) {
            catalog.discard(snapshot);
            throw e;
        }
    }

    private boolean openNextFile() throws IOException {
        input.close();
        if (openedFileCount == 0) {
            SnapshotFiles files = new SnapshotFiles(disk);
            files.verifyLengths(snapshot);
            input = files.openState(snapshot);
        } else if (openedFileCount < content.size()) {
            SnapshotFiles.StoredFile file = content.get(openedFileCount);
            ChunkVerifier verifier = verifierFactory.apply(
                    sentPart.derivedFiles().get(openedFileCount - 1).name());
            input = new DiskInputStream(disk, file.name(), file.length(), chunk, verifier);
        }
        return openedFileCount++ < content.size();
    }

    @Override
    void releaseResources() {
        CloseHelper.close(input);
        catalog.unpin(snapshot);
    }
}
