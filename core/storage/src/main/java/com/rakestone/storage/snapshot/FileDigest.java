package com.rakestone.storage.snapshot;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Identifies the first {@code length} bytes of a derived file, on any replica and under any name.
 *
 * @param hash 64 bits of a SHA-256 chain over the sectors, so that it can be extended when the file grows
 * @param lastSectorChecksum a CRC32C, which detects a replaced file with one read
 */
public record FileDigest(long length, long hash, int lastSectorChecksum) {
    static final FileDigest EMPTY = new FileDigest(0, 0, 0);

    public static MessageDigest createHashFunction() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException cause) {
            throw new IllegalStateException(cause);
        }
    }
}
