package com.rakestone.storage.snapshot;

import com.rakestone.storage.disk.IoRateLimiter;
import java.io.IOException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Snapshot I/O that the background agent does for one other thread. Public methods never block. */
public abstract sealed class SnapshotJob permits SnapshotWriter, SnapshotSender, SnapshotReceiver, ReusedFileVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotJob.class);

    /** The result of a {@link #runStep()} that completed the job. */
    static final int DONE = -1;

    private final IoRateLimiter rateLimiter;
    private volatile SnapshotStatus status = SnapshotStatus.IN_PROGRESS;
    private volatile boolean isAborted;

    SnapshotJob(IoRateLimiter rateLimiter) {
        this.rateLimiter = rateLimiter;
    }

    public final SnapshotStatus getStatus() {
        return status;
    }

    /** Ends the job and removes its partial files. A job that is already in its last step still completes. */
    public final void abort() {
        isAborted = true;
    }

    /** Runs one step if the rate allows. An ending job runs {@code onEnd} before its status changes. */
    final boolean poll(Consumer<SnapshotJob> onEnd) {
        SnapshotStatus outcome = SnapshotStatus.FAILED;
        try {
            if (!isAborted) {
                int byteCount = rateLimiter.isReady() ? runStep() : 0;
                if (byteCount != DONE) {
                    rateLimiter.recordBytes(byteCount);
                    return byteCount > 0;
                }
                outcome = SnapshotStatus.COMPLETED;
            }
        } catch (IOException e) {
            LOG.warn("{} failed: {}", getClass().getSimpleName(), e.getMessage());
        }
        releaseResources();
        onEnd.accept(this);
        status = outcome;
        return true;
    }

    /**
     * Does about one chunk of I/O.
     *
     * @return its cost in bytes, 0 if the job is waiting for the other thread, or {@link #DONE}
     * @throws IOException if the job cannot complete although the disk works
     */
    abstract int runStep() throws IOException;

    abstract void releaseResources();
}
