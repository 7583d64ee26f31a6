package com.rakestone.venue.ledger;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/**
 * Syncs a ledger from a background thread. Local gateways share the disk's queue, so it syncs early and often: a large
 * write-back would delay every journal write behind it (journal/simulated-venue.md).
 */
public final class LedgerSyncAgent implements Agent {
    private static final int SYNC_THRESHOLD_BYTES = 64 * 1024;
    private static final long MAX_SYNC_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    private final DiskFile file;
    private final NanoClock clock;
    private long syncedLength;
    private long lastSyncTimeNs;

    public LedgerSyncAgent(Disk disk, NanoClock clock) {
        this.clock = clock;
        file = disk.open(Ledger.FILE_NAME, OpenMode.WRITE);
        lastSyncTimeNs = clock.nanoTime();
    }

    @Override
    public int doWork() {
        long length = file.getLength();
        boolean isOverdue = length > syncedLength && clock.nanoTime() - lastSyncTimeNs >= MAX_SYNC_INTERVAL_NS;
        if (!isOverdue && length - syncedLength < SYNC_THRESHOLD_BYTES) {
            return 0;
        }
        file.sync();
        syncedLength = length;
        lastSyncTimeNs = clock.nanoTime();
        return 1;
    }

    @Override
    public void onClose() {
        try (file) {
            file.sync();
        }
    }

    @Override
    public String roleName() {
        return "ledger-sync";
    }
}
