package com.rakestone.storage.memory;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The contents of an in-memory file, with the undo records that a power loss applies. */
final class Inode {
    private final int sectorLength;

    /** The last synced contents of each modified sector, by file offset. */
    private final TreeMap<Integer, byte[]> syncedSectors = new TreeMap<>();

    /** Whole sectors; zero from {@code length} on. */
    private byte[] bytes = new byte[0];

    private int length;
    private int syncedLength;

    /** The numbers of the disk operations that stand for the file's mtime and ctime. */
    long writeOperation;

    long changeOperation;

    Inode(int sectorLength) {
        this.sectorLength = sectorLength;
    }

    int getLength() {
        return length;
    }

    int read(long offset, ByteBuffer target) {
        if (offset >= length) {
            return 0;
        }
        int readLength = (int) Math.min(target.remaining(), length - offset);
        target.put(bytes, (int) offset, readLength);
        return readLength;
    }

    DirectBuffer getView(int offset, int viewLength) {
        Objects.checkFromIndexSize(offset, viewLength, length);
        return new UnsafeBuffer(bytes, offset, viewLength);
    }

    void write(int offset, ByteBuffer source) {
        int end = offset + source.remaining();
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, BitUtil.align(end, sectorLength)));
        }
        saveSyncedSectors(offset, end);
        source.get(bytes, offset, end - offset);
        length = Math.max(length, end);
    }

    void truncate(int newLength) {
        if (newLength < length) {
            saveSyncedSectors(newLength, length);
            Arrays.fill(bytes, newLength, length, (byte) 0);
            length = newLength;
        }
    }

    private void saveSyncedSectors(int start, int end) {
        for (int offset = start & -sectorLength; offset < end; offset += sectorLength) {
            syncedSectors.computeIfAbsent(offset, key -> Arrays.copyOfRange(bytes, key, key + sectorLength));
        }
    }

    /** Passes the range that this call makes durable to {@code observer}. */
    void sync(Consumer<DirectBuffer> observer) {
        if (!syncedSectors.isEmpty()) {
            int start = syncedSectors.firstKey();
            observer.accept(new UnsafeBuffer(bytes, start, syncedSectors.lastKey() + sectorLength - start));
        }
        syncedSectors.clear();
        syncedLength = length;
    }

    /** Reverts none, about half or all of the unsynced sectors, and possibly the length. */
    void losePower(RandomGenerator random, Consumer<DirectBuffer> observer) {
        int lossPercent = 50 * random.nextInt(3);
        syncedSectors.forEach((offset, sector) -> {
            if (random.nextInt(100) < lossPercent) {
                System.arraycopy(sector, 0, bytes, offset, sectorLength);
            }
        });
        if (random.nextInt(100) < lossPercent) {
            length = syncedLength;
        }
        Arrays.fill(bytes, length, bytes.length, (byte) 0);
        sync(observer);
    }

    void flipBit(int offset, int bit) {
        bytes[Objects.checkIndex(offset, length)] ^= (byte) (1 << bit);
    }

    /** Returns a copy without the unsynced writes. */
    Inode copySynced() {
        Inode copy = copy();
        syncedSectors.forEach((offset, sector) -> System.arraycopy(sector, 0, copy.bytes, offset, sectorLength));
        copy.length = syncedLength;
        copy.syncedLength = syncedLength;
        return copy;
    }

    /** Returns a synced copy of the current contents. */
    Inode copy() {
        Inode copy = new Inode(sectorLength);
        copy.bytes = bytes.clone();
        copy.length = length;
        copy.syncedLength = length;
        return copy;
    }
}
