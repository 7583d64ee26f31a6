package com.rakestone.acceptor;

import com.rakestone.client.GroupRoute;
import com.rakestone.config.FixClientSettings;
import com.rakestone.config.StrategyConfiguration;

/**
 * One strategy's FIX session at one group.
 *
 * @param defaultAccount empty if an order needs Account
 * @param defaultVenue empty if an order needs ExDestination
 */
record SessionOptions(
        int strategyId, FixClientSettings settings, GroupRoute route, String defaultAccount, String defaultVenue) {
    private static final long BYTES_PER_MIB = 1 << 20;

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
                                .orElse(""));
    }

    long getMaxBytes() {
        return settings.maxMemoryMib() * BYTES_PER_MIB;
    }

    boolean isFix42() {
        return settings.beginString().equals(FixClientSettings.FIX_42);
    }
}
