package com.rakestone.storage.metadata;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.IoCalls;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.agrona.CloseHelper;
import org.agrona.concurrent.AtomicBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's promised epoch and synced position, in memory that survives the process but not a reboot. It proves to
 * a restarted replica that its disk is current. Owned by the replication thread; an update makes no system call.
 *
 * <pre>
 * bytes  0-7    offset of the current slot, or 0 if there is none
 * bytes  8-43   format version, cluster ID, group ID, replica ID, boot ID
 * bytes 48-95   two slots: promised epoch, synced epoch, synced index
 * bytes 96-103  revision of the member table
 * bytes 104-119 monotonic time and journal time of the last append; releases before 0.4.0 do not write them
 * bytes 120-135 the batches' wall-clock time minus their journal time, and the journal time since which that holds
 * bytes 136-151 the primary's journal time minus the local monotonic clock, and minus the local wall clock
 * releases before 0.5.0 do not write the last two
 * </pre>
 */
public final class SyncMarker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SyncMarker.class);
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
    private static final int FORMAT_VERSION = 2;
    private static final int OWNER_OFFSET = 8;
    private static final int OWNER_LENGTH = 36;
    private static final int FIRST_SLOT_OFFSET = 48;
    private static final int SECOND_SLOT_OFFSET = 72;
    private static final int REVISION_OFFSET = 96;
    private static final int APPEND_TIME_OFFSET = 104;
    private static final int APPENDED_JOURNAL_TIME_OFFSET = 112;
    private static final int BATCH_OFFSET_OFFSET = 120;
    private static final int BATCH_OFFSET_START_OFFSET = 128;
    private static final int MONOTONIC_BASE_OFFSET = 136;
    private static final int WALL_BASE_OFFSET = 144;
    private static final int LENGTH = 152;

    /** Exceeds the time between a primary's readings of its two clocks, unless its thread was preempted. */
    private static final long MAX_OFFSET_JITTER_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final int LOCK_ATTEMPT_COUNT = 100;
    private static final long LOCK_RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final AtomicBuffer buffer;
    private @Nullable FileChannel lockedChannel;

    private SyncMarker(ByteBuffer memory, ReplicaIdentity identity, UUID bootId) {
        buffer = new UnsafeBuffer(memory);
        ByteBuffer owner = ByteBuffer.allocate(OWNER_LENGTH)
                .putInt(FORMAT_VERSION)
                .putLong(identity.clusterId())
                .putInt(identity.groupId())
                .putInt(identity.replicaId())
                .putLong(bootId.getMostSignificantBits())
                .putLong(bootId.getLeastSignificantBits())
                .flip();
        if (!owner.equals(memory.slice(OWNER_OFFSET, OWNER_LENGTH))) {
            delete();
            buffer.putBytes(OWNER_OFFSET, owner, OWNER_LENGTH);
        }
    }

    /**
     * As {@link #open}, but fails while another process holds {@code dataDisk}. Otherwise that process could exit in
     * between, and leave its successor the directory without the sync marker.
     */
    public static SyncMarker openForDisk(Disk dataDisk, Path directory, ReplicaIdentity identity) {
        try (Disk.Lock lock = dataDisk.lock()) {
            return open(directory, identity);
        }
    }

    /**
     * Maps the replica's sync marker file in {@code directory}, a tmpfs outside the data directory. On a host without that
     * directory or a boot ID, the sync marker ends with the process, so every start recovers from both peers.
     */
    public static SyncMarker open(Path directory, ReplicaIdentity identity) {
        if (!Files.isDirectory(directory) || !Files.isReadable(BOOT_ID_FILE)) {
            LOG.warn("{} or {} is missing, so every restart will wait for both peers", directory, BOOT_ID_FILE);
            return inMemory(identity);
        }
        String bootId = IoCalls.call(
                "read", BOOT_ID_FILE, () -> Files.readAllLines(BOOT_ID_FILE).get(0));
        return open(directory, identity, UUID.fromString(bootId));
    }

    static SyncMarker open(Path directory, ReplicaIdentity identity, UUID bootId) {
        Path path = getPath(directory, identity);
        return IoCalls.call("map", path, () -> mapFile(path, identity, bootId));
    }

    /** Two processes that shared a sync marker would both trust their disks, so the second gets none. */
    private static SyncMarker mapFile(Path path, ReplicaIdentity identity, UUID bootId) throws IOException {
        FileChannel channel = FileChannel.open(
                path,
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                LinkOption.NOFOLLOW_LINKS);
        if (!acquireLock(channel)) {
            channel.close();
            LOG.warn("Another process of this replica holds {}, so this one recovers from both peers", path);
            return inMemory(identity);
        }
        try {
            allocateMemory(channel);
        } catch (IOException failure) {
            Files.delete(path);
            channel.close();
            LOG.warn("Cannot write {}, so every restart will wait for both peers: {}", path, failure.getMessage());
            return inMemory(identity);
        }
        SyncMarker syncMarker =
                new SyncMarker(channel.map(FileChannel.MapMode.READ_WRITE, 0, LENGTH), identity, bootId);
        syncMarker.lockedChannel = channel;
        return syncMarker;
    }

    /** Rewrites the contents. On a full tmpfs that fails with an exception, and the first access to a mapping with SIGBUS. */
    private static void allocateMemory(FileChannel channel) throws IOException {
        ByteBuffer contents = ByteBuffer.allocate(LENGTH);
        channel.read(contents, 0);
        channel.write(contents.clear(), 0);
    }

    /** An exiting process releases its data directory shortly before its sync marker. */
    private static boolean acquireLock(FileChannel channel) throws IOException {
        for (int attempt = 0; attempt < LOCK_ATTEMPT_COUNT; attempt++) {
            if (channel.tryLock() != null) {
                return true;
            }
            LockSupport.parkNanos(LOCK_RETRY_INTERVAL_NS);
        }
        return false;
    }

    /** Returns a sync marker that lasts as long as the object. A simulated reboot calls {@link #delete()}. */
    public static SyncMarker inMemory(ReplicaIdentity identity) {
        return new SyncMarker(ByteBuffer.allocate(LENGTH), identity, new UUID(0, 0));
    }

    /** Deletes the sync marker of a data directory that is being created anew, which would otherwise count as rolled back. */
    public static void deleteFile(Path directory, ReplicaIdentity identity) {
        Path path = getPath(directory, identity);
        IoCalls.run("delete", path, () -> Files.deleteIfExists(path));
    }

    public static Path getPath(Path directory, ReplicaIdentity identity) {
        return directory.resolve("rakestone-%016x-%d-%d.witness"
                .formatted(identity.clusterId(), identity.groupId(), identity.replicaId()));
    }

    /** Returns whether this replica updated the sync marker since the host booted and has not deleted it. */
    public boolean isValid() {
        long slotOffset = buffer.getLong(0);
        return slotOffset == FIRST_SLOT_OFFSET || slotOffset == SECOND_SLOT_OFFSET;
    }

    public long getPromisedEpoch() {
        return buffer.getLong(getSlotOffset());
    }

    public LogPosition getSyncedPosition() {
        int slotOffset = getSlotOffset();
        return new LogPosition(buffer.getLong(slotOffset + Long.BYTES), buffer.getLong(slotOffset + 2 * Long.BYTES));
    }

    /** Fills the unused slot and then selects it, so that a process killed in between leaves the previous values. */
    public void update(long promisedEpoch, long syncedEpoch, long syncedIndex) {
        int slotOffset = buffer.getLong(0) == FIRST_SLOT_OFFSET ? SECOND_SLOT_OFFSET : FIRST_SLOT_OFFSET;
        buffer.putLong(slotOffset, promisedEpoch);
        buffer.putLong(slotOffset + Long.BYTES, syncedEpoch);
        buffer.putLong(slotOffset + 2 * Long.BYTES, syncedIndex);
        buffer.putLongVolatile(0, slotOffset);
    }

    /** Returns the {@link MemberTable#computeRevision revision} of the synced member table. */
    public long getMembersRevision() {
        return buffer.getLong(REVISION_OFFSET);
    }

    public void setMembersRevision(long revision) {
        buffer.putLongVolatile(REVISION_OFFSET, revision);
    }

    /** A process that is killed between the writes leaves too late a monotonic time, which is safe. */
    public void recordAppend(long journalTimeNs, long wallClockNs, long monotonicNs) {
        buffer.putLong(APPEND_TIME_OFFSET, monotonicNs);
        long startTimeNs = buffer.getLong(BATCH_OFFSET_START_OFFSET);
        if (startTimeNs == 0
                || startTimeNs > journalTimeNs
                || Math.abs(wallClockNs - journalTimeNs - buffer.getLong(BATCH_OFFSET_OFFSET)) > MAX_OFFSET_JITTER_NS) {
            buffer.putLongRelease(BATCH_OFFSET_START_OFFSET, journalTimeNs);
            buffer.putLongRelease(BATCH_OFFSET_OFFSET, wallClockNs - journalTimeNs);
        }
        buffer.putLongRelease(APPENDED_JOURNAL_TIME_OFFSET, journalTimeNs);
    }

    /** Returns a monotonic time of this boot by which the entry with {@code journalTimeNs} existed, if one is recorded. */
    public OptionalLong findAppendTimeNs(long journalTimeNs) {
        long appendedTimeNs = buffer.getLong(APPENDED_JOURNAL_TIME_OFFSET);
        return appendedTimeNs != 0 && appendedTimeNs >= journalTimeNs
                ? OptionalLong.of(buffer.getLong(APPEND_TIME_OFFSET))
                : OptionalLong.empty();
    }

    /** Returns the wall-clock time minus the journal time of the batch with {@code journalTimeNs}, if that is recorded. */
    public OptionalLong findWallClockOffsetNs(long journalTimeNs) {
        // A crash or a truncation can remove later batches, which may have had another offset.
        long startTimeNs = buffer.getLong(BATCH_OFFSET_START_OFFSET);
        return startTimeNs != 0
                        && startTimeNs <= journalTimeNs
                        && findAppendTimeNs(journalTimeNs).isPresent()
                ? OptionalLong.of(buffer.getLong(BATCH_OFFSET_OFFSET))
                : OptionalLong.empty();
    }

    /** Records the primary's journal time minus each of this host's clocks. The first has its sign bit inverted, so that 0 is no record. */
    public void recordClockBases(long monotonicBaseNs, long wallBaseNs) {
        buffer.putLong(WALL_BASE_OFFSET, wallBaseNs);
        buffer.putLongRelease(MONOTONIC_BASE_OFFSET, monotonicBaseNs ^ Long.MIN_VALUE);
    }

    public boolean hasClockBases() {
        return buffer.getLong(MONOTONIC_BASE_OFFSET) != 0;
    }

    public long getMonotonicBaseNs() {
        return buffer.getLong(MONOTONIC_BASE_OFFSET) ^ Long.MIN_VALUE;
    }

    public long getWallBaseNs() {
        return buffer.getLong(WALL_BASE_OFFSET);
    }

    /** Makes the sync marker invalid until the next update. */
    public void delete() {
        buffer.putLong(APPENDED_JOURNAL_TIME_OFFSET, 0);
        buffer.putLongVolatile(0, 0);
    }

    /** Releases the file's lock. Its contents remain. */
    @Override
    public void close() {
        CloseHelper.close(lockedChannel);
    }

    private int getSlotOffset() {
        if (!isValid()) {
            throw new IllegalStateException("The sync marker is not valid");
        }
        return (int) buffer.getLong(0);
    }
}
