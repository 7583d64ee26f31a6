package com.rakestone.storage.journal;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.disk.Disk;
import java.util.List;

/** How far the segments and archives of a directory continue a position without a gap. */
public final class ContiguousJournal {
    private final List<String> problems;
    private LogPosition lastPosition;
    private long lastWallClockTimeNs;

    /** Reads the journal after {@code start}. */
    public ContiguousJournal(Disk disk, Disk archiveDisk, LogPosition start) {
        lastPosition = start;
        problems = OfflineJournalReader.read(disk, archiveDisk, Math.max(1, start.index()), this::visitBatch)
                .problems();
    }

    public LogPosition getLastPosition() {
        return lastPosition;
    }

    /** Returns the time of the last entry on its primary's clock, or 0 if the files lack that entry. */
    public long getLastWallClockTimeNs() {
        return lastWallClockTimeNs;
    }

    /** Returns the damage that may hide later entries. */
    public List<String> getProblems() {
        return problems;
    }

    private boolean visitBatch(Batch batch) {
        boolean isContiguous = batch.getFirstIndex() <= lastPosition.index() + 1;
        if (isContiguous) {
            lastPosition = new LogPosition(batch.getEpoch(), batch.getLastIndex());
            lastWallClockTimeNs = batch.getWallClockTimeNs();
        }
        return isContiguous;
    }
}
