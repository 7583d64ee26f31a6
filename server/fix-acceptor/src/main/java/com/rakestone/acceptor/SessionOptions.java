package com.rakestone.acceptor;

import com.rakestone.client.GroupRoute;
import com.rakestone.config.FixClientSettings;
import com.rakestone.config.StrategyConfiguration;

/**
 * One strategy's FIX session at one group.
 *
 * @param defaultAccount empty if an order needs Account
 * @param defaultVenue empty if an order needs ExDestination
 * @param maxBytes the memory above which orders are rejected
 */
record SessionOptions(
        int strategyId,
        FixClientSettings settings,
        GroupRoute route,
        String defaultAccount,
        String defaultVenue,
        long maxBytes) {
    static final String FULL_TEXT = "the session's messages have reached max_memory_mib";
    static final long BYTES_PER_MIB = 1 << 20;

    static SessionOptions create(StrategyConfiguration strategy, GroupRoute route) {
        FixClientSettings settings = strategy.fix().orElseThrow();
        return new SessionOptions(
                strategy.id(),
                settings,
                route,
                strategy.accounts().size() == 1 ? strategy.accounts().get(0) : "",
                route.venueIds().size() == 1
                        ? route.venueIds().keySet().iterator().next()
                        : settings.defaultVenue()
                                .filter(route.venueIds()::containsKey)
                                .orElse(""),
                settings.maxMemoryMib() * BYTES_PER_MIB);
    }

    SessionOptions withMaxBytes(long newMaxBytes) {
        return new SessionOptions(strategyId, settings, route, defaultAccount, defaultVenue, newMaxBytes);
    }

    /** Returns the memory up to which a rejection is stored with its ClOrdID. */
    long getMaxRejectionBytes() {
        return maxBytes + maxBytes / 8;
    }

    /** Returns the memory at which the session ends. It suffices to cancel every order, because a cancel needs less than its order. */
    long getMaxTotalBytes() {
        return 2 * maxBytes + maxBytes / 8;
    }

    boolean isFix42() {
        return settings.beginString().equals(FixClientSettings.FIX_42);
    }
}
