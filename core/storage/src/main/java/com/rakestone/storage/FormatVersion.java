package com.rakestone.storage;

import com.rakestone.storage.disk.StorageException;

/** The version that every stored file records. */
public final class FormatVersion {
    /**
     * A build that writes version 2 skips entries that it does not know, so it must refuse the files of every later
     * build. Further changes of the entries follow {@link com.rakestone.protocol.Versions} and do not raise this.
     */
    public static final int CURRENT = 3;

    /**
     * A manifest with digests, which exist only once version 3 is active. Release 0.2.0 then names the version as the
     * cause of its refusal, instead of failing on a column of the state that it does not know.
     */
    public static final int DIGESTED_MANIFEST = 4;

    private static final int OLDEST = 2;

    private FormatVersion() {}

    /** Refuses an intact file of another version, which must not be mistaken for a damaged one and replaced. */
    public static void require(String fileName, int version) {
        require(fileName, version, CURRENT);
    }

    public static void require(String fileName, int version, int maxVersion) {
        if (version < OLDEST || version > maxVersion) {
            throw new StorageException(
                    "%s has formatVersion %d; expected %d to %d".formatted(fileName, version, OLDEST, maxVersion));
        }
    }
}
