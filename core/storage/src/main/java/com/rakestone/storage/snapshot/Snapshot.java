package com.rakestone.storage.snapshot;

import com.rakestone.storage.LogPosition;
import java.util.List;

/**
 * The manifest of the state at one committed batch boundary.
 *
 * @param number orders this replica's snapshots and names their files
 * @param generation the namespace of the derived files; each installed snapshot starts a new one
 */
public record Snapshot(
        long number,
        long generation,
        LogPosition position,
        long journalTimeNs,
        long stateLength,
        int stateChecksum,
        List<DerivedFile> derivedFiles) {
    /** Returns the length of the state and the derived files together. */
    public long getContentLength() {
        return stateLength
                + derivedFiles.stream().mapToLong(DerivedFile::length).sum();
    }
}
