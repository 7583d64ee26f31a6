package com.rakestone.storage;

import com.rakestone.storage.disk.StorageException;

/** The version that every stored format records. */
public final class FormatVersion {
    /** It also rises when equal journal entries get other results, because a replay would then change the history. */
    public static final int CURRENT = 2;

    private FormatVersion() {}

    /** Refuses an intact file of another version, which must not be mistaken for a damaged one and replaced. */
    public static void require(String fileName, int version) {
        if (version != CURRENT) {
            throw new StorageException("%s has formatVersion %d; expected %d".formatted(fileName, version, CURRENT));
        }
    }
}
