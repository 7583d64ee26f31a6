package com.rakestone.bench.cluster;

import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.support.Partitions;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.supervisor.VenueProtocolOptions;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Decides how many sessions each group has at each venue, and which accounts each serves. The sessions of {@code --sessions} form one pool. */
final class SessionPlan {
    /** A session has one QuickFIX/J thread. This rate leaves it room for bursts, resends and uneven venues. */
    private static final long RATE_PER_FIX_SESSION = 12_500;

    /** The group of every account, in a layout in which only one group serves a venue. */
    private static final int ONLY_GROUP = 0;

    private record Route(String venue, int groupId) {}

    private final TraceSummary trace;
    private final VenueProtocolOptions protocol;
    private final Map<String, Integer> groupIdsByAccount;

    /** Empty without {@code --sessions}. */
    private final Map<Route, Integer> sessionCounts;

    /** {@code groupIdsByAccount} is empty unless the layout is per-account. */
    SessionPlan(
            SessionOptions options,
            VenueProtocolOptions protocol,
            TraceSummary trace,
            List<String> venues,
            Map<String, Integer> groupIdsByAccount) {
        this.trace = trace;
        this.protocol = protocol;
        this.groupIdsByAccount = groupIdsByAccount;
        List<Integer> groupIds = groupIdsByAccount.isEmpty()
                ? List.of(ONLY_GROUP)
                : groupIdsByAccount.values().stream().distinct().sorted().toList();
        List<Route> routes = venues.stream()
                .flatMap(venue -> groupIds.stream().map(groupId -> new Route(venue, groupId)))
                .toList();
        sessionCounts = options.totalCount() == 0 ? Map.of() : options.divideSessions(routes, this::countRequests);
    }

    /** Balances the orders of one group's {@code accounts} over its sessions at {@code venueName}. */
    List<List<String>> splitAccounts(String venueName, List<String> accounts) {
        TraceSummary.Venue venue = trace.getVenue(venueName);
        return Partitions.balanceItems(
                accounts,
                account -> venue.orderCountsByAccount().getOrDefault(account, 1L),
                sessionCounts.isEmpty() ? countDefaultSessions(venue) : 1);
    }

    int getPoolSize(String venueName, int groupId) {
        return sessionCounts.getOrDefault(new Route(venueName, groupIdsByAccount.isEmpty() ? ONLY_GROUP : groupId), 1);
    }

    private int countDefaultSessions(TraceSummary.Venue venue) {
        long venueRate = venue.requestCount() / trace.countSeconds();
        // OUCH gets as many sessions as FIX, so that the two are measured alike.
        return protocol.protocol() == VenueProtocolName.SIMULATED
                ? 1
                : protocol.resolveFixSessionCount(1 + venueRate / RATE_PER_FIX_SESSION);
    }

    /** A trace may omit the account of a cancel, so the venue's requests are divided as its orders are. */
    private long countRequests(Route route) {
        TraceSummary.Venue venue = trace.getVenue(route.venue());
        Map<Boolean, Long> orderCounts = venue.orderCountsByAccount().entrySet().stream()
                .collect(Collectors.partitioningBy(
                        entry -> getGroupId(entry.getKey()) == route.groupId(),
                        Collectors.summingLong(Map.Entry::getValue)));
        double ownCount = orderCounts.getOrDefault(true, 0L);
        return Math.round(
                venue.requestCount() * ownCount / Math.max(1, ownCount + orderCounts.getOrDefault(false, 0L)));
    }

    private int getGroupId(String account) {
        return groupIdsByAccount.getOrDefault(account, ONLY_GROUP);
    }
}
