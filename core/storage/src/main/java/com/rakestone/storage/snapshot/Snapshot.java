package com.rakestone.storage.snapshot;

import com.rakestone.storage.LogPosition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The manifest of the state at one committed batch boundary.
 *
 * @param number orders this replica's snapshots and names their files
 * @param generation the namespace of the derived files; each installed snapshot starts a new one
 * @param allowsFileReuse whether an installation may hard-link a derived file instead of receiving it
 */
public record Snapshot(
        long number,
        long generation,
        LogPosition position,
        long journalTimeNs,
        long stateLength,
        int stateChecksum,
        List<DerivedFile> derivedFiles,
        boolean allowsFileReuse) {
    /** Returns the length of the state and the derived files together. */
    public long getContentLength() {
        return stateLength
                + derivedFiles.stream().mapToLong(DerivedFile::length).sum();
    }

    /**
     * Returns the files that a transfer omits for a receiver that offered {@code offeredHashes}. Each hash is used once,
     * because two links to one file could not be appended to separately.
     */
    List<DerivedFile> listReusedFiles(Set<Long> offeredHashes) {
        Set<Long> unusedHashes = new HashSet<>(offeredHashes);
        List<DerivedFile> reusedFiles = new ArrayList<>();
        for (DerivedFile file : derivedFiles) {
            if (allowsFileReuse
                    && file.hasCompleteDigest()
                    && unusedHashes.remove(file.digest().hash())) {
                reusedFiles.add(file);
            }
        }
        return reusedFiles;
    }

    Snapshot withoutFiles(List<DerivedFile> omittedFiles) {
        List<DerivedFile> files = new ArrayList<>(derivedFiles);
        files.removeAll(new HashSet<>(omittedFiles));
        return new Snapshot(
                number, generation, position, journalTimeNs, stateLength, stateChecksum, files, allowsFileReuse);
    }
}
