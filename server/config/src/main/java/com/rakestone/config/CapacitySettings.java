package com.rakestone.config;

import com.rakestone.config.toml.Range;
import com.rakestone.config.toml.Toml;
import java.util.Optional;

/** The {@code [capacities]} table: the sizes that each group enforces with a denial. The engine has the defaults. */
public record CapacitySettings(
        @Range(min = 1, max = MAX_VALUE) Optional<Integer> maxOpenOrders,
        @Range(min = 1, max = MAX_VALUE) Optional<Integer> maxReplaceAliases,
        @Range(min = 1, max = MAX_VALUE) Optional<Integer> maxAccounts,
        @Range(min = 1, max = MAX_VALUE) Optional<Integer> maxSymbols,
        @Range(min = 1, max = MAX_VALUE) Optional<Integer> maxStrategies,
        @Range(min = 1, max = MAX_VALUE) Optional<Integer> maxPositions,
        @Range(min = 1, max = MAX_VALUE) Optional<Integer> maxOrdersPerSecond,
        @Range(min = 1, max = MAX_VALUE) Optional<Integer> maxUnansweredRequests,
        @Range(min = 1, max = MAX_VALUE) Optional<Integer> maxThrottleWaitMs,
        @Range(min = 1, max = 10_000) Optional<Integer> maxAllocationWaitMs) {
    public static final CapacitySettings DEFAULTS = Toml.createDefaults(CapacitySettings.class);

    static final int MAX_VALUE = 16_000_000;
}
