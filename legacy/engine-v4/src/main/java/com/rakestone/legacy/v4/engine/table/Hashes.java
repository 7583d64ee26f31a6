package com.rakestone.legacy.v4.engine.table;

/** The non-cryptographic hash of digests and request fingerprints. Its results are stored, so it must not change. */
public final class Hashes {
    static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private Hashes() {}

    public static long combineHash(long hash, long value) {
        return foldBits((hash + value) * MULTIPLIER);
    }

    static long foldBits(long value) {
        return value ^ (value >>> Integer.SIZE);
    }
}
