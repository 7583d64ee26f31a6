package com.rakestone.storage.memory;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.disk.StorageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;

/**
 * A deterministic in-memory disk with fault injection, for tests and the simulator. Single-threaded.
 *
 * <p>A process crash invalidates open files and the lock, and keeps every write. A power loss also reverts a random
 * subset of each file's unsynced sectors and a random suffix of the unsynced directory changes.
 *
 * <p>An <i>operation</i> is a creation, write, truncation, sync, rename or deletion. A synced write counts as two.
 */
public final class MemoryDisk implements Disk {
    private static final int DEFAULT_SECTOR_LENGTH = 128;
    private static final int SECTORS_PER_CHUNK = 16;
    private static final long NEVER = -1;

    private final int sectorLength;

    /** The directory before each unsynced change, oldest first. */
    private final List<TreeMap<String, Inode>> earlierDirectories = new ArrayList<>();

    private TreeMap<String, Inode> directory = new TreeMap<>();
    private long capacityBytes = Long.MAX_VALUE;
    private long operationCount;
    private long crashOperation = NEVER;
    private long failedOperation = NEVER;
    private int processNumber;
    private boolean isLocked;
    private BiConsumer<String, DirectBuffer> syncObserver = (name, sectors) -> {};

    public MemoryDisk() {
        this(DEFAULT_SECTOR_LENGTH);
    }

    /** Creates a disk whose {@code sectorLength} is a power of two, at least 64. */
    public MemoryDisk(int sectorLength) {
        this.sectorLength = sectorLength;
    }

    /** Sets what receives a file's name and its modified sectors at the moment that they become durable. */
    public void setSyncObserver(BiConsumer<String, DirectBuffer> syncObserver) {
        this.syncObserver = syncObserver;
    }

    /** Crashes the process instead of running the n-th operation from now (from 1), which throws. */
    public void crashAtOperation(long n) {
        crashOperation = operationCount + n;
    }

    /** Fails the n-th operation from now (from 1) with an I/O error. */
    public void failAtOperation(long n) {
        failedOperation = operationCount + n;
    }

    public void cancelScheduledFaults() {
        crashOperation = NEVER;
        failedOperation = NEVER;
    }

    public long getOperationCount() {
        return operationCount;
    }

    /** Ends the current process and cancels scheduled faults. A new process may use the disk at once. */
    public void crashProcess() {
        processNumber++;
        isLocked = false;
        cancelScheduledFaults();
    }

    public void losePower(RandomGenerator random) {
        crashProcess();
        earlierDirectories.add(directory);
        directory = earlierDirectories.get(random.nextInt(earlierDirectories.size()));
        earlierDirectories.clear();
        directory.forEach((name, inode) -> inode.losePower(random, getSyncObserver(name)));
    }

    public void flipBit(String name, long fileOffset, int bit) {
        getInode(name).flipBit(Math.toIntExact(fileOffset), bit);
    }

    /** Makes every write fail that would grow the files' total length beyond {@code capacityBytes}. */
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public long getUsedBytes() {
        return directory.values().stream()
                .distinct()
                .mapToLong(Inode::getLength)
                .sum();
    }

    /** Crashes the process and deletes every file. */
    public void wipe() {
        rollBackTo(new MemoryDisk(sectorLength));
    }

    /** Returns an independent, fully synced disk with the current files. */
    public MemoryDisk copy() {
        MemoryDisk copy = new MemoryDisk(sectorLength);
        directory.forEach((name, inode) -> copy.directory.put(name, inode.copy()));
        return copy;
    }

    /** Returns an independent disk with only what every power loss would keep of the file {@code name}. */
    public MemoryDisk copySyncedFile(String name) {
        MemoryDisk copy = new MemoryDisk(sectorLength);
        Inode inode = (earlierDirectories.isEmpty() ? directory : earlierDirectories.get(0)).get(name);
        if (inode != null) {
            copy.directory.put(name, inode.copySynced());
        }
        return copy;
    }

    /** Crashes the process and replaces every file with those of an earlier {@link #copy()}. */
    public void rollBackTo(MemoryDisk backup) {
        crashProcess();
        earlierDirectories.clear();
        directory = backup.copy().directory;
        directory.forEach((name, inode) -> syncObserver.accept(name, inode.getView(0, inode.getLength())));
    }

    @Override
    public DiskFile open(String name, OpenMode mode) {
        if (mode.isWritable() && !exists(name)) {
            beginDirectoryChange(name);
            directory.put(name, new Inode(sectorLength));
        }
        return new MemoryFile(this, name, getInode(name), mode);
    }

    @Override
    public boolean exists(String name) {
        return directory.containsKey(name);
    }

    @Override
    public List<String> list(String prefix) {
        return List.copyOf(
                directory.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
    }

    @Override
    public void rename(String sourceName, String targetName) {
        Inode inode = getInode(sourceName);
        beginDirectoryChange(sourceName);
        inode.changeOperation = operationCount;
        directory.remove(sourceName);
        directory.put(targetName, inode);
    }

    @Override
    public void createLink(String existingName, String linkName) {
        Inode inode = getInode(existingName);
        if (exists(linkName)) {
            throw new StorageException("Cannot create the link " + linkName + ": File exists");
        }
        beginDirectoryChange(linkName);
        inode.changeOperation = operationCount;
        directory.put(linkName, inode);
    }

    @Override
    public int getLinkCount(String name) {
        return Collections.frequency(directory.values(), getInode(name));
    }

    @Override
    public boolean hasChangedSince(String name, String referenceName) {
        return getInode(name).changeOperation >= getInode(referenceName).writeOperation;
    }

    @Override
    public void delete(String name) {
        if (exists(name)) {
            beginDirectoryChange(name);
            directory.remove(name);
        }
    }

    @Override
    public void syncDirectory() {
        beginOperation("the directory");
        earlierDirectories.clear();
    }

    @Override
    public long getFreeBytes() {
        return capacityBytes == Long.MAX_VALUE ? capacityBytes : Math.max(0, capacityBytes - getUsedBytes());
    }

    @Override
    public int getSectorLength() {
        return sectorLength;
    }

    @Override
    public int getChunkLength() {
        return SECTORS_PER_CHUNK * sectorLength;
    }

    @Override
    public ByteBuffer allocateBuffer(int capacity) {
        return ByteBuffer.allocate(BitUtil.align(capacity, sectorLength));
    }

    @Override
    public Lock lock() {
        if (isLocked) {
            throw new StorageException("Data directory " + this + " is in use");
        }
        isLocked = true;
        int owner = processNumber;
        return () -> isLocked &= owner != processNumber;
    }

    @Override
    public String toString() {
        return "(memory)";
    }

    Consumer<DirectBuffer> getSyncObserver(String name) {
        return sectors -> syncObserver.accept(name, sectors);
    }

    int getProcessNumber() {
        return processNumber;
    }

    void beginOperation(String target) {
        operationCount++;
        if (operationCount == crashOperation) {
            crashProcess();
            throw new SimulatedCrashException();
        }
        if (operationCount == failedOperation) {
            throw new StorageException("Cannot modify " + target + ": Input/output error");
        }
    }

    private void beginDirectoryChange(String name) {
        beginOperation(name);
        earlierDirectories.add(new TreeMap<>(directory));
    }

    private Inode getInode(String name) {
        Inode inode = directory.get(name);
        if (inode == null) {
            throw new StorageException("Cannot open " + name + ": No such file");
        }
        return inode;
    }
}
