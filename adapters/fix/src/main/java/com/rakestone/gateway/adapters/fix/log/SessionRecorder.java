package com.rakestone.gateway.adapters.fix.log;

import com.rakestone.fix.SocketBuffers;
import java.nio.ByteBuffer;
import org.agrona.concurrent.AtomicBuffer;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.ringbuffer.RingBuffer;

/** One session's end of the {@link MessageLog}. It never waits: what the queue cannot take is counted as lost. */
public final class SessionRecorder implements SocketBuffers.Recorder {
    // A record of the queue. Its type is one more than the ordinal of its LineType.
    static final int TIME_OFFSET = 0;
    static final int LOST_COUNT_OFFSET = 8;
    static final int SESSION_OFFSET = 16;
    static final int BYTES_OFFSET = 24;

    private final RingBuffer queue;
    private final int sessionId;
    private final EpochNanoClock wallClock;

    /** The reads, writes and connections since the last record that the queue took. */
    private long lostCount;

    SessionRecorder(RingBuffer queue, int sessionId, EpochNanoClock wallClock) {
        this.queue = queue;
        this.sessionId = sessionId;
        this.wallClock = wallClock;
    }

    @Override
    public void recordConnection() {
        appendRecord(LineType.CONNECT, ByteBuffer.allocate(0), 0);
    }

    @Override
    public void recordInput(ByteBuffer buffer, int startOffset) {
        recordBytes(LineType.IN, buffer, startOffset);
    }

    @Override
    public void recordOutput(ByteBuffer buffer, int startOffset) {
        recordBytes(LineType.OUT, buffer, startOffset);
    }

    /** Records the bytes that a read or write has passed: those from {@code startOffset} to the buffer's position. */
    public void recordBytes(LineType direction, ByteBuffer buffer, int startOffset) {
        if (buffer.position() > startOffset) {
            appendRecord(direction, buffer, startOffset);
        }
    }

    @SuppressWarnings("EnumOrdinal") // A record never leaves the process.
    private void appendRecord(LineType type, ByteBuffer buffer, int startOffset) {
        int length = buffer.position() - startOffset;
        int index = queue.tryClaim(type.ordinal() + 1, BYTES_OFFSET + length);
        if (index < 0) {
            lostCount++;
            return;
        }
        AtomicBuffer records = queue.buffer();
        records.putLong(index + TIME_OFFSET, wallClock.nanoTime());
        records.putLong(index + LOST_COUNT_OFFSET, lostCount);
        records.putInt(index + SESSION_OFFSET, sessionId);
        records.putBytes(index + BYTES_OFFSET, buffer, startOffset, length);
        queue.commit(index);
        lostCount = 0;
    }
}
