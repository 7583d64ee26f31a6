package com.rakestone.gateway.state;

import com.rakestone.engine.table.SnapshotCursor;
import com.rakestone.eventstore.EventStoreCapture;
import com.rakestone.storage.snapshot.SnapshotStatus;
import com.rakestone.storage.snapshot.SnapshotWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Streams one snapshot to its writer: the engine's state, then the event store's. Both
 * were captured at the same index. It completes only once a peer has confirmed the state, so no snapshot is diverged.
 */
final class SnapshotCapture implements AutoCloseable {
    private static final int STEP_LENGTH = 16 * 1024;

    /** A busy stage has few, long duty cycles, so one step in each would take longer than the snapshot interval. */
    private static final int SCANNED_ROWS_PER_ENTRY = 8;

    private final SnapshotWriter writer;
    private final SnapshotCursor engineCursor;
    private final CompletableFuture<EventStoreCapture> eventCapture;
    private final BooleanSupplier isStateConfirmed;
    private final Executor encoder;
    private final UnsafeBuffer stepBuffer = new UnsafeBuffer(new byte[STEP_LENGTH]);
    private @Nullable DirectBuffer eventState;
    private int eventStateOffset;

    /** While it is set, a task of {@link #encoder} owns {@link #stepBuffer} and supplies the writer. */
    private volatile boolean isEncoding;

    SnapshotCapture(
            SnapshotWriter writer,
            SnapshotCursor engineCursor,
            CompletableFuture<EventStoreCapture> eventCapture,
            BooleanSupplier isStateConfirmed,
            Executor encoder) {
        this.encoder = encoder;
        this.isStateConfirmed = isStateConfirmed;
        this.writer = writer;
        this.engineCursor = engineCursor;
        this.eventCapture = eventCapture;
    }

    /** Follows a duty cycle that has applied {@code entryCount} entries. Returns the work count. */
    int poll(int entryCount) {
        int rowCount = scanRows(entryCount * SCANNED_ROWS_PER_ENTRY);
        if (rowCount > 0 || isEncoding) {
            return rowCount;
        }
        int maxLength = getStepLength();
        if (maxLength == 0) {
            return 0;
        }
        if (!engineCursor.isComplete()) {
            isEncoding = true;
            encoder.execute(this::encodeRows);
            return 0;
        }
        return eventCapture.isDone() && eventCapture.join().isWritten() && isStateConfirmed.getAsBoolean()
                ? writeEventState(maxLength)
                : 0;
    }

    boolean isFinished() {
        return !isEncoding && writer.getStatus() != SnapshotStatus.IN_PROGRESS;
    }

    /** Releases both captures, and abandons the snapshot unless it is finished. */
    @Override
    public void close() {
        writer.abort();
        engineCursor.close();
        var unused = eventCapture.thenAccept(EventStoreCapture::close);
    }

    /** Takes at least one step, and stops early if the writer is behind. */
    private int scanRows(int minRowCount) {
        int rowCount = 0;
        int stepRowCount;
        do {
            stepRowCount = engineCursor.scanRows();
            rowCount += stepRowCount;
        } while (stepRowCount > 0 && rowCount < minRowCount);
        return rowCount;
    }

    private int getStepLength() {
        return Math.min(STEP_LENGTH, writer.getWritableLength());
    }

    /** Ends after one fill of the writer's buffer, so that the thread also gets to write the event store. */
    private void encodeRows() {
        int remainingLength = writer.getWritableLength();
        int length;
        do {
            length = engineCursor.readScannedBytes(stepBuffer, 0, Math.min(STEP_LENGTH, remainingLength));
            remainingLength -= writeBytes(stepBuffer, 0, length);
        } while (length > 0);
        isEncoding = false;
    }

    private int writeEventState(int maxLength) {
        if (eventState == null) {
            eventState = new UnsafeBuffer(eventCapture.join().getState());
        }
        int length = Math.min(maxLength, eventState.capacity() - eventStateOffset);
        eventStateOffset += writeBytes(eventState, eventStateOffset, length);
        if (length > 0 && eventStateOffset == eventState.capacity()) {
            writer.finish(eventCapture.join().getFiles());
        }
        return length;
    }

    private int writeBytes(DirectBuffer source, int offset, int length) {
        if (length > 0 && !writer.offer(source, offset, length)) {
            throw new IllegalStateException(
                    "the snapshot writer refused " + length + " bytes within its writable length");
        }
        return length;
    }
}
