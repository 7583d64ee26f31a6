package com.rakestone.acceptor;

import java.util.function.IntUnaryOperator;

/** Chains {@link Arena} entries by hash, newest first. Each insertion splits one bucket (linear hashing), so none pauses to rehash. */
final class HashIndex {
    private final Arena arena;
    private final int nextField;
    private final IntUnaryOperator hashOfEntry;
    private final AddressArray buckets;
    private int bucketCount = 1;

    /** An entry's int at {@code nextField} links its chain. */
    HashIndex(Arena arena, int nextField, IntUnaryOperator hashOfEntry) {
        this.arena = arena;
        this.nextField = nextField;
        this.hashOfEntry = hashOfEntry;
        buckets = new AddressArray(arena);
    }

    void addEntry(int entry) {
        splitBucket();
        int bucket = getBucket(hashOfEntry.applyAsInt(entry));
        arena.putInt(entry, nextField, buckets.getAddress(bucket));
        buckets.setAddress(bucket, entry);
    }

    /** Returns the start of the chain that has every entry with {@code hash}. */
    int getFirstEntry(int hash) {
        return buckets.getAddress(getBucket(hash));
    }

    int getNextEntry(int entry) {
        return arena.getInt(entry, nextField);
    }

    private int getBucket(int hash) {
        int highBit = Integer.highestOneBit(bucketCount);
        int bucket = hash & (2 * highBit - 1);
        return bucket < bucketCount ? bucket : bucket - highBit;
    }

    private void splitBucket() {
        int oldBucket = bucketCount - Integer.highestOneBit(bucketCount);
        int entry = buckets.getAddress(oldBucket);
        buckets.setAddress(oldBucket, Arena.NONE);
        bucketCount++;
        int oldTail = Arena.NONE;
        int newTail = Arena.NONE;
        while (entry != Arena.NONE) {
            int next = getNextEntry(entry);
            int bucket = getBucket(hashOfEntry.applyAsInt(entry));
            if (bucket == oldBucket) {
                oldTail = appendEntry(bucket, oldTail, entry);
            } else {
                newTail = appendEntry(bucket, newTail, entry);
            }
            entry = next;
        }
    }

    /** Returns the new tail. */
    private int appendEntry(int bucket, int tail, int entry) {
        arena.putInt(entry, nextField, Arena.NONE);
        if (tail == Arena.NONE) {
            buckets.setAddress(bucket, entry);
        } else {
            arena.putInt(tail, nextField, entry);
        }
        return entry;
    }
}
