package com.rakestone.bench.cluster;

import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.support.Partitions;
import com.rakestone.bench.support.Ranges;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.Durability;
import com.rakestone.config.FixAcceptorName;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.Layout;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.config.VenueSwitches;
import com.rakestone.supervisor.VenueProtocolOptions;
import java.util.List;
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
        Durability durability,
        List<String> overrides,
        List<String> venueOverrides,
        VenueProtocolOptions venueProtocol,
        List<String> gatewayJvmOptions,
        List<String> venueJvmOptions) {
    private static final int DEFAULT_ACCOUNT_GROUP_COUNT = 2;
    private static final int MAX_GROUP_COUNT = 64;

    /** A session has one QuickFIX/J thread. This rate leaves it room for bursts, resends and uneven venues. */
    private static final long RATE_PER_FIX_SESSION = 12_500;

    public ClusterOptions {
        Ranges.requireInRange("--groups", groupCount, 0, MAX_GROUP_COUNT);
    }

    /** Returns a copy with {@code assignment}, unless an existing override sets the same key. */
    public ClusterOptions withDefault(String assignment) {
        List<String> assignments =
                Stream.concat(Stream.of(assignment), overrides.stream()).toList();
        return new ClusterOptions(
                layout,
                groupCount,
                durability,
                assignments,
                venueOverrides,
                venueProtocol,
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
                .withOverrides(venueOverrides);
    }

    /** Returns a cluster that permits each strategy the accounts that it uses in {@code trace}. */
    ClusterBuilder createBuilder(TraceSummary trace) {
        List<String> venues = selectVenues(trace);
        ClusterBuilder builder = new ClusterBuilder()
                .layout(layout)
                .durability(durability)
                .venueNames(venues)
                .venueSwitches(createVenueSwitches())
                .strategies(trace.strategies().stream()
                        .map(strategy -> new StrategyConfiguration(strategy.id(), strategy.accounts()))
                        .toList())
                .addOverrides(overrides);
        venueProtocol.configureBuilder(builder);
        builder.fixAccountSplitter((venue, accounts) -> splitAccounts(trace, trace.getVenue(venue), accounts));
        if (layout == Layout.PER_ACCOUNT) {
            int count = groupCount == 0 ? DEFAULT_ACCOUNT_GROUP_COUNT : groupCount;
            return builder.groupCount(count).groupIdsByAccount(AccountGrouping.assignGroups(trace.strategies(), count));
        }
        int impliedCount = layout == Layout.SHARED ? 1 : venues.size();
        if (groupCount != 0 && groupCount != impliedCount) {
            throw new InvalidInputException(
                    "--groups " + groupCount + " contradicts --layout " + layout + ", which has " + impliedCount);
        }
        return builder;
    }

    /** Balances the orders of one group's {@code accounts} over its FIX sessions at {@code venue}. */
    private List<List<String>> splitAccounts(TraceSummary trace, TraceSummary.Venue venue, List<String> accounts) {
        long venueRate = venue.requestCount() / trace.countSeconds();
        return Partitions.balanceItems(
                accounts,
                account -> venue.orderCountsByAccount().getOrDefault(account, 1L),
                venueProtocol.resolveFixSessionCount(1 + venueRate / RATE_PER_FIX_SESSION));
    }

    /** Returns the default venues, unless {@code trace} names others. */
    public static List<String> selectVenues(TraceSummary trace) {
        return ClusterBuilder.DEFAULT_VENUES.containsAll(trace.getVenueNames())
                ? ClusterBuilder.DEFAULT_VENUES
                : trace.getVenueNames();
    }
}
