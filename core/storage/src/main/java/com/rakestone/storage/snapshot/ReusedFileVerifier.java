package com.rakestone.storage.snapshot;

import com.rakestone.storage.disk.ChunkVerifier;
import com.rakestone.storage.disk.IoRateLimiter;
import java.util.List;
import java.util.function.Function;

/**
 * Compares every byte of the files that an installation reused with the peer's digests. Its duration grows with the
 * day, so it runs after the installation. Until then, as after any restart, the files' owner checks each read.
 */
final class ReusedFileVerifier extends SnapshotJob {
    private static final long READ_BYTES_PER_SECOND = 64L << 20;

    private final SnapshotCatalog catalog;
    private final Snapshot snapshot;
    private final List<DerivedFile> files;
    private final DigestReader reader;
    private int fileIndex;
    private FileDigest digest = FileDigest.EMPTY;

    ReusedFileVerifier(
            SnapshotContext context,
            Snapshot snapshot,
            List<DerivedFile> files,
            Function<String, ChunkVerifier> verifierFactory) {
        super(new IoRateLimiter(context.clock(), READ_BYTES_PER_SECOND));
        this.snapshot = snapshot;
        this.files = files;
        catalog = context.catalog();
        reader = new DigestReader(context.disk(), snapshot.generation(), verifierFactory);
        catalog.pin(snapshot);
    }

    @Override
    int runStep() {
        DerivedFile file = files.get(fileIndex);
        long previousLength = digest.length();
        digest = reader.extendDigest(file, digest);
        int readLength = (int) (digest.length() - previousLength);
        if (digest.length() == file.length()) {
            if (!digest.equals(file.digest())) {
                throw new DerivedFileCorruptedException("The reused file %s has hash %016x; expected %016x"
                        .formatted(file.name(), digest.hash(), file.digest().hash()));
            }
            digest = FileDigest.EMPTY;
            fileIndex++;
        }
        return fileIndex < files.size() ? readLength : DONE;
    }

    @Override
    void releaseResources() {
        catalog.unpin(snapshot);
    }
}
