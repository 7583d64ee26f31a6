package com.rakestone.storage.snapshot;

import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.disk.BytePipe;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.IoRateLimiter;
import org.agrona.concurrent.NanoClock;

/** What snapshot jobs share. */
record SnapshotContext(
        Disk disk, NanoClock clock, StorageOptions options, SnapshotCatalog catalog, Manifest.Owner owner) {
    /** The rate limit for reading a snapshot for a peer, and for installing one. */
    private static final long TRANSFER_BYTES_PER_SECOND = 500L << 20;

    /** By default 4 MiB, or 8 ms at the rate limit: a round trip, plus the idle periods of four threads. */
    private static final int TRANSFER_WINDOW_BUFFER_COUNT = 4;

    IoRateLimiter createTransferRateLimiter() {
        return new IoRateLimiter(clock, TRANSFER_BYTES_PER_SECOND);
    }

    BytePipe createTransferPipe() {
        return new BytePipe(TRANSFER_WINDOW_BUFFER_COUNT * options.getSnapshotBufferLength());
    }

    BytePipe createPipe() {
        return new BytePipe(options.getSnapshotBufferLength());
    }
}
