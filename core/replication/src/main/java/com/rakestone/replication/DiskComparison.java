package com.rakestone.replication;

import com.rakestone.storage.LogPosition;

/**
 * How a replica's disk compares with those of the peers that it reaches.
 *
 * @param highestPosition the end of the journal that a forced join would continue
 * @param commitIndex the local entries up to this index are known to be committed, and are being applied
 */
public record DiskComparison(Result result, LogPosition highestPosition, long commitIndex) {
    /** What the disks alone show. */
    public enum Result {
        GROUP_HAS_PRIMARY,
        LOCAL_DATA_LOST,
        NO_INTACT_PEER,
        /** The journals end in different epochs, or a later election has begun. */
        DIFFERENT_EPOCHS,
        /** This disk and a peer's are intact, and one journal is a prefix of the other. Both may still be old copies. */
        CONSISTENT
    }
}
