package com.rakestone.bench.cluster;

import com.rakestone.bench.spool.TracePeaks;
import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.workload.Workload;
import com.rakestone.engine.api.Capacities;
import java.util.List;
import java.util.stream.Stream;

/** Raises the capacities that a workload would exceed. The others keep their defaults. */
public final class CapacityPlan {
    private CapacityPlan() {}

    /** Returns assignments to cluster.toml. */
    public static List<String> listOverrides(Workload workload, TraceSummary trace) {
        TracePeaks peaks = trace.peaks();
        Capacities defaults = Capacities.DEFAULTS;
        // Half of the requests are new orders, and those of a one-second outage all await their answers.
        long openOrderCount = peaks.getMaxWorkingOrderCount() * 9 / 8 + peaks.getMaxRate() / 2;
        long accountCount = workload.limits().accounts().size();
        long symbolCount = workload.symbols().size();
        // A replayed trace gets rows only for its open orders, so that it still shows whether ended orders use them up.
        long usedPositionCount =
                Math.min(accountCount * symbolCount, workload.isGenerated() ? trace.countRequests() : openOrderCount);
        // From 13/16 of the capacity, the gateway deletes unused rows, and later orders must add them again.
        long positionCount = usedPositionCount * 5 / 4;
        return Stream.of(
                        formatIfHigher("max_open_orders", openOrderCount, defaults.maxOpenOrders()),
                        formatIfHigher(
                                "max_replace_aliases",
                                2 * peaks.estimateWorkingReplaceCount() + peaks.getMaxRate() / 2,
                                defaults.maxReplaceAliases()),
                        formatIfHigher("max_accounts", accountCount, defaults.maxAccounts()),
                        formatIfHigher("max_symbols", symbolCount, defaults.maxSymbols()),
                        formatIfHigher("max_strategies", trace.strategies().size(), defaults.maxStrategies()),
                        formatIfHigher("max_positions", positionCount, defaults.maxPositions()),
                        // The backlog of a one-second outage arrives together with the next second's requests.
                        formatIfHigher("max_orders_per_second", 2 * peaks.getMaxRate(), defaults.maxOrdersPerSecond()))
                .flatMap(assignment -> assignment)
                .toList();
    }

    private static Stream<String> formatIfHigher(String key, long requiredValue, int defaultValue) {
        return requiredValue > defaultValue
                ? Stream.of("capacities." + key + "=" + Math.min(requiredValue, Capacities.MAX_VALUE))
                : Stream.empty();
    }
}
