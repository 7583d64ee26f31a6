package com.rakestone.bench.workload;

import com.rakestone.bench.support.Ranges;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.engine.api.Capacities;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The size of a generated market.
 *
 * @param hotAccountPercent the share of the requests in one account that every strategy trades; 0 for no such account
 */
public record MarketOptions(int strategyCount, int symbolCount, int venueCount, double hotAccountPercent) {
    /** Each venue is a process. */
    private static final int MAX_VENUE_COUNT = 64;

    public MarketOptions {
        Ranges.requireInRange("--strategies", strategyCount, 1, ClusterConfiguration.MAX_ID);
        Ranges.requireInRange("--symbols", symbolCount, 1, Capacities.MAX_VALUE);
        Ranges.requireInRange("--venues", venueCount, 1, MAX_VENUE_COUNT);
        Ranges.requireInRange("--hot-account-percent", hotAccountPercent, 0, 100);
    }

    /** Returns the default venues' names, followed by {@code VENUE5} and so on. */
    List<String> listVenueNames() {
        List<String> defaults = ClusterBuilder.DEFAULT_VENUES;
        return IntStream.range(0, venueCount)
                .mapToObj(index -> index < defaults.size() ? defaults.get(index) : "VENUE" + (index + 1))
                .toList();
    }
}
