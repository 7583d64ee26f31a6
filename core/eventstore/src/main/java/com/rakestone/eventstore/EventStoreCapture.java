package com.rakestone.eventstore;

import com.rakestone.storage.snapshot.DerivedFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of an {@link EventStore} at one point, for a snapshot. Any thread may use it. While it is open the store
 * releases no file, so close it once the snapshot is complete or abandoned.
 */
public final class EventStoreCapture implements AutoCloseable {
    private final PageLog log;
    private final long pageCount;
    private final EpochReclaimer captures;
    private final int epoch;
    private final AtomicBoolean closed = new AtomicBoolean();
    private volatile @Nullable Contents contents;

    /** State bytes and the files that they refer to. */
    record Contents(ByteBuffer state, List<DerivedFile> files) {}

    EventStoreCapture(PageLog log, EpochReclaimer captures) {
        this.log = log;
        this.captures = captures;
        pageCount = log.getPageCount();
        epoch = captures.enterSection();
    }

    /** Returns whether the background agent has written, but not synced, every byte of the capture's files. */
    public boolean isWritten() {
        return contents != null && log.getWrittenPageCount() >= pageCount;
    }

    /** Returns the argument for {@link EventStore#open}. It has no checksum of its own. Requires {@link #isWritten}. */
    public byte[] getState() {
        ByteBuffer state = getContents().state();
        byte[] bytes = new byte[state.remaining()];
        state.get(0, bytes);
        return bytes;
    }

    /** Returns the files that the state refers to. The listed bytes never change. Requires {@link #isWritten}. */
    public List<DerivedFile> getFiles() {
        return getContents().files();
    }

    @Override
    public void close() {
        if (!closed.getAndSet(true)) {
            captures.exitSection(epoch);
        }
    }

    void setContents(Contents events, Contents index) {
        ByteBuffer state =
                ByteBuffer.allocate(events.state().remaining() + index.state().remaining());
        contents = new Contents(
                state.put(events.state()).put(index.state()).flip(),
                Stream.concat(events.files().stream(), index.files().stream()).toList());
    }

    private Contents getContents() {
        if (!isWritten()) {
            throw new IllegalStateException("The capture at pageCount=" + pageCount + " is not written yet");
        }
        return Objects.requireNonNull(contents);
    }
}
