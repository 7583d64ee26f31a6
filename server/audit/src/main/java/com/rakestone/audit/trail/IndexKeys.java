package com.rakestone.audit.trail;

import java.util.function.IntConsumer;

/** The hashes under which an {@link IndexPart} lists its blocks. They are stored. A collision only adds a block to a read. */
final class IndexKeys {
    /** The records that belong to no strategy. */
    static final int SHARED = computeHash(-1, 0);

    static final int TAKEOVERS = computeHash(-2, 0);

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private IndexKeys() {}

    static int hashStrategy(int strategyId) {
        return computeHash(-3, strategyId);
    }

    static int hashAccount(String account) {
        return computeHash(-4, account.hashCode());
    }

    static int hashSymbol(String symbol) {
        return computeHash(-5, symbol.hashCode());
    }

    static int hashOrderId(int strategyId, long clientOrderId) {
        return computeHash(strategyId, clientOrderId);
    }

    static void listKeys(TrailRecord record, IntConsumer consumer) {
        if (!record.isOfStrategy()) {
            consumer.accept(SHARED);
            if (record.isTakeover()) {
                consumer.accept(TAKEOVERS);
            }
            return;
        }
        consumer.accept(hashStrategy(record.strategyId));
        consumer.accept(hashAccount(record.account));
        consumer.accept(hashSymbol(record.symbol));
        consumer.accept(hashOrderId(record.strategyId, record.clientOrderId));
        if (record.origClientOrderId != 0) {
            consumer.accept(hashOrderId(record.strategyId, record.origClientOrderId));
        }
    }

    private static int computeHash(int namespace, long value) {
        long hash = (value * MULTIPLIER + namespace) * MULTIPLIER;
        return (int) (((hash ^ (hash >>> Integer.SIZE)) * MULTIPLIER) >>> Integer.SIZE);
    }
}
