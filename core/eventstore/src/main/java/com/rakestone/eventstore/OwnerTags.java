package com.rakestone.eventstore;

/**
 * The 16 bits in each page and filter block that name the group which wrote it. Another group's file has valid checksums
 * and positions, and would make every used ID look new.
 */
public final class OwnerTags {
    /** The tag of what a release before 0.5.0 has written. Every group accepts it. */
    static final short NONE = 0;

    private static final int TAG_COUNT = 0xFFFF;

    private OwnerTags() {}

    /** The groups of one cluster have different tags. */
    public static short computeTag(long clusterId, int groupId) {
        return (short) (1 + (Math.floorMod(IdHash.mixBits(clusterId), TAG_COUNT) + groupId) % TAG_COUNT);
    }

    static void requireOwnTag(short storedTag, short ownTag, String fileName, long fileOffset) {
        if (storedTag != ownTag && storedTag != NONE) {
            throw new EventStoreCorruptedException(fileName, fileOffset, "another group or cluster has written it");
        }
    }
}
