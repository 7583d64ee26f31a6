package com.rakestone.storage.snapshot;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.StorageException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Selects the snapshots that a starting replica keeps. It changes no file. */
record CatalogLoader(Disk disk, Manifest.Owner owner, Predicate<LogPosition> isOwnPosition, boolean verifiesDigests) {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogLoader.class);

    SnapshotCatalog loadCatalog() {
        SnapshotFiles files = new SnapshotFiles(disk);
        List<Long> numbers = files.listNumbers();
        List<Snapshot> kept = new ArrayList<>();
        for (int i = numbers.size() - 1; i >= 0 && kept.size() < 2; i--) {
            try {
                Manifest manifest = files.decodeManifest(numbers.get(i));
                requireOwner(manifest, kept.isEmpty());
                if (kept.isEmpty()) {
                    files.verify(manifest.snapshot());
                    if (verifiesDigests) {
                        files.verifyChangedFiles(manifest.snapshot());
                    }
                }
                kept.add(manifest.snapshot());
            } catch (IOException e) {
                LOG.warn("Discarding damaged snapshot {}: {}", numbers.get(i), e.getMessage());
            } catch (StorageException e) {
                if (!isReadFailure(e)) {
                    throw e;
                }
                LOG.warn("Discarding unreadable snapshot {}: {}", numbers.get(i), e.getMessage());
            }
        }
        return new SnapshotCatalog(kept, numbers.isEmpty() ? 0 : numbers.get(numbers.size() - 1));
    }

    /** A failure to open a file, as for a lack of permissions or descriptors, is no evidence of damage. */
    private static boolean isReadFailure(StorageException failure) {
        return failure.getCause() instanceof IOException cause && !(cause instanceof FileSystemException);
    }

    private void requireOwner(Manifest manifest, boolean isLatest) {
        String name = SnapshotFiles.getManifestName(manifest.snapshot().number());
        if (manifest.hasOtherOwner(owner)) {
            throw new StorageException(
                    "%s/%s belongs to %s; expected %s".formatted(disk, name, manifest.owner(), owner));
        }
        if (isLatest
                && manifest.owner() == null
                && !isOwnPosition.test(manifest.snapshot().position())) {
            throw new StorageException(
                    ("%s/%s names no group, and no other file shows that it belongs to %s. Start on an empty"
                                    + " directory to rebuild this replica from its peers, or use 'rakestone restore' for a backup")
                            .formatted(disk, name, owner));
        }
    }
}
