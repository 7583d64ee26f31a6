package com.rakestone.simulation.cluster;

import com.rakestone.eventstore.EventStoreCorruptedException;
import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.protocol.sbe.JournalBlockHeaderDecoder;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.Wakeups;
import com.rakestone.storage.disk.StorageException;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.storage.memory.SimulatedCrashException;
import com.rakestone.storage.metadata.MetadataStore;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A gateway's disk. It reports the batches that it syncs, and knows which exceptions its injected faults explain. */
public final class GatewayDisk {
    static final Set<Stage> BLOCKING_STAGES =
            EnumSet.of(Stage.JOURNAL, Stage.STORAGE, Stage.ARCHIVE, Stage.HISTORY, Stage.DISK_LOOKUP);

    private static final String METADATA_FILE = "replica.meta";

    private final List<MemoryDisk> metadataBeforeBitFlips = new ArrayList<>();
    private final MemoryDisk files = new MemoryDisk();
    private final Batch batch = new Batch();
    private long latencyNs;
    private long lastReadyTimeNs;
    private boolean isCrashPowerLoss;
    private boolean mayFailWrites;
    private boolean hasFlippedBit;

    GatewayDisk(Consumer<Batch> syncListener) {
        files.setSyncObserver((name, sectors) -> {
            if (name.startsWith("journal-")) {
                findBatches(sectors, syncListener);
            }
        });
    }

    public MemoryDisk getFiles() {
        return files;
    }

    /** Lets the stages that block on the disk run only once per {@code latency}. */
    public void setLatency(Duration latency) {
        latencyNs = latency.toNanos();
    }

    /** Crashes the process, or its host, inside a later write, sync, rename or deletion. */
    public void crashAtOperation(int operationNumber, boolean isPowerLoss) {
        files.crashAtOperation(operationNumber);
        isCrashPowerLoss = isPowerLoss;
    }

    public void failAtOperation(int operationNumber) {
        files.failAtOperation(operationNumber);
        mayFailWrites = true;
    }

    public void limitFreeSpace(long freeBytes) {
        files.setCapacityBytes(files.getUsedBytes() + freeBytes);
        mayFailWrites = true;
    }

    /** Cancels scheduled crashes and errors, and frees the space. */
    public void clearWriteFaults() {
        files.cancelScheduledFaults();
        files.setCapacityBytes(Long.MAX_VALUE);
        mayFailWrites = false;
    }

    public void flipBit(String fileName, long bitIndex) {
        if (fileName.equals(METADATA_FILE)) {
            metadataBeforeBitFlips.add(files.copySyncedFile(METADATA_FILE));
        }
        files.flipBit(fileName, bitIndex / Byte.SIZE, (int) (bitIndex % Byte.SIZE));
        hasFlippedBit = true;
    }

    /**
     * Returns the promise that survives whether or not the unsynced writes do, or a higher one that a flipped bit
     * destroyed without the running process's knowledge.
     */
    public long readSyncedPromise(ReplicaIdentity identity) {
        long durableEpoch = Math.min(
                readPromise(files.copySyncedFile(METADATA_FILE), identity), readPromise(files.copy(), identity));
        return metadataBeforeBitFlips.stream()
                .mapToLong(copy -> readPromise(copy, identity))
                .reduce(durableEpoch, Math::max);
    }

    public boolean hasFlippedBit() {
        return hasFlippedBit;
    }

    /** A new process reads the damaged file, so it must sync again any promise that it needs. */
    void onProcessStart() {
        metadataBeforeBitFlips.clear();
    }

    boolean isCrashPowerLoss() {
        return isCrashPowerLoss;
    }

    boolean pollReadiness(long nowNs) {
        if (nowNs - lastReadyTimeNs < latencyNs) {
            return false;
        }
        lastReadyTimeNs = nowNs;
        return true;
    }

    /** Returns the cause of {@code failure} that an injected fault explains, or null if the failure is a bug. */
    @Nullable
    Throwable findInjectedCause(Throwable failure) {
        boolean isInjected = failure instanceof SimulatedCrashException
                || (mayFailWrites && failure instanceof StorageException)
                || (hasFlippedBit
                        && (failure instanceof EventStoreCorruptedException
                                || failure instanceof UncheckedIOException));
        if (isInjected) {
            return failure;
        }
        return failure.getCause() == null ? null : findInjectedCause(failure.getCause());
    }

    private static long readPromise(MemoryDisk disk, ReplicaIdentity identity) {
        try (MetadataStore metadata = MetadataStore.open(disk, identity, Wakeups.NONE)) {
            return metadata.get().promisedEpoch();
        }
    }

    /** A block starts at a sector boundary, and each batch in it has its own checksum. */
    private void findBatches(DirectBuffer sectors, Consumer<Batch> listener) {
        int offset = 0;
        while (offset < sectors.capacity()) {
            offset += JournalBlockHeaderDecoder.BLOCK_LENGTH;
            while (batch.wrapAndValidate(sectors, offset, sectors.capacity() - offset)) {
                listener.accept(batch);
                offset = batch.getEndOffset();
            }
            offset = BitUtil.align(offset, files.getSectorLength());
        }
    }
}
