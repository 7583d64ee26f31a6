package com.rakestone.legacy.v4.protocol;

/**
 * A journal generation identifies one restore: it is the Unix time of the restore in seconds, and 0 before the first. It
 * is the upper part of every later epoch, so each batch carries it, and each venue fences the lost history's primaries.
 */
public final class JournalGenerations {
    private static final int ELECTION_BITS = 20;

    private JournalGenerations() {}

    public static long fromEpoch(long epoch) {
        return epoch >>> ELECTION_BITS;
    }
}
