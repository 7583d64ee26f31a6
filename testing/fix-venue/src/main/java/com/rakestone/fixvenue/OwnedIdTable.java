package com.rakestone.fixvenue;

import java.util.Arrays;

/**
 * Maps an owner and an ID to a non-zero value, with one cache miss for a lookup. It has many shards, so that growth
 * rehashes only a small part of tens of millions of entries at a time.
 */
final class OwnedIdTable {
    static final long ABSENT = 0;

    private static final int SHARD_BITS = 8;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int OWNER = 0;
    private static final int ID = 1;
    private static final int VALUE = 2;
    private static final int ENTRY_LENGTH = 3;
    private static final int MIN_ENTRY_COUNT = 8;

    /** Stands for every shard without an entry. */
    private static final long[] EMPTY_SHARD = new long[ENTRY_LENGTH];

    /** Open addressing with linear probing. */
    private final long[][] shards = new long[1 << SHARD_BITS][];

    private final int[] sizes = new int[shards.length];

    OwnedIdTable() {
        Arrays.fill(shards, EMPTY_SHARD);
    }

    long getValue(long owner, long id) {
        long hash = computeHash(owner, id);
        long[] shard = shards[getShardIndex(hash)];
        return shard[findOffset(shard, hash, owner, id) + VALUE];
    }

    void putValue(long owner, long id, long value) {
        long hash = computeHash(owner, id);
        int shardIndex = getShardIndex(hash);
        if (3L * ENTRY_LENGTH * (sizes[shardIndex] + 1) > 2L * shards[shardIndex].length) {
            growShard(shardIndex);
        }
        long[] shard = shards[shardIndex];
        int offset = findOffset(shard, hash, owner, id);
        sizes[shardIndex] += shard[offset + VALUE] == ABSENT ? 1 : 0;
        shard[offset + OWNER] = owner;
        shard[offset + ID] = id;
        shard[offset + VALUE] = value;
    }

    /** Loads the first entry that a lookup reads into the cache, without a branch. The result is arbitrary. */
    long prefetchEntry(long owner, long id) {
        long hash = computeHash(owner, id);
        long[] shard = shards[getShardIndex(hash)];
        int offset = getFirstOffset(shard, hash);
        return shard[offset + OWNER] + shard[offset + VALUE];
    }

    /** Shards grow by different factors, because they would otherwise all be rehashed within a short time. */
    private void growShard(int shardIndex) {
        long[] oldShard = shards[shardIndex];
        long entryCount = (long) (oldShard.length * (1.75 + 0.5 * shardIndex / shards.length)) / ENTRY_LENGTH;
        long[] shard = new long[Math.toIntExact(Math.max(MIN_ENTRY_COUNT, entryCount) * ENTRY_LENGTH)];
        for (int offset = 0; offset < oldShard.length; offset += ENTRY_LENGTH) {
            if (oldShard[offset + VALUE] != ABSENT) {
                long owner = oldShard[offset + OWNER];
                long id = oldShard[offset + ID];
                System.arraycopy(
                        oldShard, offset, shard, findOffset(shard, computeHash(owner, id), owner, id), ENTRY_LENGTH);
            }
        }
        shards[shardIndex] = shard;
    }

    /** Returns the offset of the key's entry, or of the free entry where it belongs. */
    private static int findOffset(long[] shard, long hash, long owner, long id) {
        int offset = getFirstOffset(shard, hash);
        while (shard[offset + VALUE] != ABSENT && (shard[offset + ID] != id || shard[offset + OWNER] != owner)) {
            offset = offset + ENTRY_LENGTH == shard.length ? 0 : offset + ENTRY_LENGTH;
        }
        return offset;
    }

    /** The offset rises with the hash, so a rehash reads and writes sequentially. */
    private static int getFirstOffset(long[] shard, long hash) {
        return (int) ((Integer.toUnsignedLong((int) hash) * (shard.length / ENTRY_LENGTH)) >>> Integer.SIZE)
                * ENTRY_LENGTH;
    }

    private static int getShardIndex(long hash) {
        return (int) (hash >>> (Long.SIZE - SHARD_BITS));
    }

    private static long computeHash(long owner, long id) {
        long hash = Long.rotateLeft(owner * HASH_MULTIPLIER + id, Integer.SIZE) * HASH_MULTIPLIER;
        hash = (hash ^ (hash >>> Integer.SIZE)) * HASH_MULTIPLIER;
        return hash ^ (hash >>> Integer.SIZE);
    }
}
