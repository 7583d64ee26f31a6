package com.rakestone.peer.floor;

import com.rakestone.peer.harness.CpuPlan;
import com.rakestone.peer.harness.LoadSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One replica's copy of the byte stream: a ring buffer that the network thread fills and a writer thread syncs. Each
 * write takes whatever arrived during the previous one. A position is a count of bytes since the start.
 */
final class ReplicaLog implements MessageHandler {
    private static final int CAPACITY = 8 << 20;
    private static final long BACKGROUND_SYNC_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final ByteBuffer ring = ByteBuffer.allocateDirect(CAPACITY);
    private final boolean isDiskMode;
    private final StageTimestamps readTimes;
    private final StageTimestamps syncStartTimes;
    private final StageTimestamps syncEndTimes;
    private volatile long receivedPosition;
    private volatile long syncedPosition;

    private ReplicaLog(FloorSettings settings) {
        isDiskMode = settings.load().durability() == LoadSettings.Durability.DISK;
        boolean isPrimary = settings.role() == FloorSettings.Role.PRIMARY;
        readTimes = settings.createTimestamps(isPrimary ? Stage.PRIMARY_READ : Stage.STANDBY_READ);
        syncStartTimes = settings.createTimestamps(Stage.SYNC_START);
        syncEndTimes = settings.createTimestamps(Stage.SYNC_END);
    }

    /** Creates the journal file and starts its writer thread. */
    static ReplicaLog openLog(FloorSettings settings) throws IOException {
        ReplicaLog log = new ReplicaLog(settings);
        int replicaIndex = settings.role().replicaIndex;
        JournalFile file = new JournalFile(settings.dataDirectory().resolve("journal-" + replicaIndex));
        CpuPlan cpus = settings.load().cpus();
        cpus.createSyncThreadFactory(replicaIndex)
                .newThread(() -> log.runWriter(file, cpus.createSyncIdleStrategy(replicaIndex)))
                .start();
        return log;
    }

    long getReceivedPosition() {
        return receivedPosition;
    }

    /** Returns the position up to which this replica counts toward a commit. */
    long getDurablePosition() {
        return isDiskMode ? syncedPosition : receivedPosition;
    }

    /** Reads without overwriting unsynced bytes or those from {@code retainedPosition}. Returns the byte count. */
    int receiveBytes(SocketChannel channel, long retainedPosition) throws IOException {
        long position = receivedPosition;
        int length = channel.read(selectRange(position, Math.min(retainedPosition, syncedPosition) + CAPACITY));
        if (length <= 0) {
            return 0;
        }
        readTimes.recordPosition(position + length);
        receivedPosition = position + length;
        return length;
    }

    /** Returns whether {@code length} more bytes would overwrite no unsynced byte and none from {@code retainedPosition}. */
    boolean hasCapacity(int length, long retainedPosition) {
        return receivedPosition + length <= Math.min(retainedPosition, syncedPosition) + CAPACITY;
    }

    /** Appends bytes for which {@link #hasCapacity} was true. */
    @Override
    public void onMessage(int type, MutableDirectBuffer buffer, int offset, int length) {
        long position = receivedPosition;
        int firstLength = getContiguousLength(position, position + length);
        buffer.getBytes(offset, ring.clear(), toOffset(position), firstLength);
        buffer.getBytes(offset + firstLength, ring, 0, length - firstLength);
        receivedPosition = position + length;
    }

    /** Writes as much of the range as the socket accepts. Returns the byte count. */
    int sendBytes(SocketChannel channel, long startPosition, long endPosition) throws IOException {
        return startPosition < endPosition ? channel.write(selectRange(startPosition, endPosition)) : 0;
    }

    private ByteBuffer selectRange(long startPosition, long endPosition) {
        int offset = toOffset(startPosition);
        return ring.clear().position(offset).limit(offset + getContiguousLength(startPosition, endPosition));
    }

    private void runWriter(JournalFile file, IdleStrategy idleStrategy) {
        DirectBuffer source = new UnsafeBuffer(ring);
        try {
            while (true) {
                long position = syncedPosition;
                int length = Math.min(JournalFile.MAX_WRITE_LENGTH, getContiguousLength(position, receivedPosition));
                if (length > 0) {
                    syncStartTimes.recordPosition(position + length);
                    file.appendBytes(source, toOffset(position), length);
                    syncEndTimes.recordPosition(position + length);
                    syncedPosition = position + length;
                }
                if (isDiskMode) {
                    idleStrategy.idle(length);
                } else {
                    LockSupport.parkNanos(BACKGROUND_SYNC_INTERVAL_NS);
                }
            }
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    private static int toOffset(long position) {
        return (int) (position & (CAPACITY - 1));
    }

    private static int getContiguousLength(long startPosition, long endPosition) {
        return (int) Math.min(endPosition - startPosition, CAPACITY - toOffset(startPosition));
    }
}
