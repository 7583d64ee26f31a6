package com.rakestone.eventstore;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;

/** A direct-mapped cache of immutable pages. Each slot has a sequence lock, so no thread waits for another. */
final class PageCache {
    static final long MISS = -1;

    private final int pageLength;

    private final long[] keys;

    /** Odd while the slot is being written. */
    private final AtomicLongArray versions;

    private byte[] pages;

    PageCache(int pageLength, int slotCount) {
        this.pageLength = pageLength;
        pages = new byte[Math.multiplyExact(pageLength, slotCount)];
        keys = new long[slotCount];
        versions = new AtomicLongArray(slotCount);
        Arrays.fill(keys, -1);
    }

    /** No thread may use the cache concurrently, and none may store a page afterwards. */
    void releaseMemory() {
        Arrays.fill(keys, -1);
        pages = new byte[0];
    }

    /** Stores {@code page} in slot {@code key % slotCount}, unless another thread is writing that slot. */
    void putPage(long key, Page page) {
        int slot = (int) (key % keys.length);
        long version = versions.get(slot) & ~1L;
        if (versions.compareAndSet(slot, version, version + 1)) {
            VarHandle.storeStoreFence();
            keys[slot] = key;
            System.arraycopy(page.bytes, 0, pages, slot * pageLength, pageLength);
            versions.setRelease(slot, version + 2);
        }
    }

    /** Searches an inner page without copying it. Returns {@link TreeKey#findChild} or {@link #MISS}. */
    long findChild(long key, TreeKey treeKey, long maxKey) {
        int slot = (int) (key % keys.length);
        long version = versions.getAcquire(slot) & ~1L;
        if (keys[slot] != key) {
            return MISS;
        }
        long childNumber = treeKey.findChild(pages, slot * pageLength, pageLength, maxKey);
        VarHandle.acquireFence();
        return versions.get(slot) == version ? childNumber : MISS;
    }

    /** Copies a page into {@code target}. Returns false on a miss, which leaves {@code target} undefined. */
    boolean copyPage(long key, Page target) {
        int slot = (int) (key % keys.length);
        long version = versions.getAcquire(slot) & ~1L;
        if (keys[slot] != key) {
            return false;
        }
        target.copyFrom(pages, slot * pageLength);
        VarHandle.acquireFence();
        return versions.get(slot) == version;
    }
}
