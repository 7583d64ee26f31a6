package com.rakestone.gateway;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.StorageException;
import com.rakestone.storage.metadata.CommitPositionFile;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link CommitPositionFile} current, on a thread of its own so that no stage waits for that write. */
final class CommitPositionRecorder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CommitPositionRecorder.class);

    private static final long INTERVAL_MS = 100;
    private static final long TIMEOUT_MS = 500;

    private final CommitPositionFile file;
    private final Supplier<CompletableFuture<LogPosition>> positionSource;
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor(task -> {
        Thread thread = new Thread(task, "commit-position");
        thread.setDaemon(true);
        return thread;
    });
    private CompletableFuture<LogPosition> request = CompletableFuture.completedFuture(LogPosition.NONE);
    private LogPosition recordedPosition = LogPosition.NONE;
    private boolean isFailureLogged;

    CommitPositionRecorder(Disk disk, Supplier<CompletableFuture<LogPosition>> positionSource) {
        file = new CommitPositionFile(disk);
        this.positionSource = positionSource;
    }

    void start() {
        var unused = scheduler.scheduleWithFixedDelay(this::recordPosition, 0, INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Records the last position if its source still answers. */
    @Override
    public void close() {
        CompletableFuture.runAsync(this::recordPosition, scheduler)
                .exceptionally(failure -> null)
                .completeOnTimeout(null, TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
        scheduler.shutdown();
    }

    private void recordPosition() {
        if (request.isDone()) {
            request = positionSource.get();
        }
        LogPosition position = request.exceptionally(failure -> LogPosition.NONE)
                .completeOnTimeout(LogPosition.NONE, TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
        try {
            if (recordedPosition.equals(LogPosition.NONE)) {
                // A restarted replica knows less than its file until it has a primary.
                recordedPosition = file.readPosition().orElse(LogPosition.NONE);
            }
            if (position.compareTo(recordedPosition) > 0) {
                file.writePosition(position);
                recordedPosition = position;
            }
        } catch (StorageException failure) {
            if (!isFailureLogged) {
                isFailureLogged = true;
                LOG.warn("The audit of this replica alone will omit its latest entries: {}", failure.getMessage());
            }
        }
    }
}
