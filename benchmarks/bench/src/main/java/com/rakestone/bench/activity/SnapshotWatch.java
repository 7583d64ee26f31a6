package com.rakestone.bench.activity;

import com.rakestone.bench.support.Waits;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.storage.disk.StorageException;
import com.rakestone.storage.snapshot.SnapshotFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Finds when one gateway writes snapshots. It lists the data directory, since a status request costs the order path. */
public final class SnapshotWatch {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private SnapshotWatch() {}

    /** Blocks until {@code endTimeNs}. A period starts one poll early, so that it includes the state's capture. */
    public static List<ActivityPeriod> recordSnapshots(Path dataDirectory, long endTimeNs) {
        SnapshotFiles files = new SnapshotFiles(new FileSystemDisk(dataDirectory));
        List<ActivityPeriod> periods = new ArrayList<>();
        long lastIdleTimeNs = System.nanoTime();
        boolean wasWriting = false;
        while (lastIdleTimeNs < endTimeNs) {
            Waits.sleepFor(POLL_INTERVAL);
            long nowNs = System.nanoTime();
            boolean isWriting = nowNs < endTimeNs && isWritingSnapshot(files);
            if (!isWriting) {
                if (wasWriting) {
                    periods.add(new ActivityPeriod(Activity.SNAPSHOT, lastIdleTimeNs, nowNs));
                }
                lastIdleTimeNs = nowNs;
            }
            wasWriting = isWriting;
        }
        return periods;
    }

    private static boolean isWritingSnapshot(SnapshotFiles files) {
        try {
            return files.hasIncompleteSnapshot();
        } catch (StorageException directoryReplacedByFault) {
            return false;
        }
    }
}
