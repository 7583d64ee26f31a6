package com.rakestone.storage.snapshot;

import com.rakestone.storage.disk.ChunkVerifier;
import com.rakestone.storage.disk.Disk;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The derived files of a local snapshot that a transfer need not send. Immutable. */
final class ReusableFiles {
    static final ReusableFiles NONE = new ReusableFiles(Map.of());

    private final Map<Long, String> storedNamesByHash;

    private ReusableFiles(Map<Long, String> storedNamesByHash) {
        this.storedNamesByHash = storedNamesByHash;
    }

    /** Reads one sector of each file. {@link ReusedFileVerifier} reads the others after the installation. */
    static ReusableFiles findFiles(Disk disk, Snapshot snapshot, int maxFileCount) {
        DigestReader reader = new DigestReader(disk, snapshot.generation(), name -> ChunkVerifier.NONE);
        String prefix = SnapshotFiles.getDerivedPrefix(snapshot.generation());
        Map<Long, String> names = new LinkedHashMap<>();
        for (DerivedFile file : snapshot.derivedFiles()) {
            if (names.size() < maxFileCount && file.hasCompleteDigest() && reader.hasMatchingLastSector(file)) {
                names.put(file.digest().hash(), prefix + file.name());
            }
        }
        return new ReusableFiles(names);
    }

    Set<Long> getHashes() {
        return Collections.unmodifiableSet(storedNamesByHash.keySet());
    }

    /** Returns the name, in the data directory, of the local file with the contents of {@code peerFile}. */
    String getStoredName(DerivedFile peerFile) {
        return Objects.requireNonNull(storedNamesByHash.get(peerFile.digest().hash()));
    }
}
