package com.rakestone.bench.cluster;

import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.support.Ranges;
import com.rakestone.bench.workload.Workload;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.Durability;
import com.rakestone.config.FixAcceptorName;
import com.rakestone.config.FixClientSettings;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.Layout;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.config.VenueSwitches;
import com.rakestone.supervisor.VenueProtocolOptions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The local cluster of a run.
 *
 * @param groupCount the number of groups; 0 selects the layout's default
 * @param overrides assignments to cluster.toml, such as {@code gateway.spin=off}
 * @param venueOverrides assignments to the switches of every simulated venue
 */
public record ClusterOptions(
        Layout layout,
        int groupCount,
        int voterCount,
        int learnerCount,
        Durability durability,
        List<String> overrides,
        List<String> venueOverrides,
        VenueProtocolOptions venueProtocol,
        StrategyProtocol strategyProtocol,
        SessionOptions sessions,
        List<String> gatewayJvmOptions,
        List<String> venueJvmOptions) {
    private static final int DEFAULT_ACCOUNT_GROUP_COUNT = 2;
    private static final int MAX_GROUP_COUNT = 64;

    /** Includes the request's reports. */
    private static final int FIX_BYTES_PER_REQUEST = 600;

    public ClusterOptions {
        Ranges.requireInRange("--groups", groupCount, 0, MAX_GROUP_COUNT);
        if (strategyProtocol == StrategyProtocol.FIX && layout != Layout.SHARED) {
            throw new InvalidInputException("--strategy-protocol fix needs --layout shared");
        }
        if (sessions.totalCount() != 0 && venueProtocol.fixSessionCount() != 0) {
            throw new InvalidInputException("--sessions and --fix-sessions cannot be combined");
        }
    }

    /** Returns a copy with each of {@code defaults}, unless an existing override sets the same key. */
    public ClusterOptions withDefaults(List<String> defaults) {
        List<String> assignments =
                Stream.concat(defaults.stream(), overrides.stream()).toList();
        return new ClusterOptions(
                layout,
                groupCount,
                voterCount,
                learnerCount,
                durability,
                assignments,
                venueOverrides,
                venueProtocol,
                strategyProtocol,
                sessions,
                gatewayJvmOptions,
                venueJvmOptions);
    }

    /** Returns whether each venue trades on one thread per session, instead of on one thread. */
    public boolean usesQuickFix() {
        return venueProtocol.isFix() && createVenueSwitches().fixAcceptor() == FixAcceptorName.QUICKFIXJ;
    }

    private VenueSwitches createVenueSwitches() {
        return VenueSwitches.DEFAULTS
                .withOverrides(List.of("idle_spin=true", "fix_memory_store=" + venueProtocol.isFix()))
                .withOverrides(sessions.listThrottleOverrides())
                .withOverrides(venueOverrides);
    }

    /** Returns a cluster that permits each strategy the accounts that it uses in {@code trace}. */
    ClusterBuilder createBuilder(Workload workload, TraceSummary trace) {
        List<String> venues = selectVenues(workload, trace);
        ClusterBuilder builder = new ClusterBuilder()
                .layout(layout)
                .memberCounts(voterCount, learnerCount)
                .durability(durability)
                .venueNames(venues)
                .venueSwitches(createVenueSwitches())
                .strategies(
                        trace.strategies().stream().map(this::configureStrategy).toList())
                .addOverrides(overrides);
        venueProtocol.withDefaults(sessions.listThrottleOverrides()).configureBuilder(builder);
        Map<String, Integer> groupIdsByAccount = Map.of();
        if (layout == Layout.PER_ACCOUNT) {
            int count = groupCount == 0 ? DEFAULT_ACCOUNT_GROUP_COUNT : groupCount;
            groupIdsByAccount = AccountGrouping.assignGroups(trace.strategies(), count);
            builder.groupCount(count).groupIdsByAccount(groupIdsByAccount);
        } else {
            requireGroupCount(layout == Layout.SHARED ? 1 : venues.size());
        }
        SessionPlan plan = new SessionPlan(sessions, venueProtocol, trace, venues, groupIdsByAccount);
        return builder.accountSplitter(plan::splitAccounts).poolSizes(plan::getPoolSize);
    }

    private StrategyConfiguration configureStrategy(TraceSummary.Strategy strategy) {
        StrategyConfiguration plain = new StrategyConfiguration(strategy.id(), strategy.accounts());
        long memoryMib = 16 + ((strategy.requestCount() * FIX_BYTES_PER_REQUEST) >> 20);
        return strategyProtocol == StrategyProtocol.NATIVE
                ? plain
                : plain.withFix(FixClientSettings.create("STRATEGY" + strategy.id())
                        .withOverrides(List.of("max_memory_mib=" + memoryMib)));
    }

    private void requireGroupCount(int impliedCount) {
        if (groupCount != 0 && groupCount != impliedCount) {
            throw new InvalidInputException(
                    "--groups " + groupCount + " contradicts --layout " + layout + ", which has " + impliedCount);
        }
    }

    /** Returns the generated venues. A replayed trace gets the default venues, unless it names others. */
    public static List<String> selectVenues(Workload workload, TraceSummary trace) {
        if (workload.isGenerated()) {
            return workload.generatedVenues();
        }
        return ClusterBuilder.DEFAULT_VENUES.containsAll(trace.getVenueNames())
                ? ClusterBuilder.DEFAULT_VENUES
                : trace.getVenueNames();
    }
}
