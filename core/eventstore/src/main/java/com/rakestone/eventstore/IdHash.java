package com.rakestone.eventstore;

/** The key of the secondary index. Two IDs may collide, so a match is confirmed against the event that it names. */
final class IdHash {
    static final int BIT_COUNT = 56;
    static final long MAX_VALUE = (1L << BIT_COUNT) - 1;

    private IdHash() {}

    /** With a multiple of {@code strategyId}, strategies that multiply a counter by the same constant would collide. */
    static long compute(int strategyId, long clientOrderId) {
        return mixBits(clientOrderId + mixBits(strategyId)) & MAX_VALUE;
    }

    /** The key of the events of {@code eventDay} that are indexed under an order of {@code orderDay}. */
    static long computeForOrder(int eventDay, int strategyId, int orderDay, long orderId) {
        return compute(strategyId, orderId + mixBits((long) eventDay << Integer.SIZE | orderDay));
    }

    /** Maps {@code hash} to one of {@code bucketCount} buckets, preserving the order of hashes. */
    static int toBucket(long hash, int bucketCount) {
        return (int) Math.multiplyHigh(hash, (long) bucketCount << (Long.SIZE - BIT_COUNT));
    }

    /** The SplitMix64 finalizer. It is part of the stored format, so it cannot come from a library. */
    static long mixBits(long value) {
        long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }
}
