package com.rakestone.simulation.invariant;

import com.rakestone.config.SessionConfiguration;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Knows the venues whose orders may end without a report, because they lost ledger rows or were detached. */
public final class VenueResets implements Invariant {
    private final SimulatedCluster cluster;

    /** The last trading day whose orders each venue may have ended without a report. */
    private final Map<String, Integer> lastDaysByVenue = new HashMap<>();

    private final Set<Integer> sessionIdsWithoutLogon = new HashSet<>();

    private final Map<Integer, String> venuesBySessionId = new TreeMap<>();

    VenueResets(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    public void recordDetach(VenueNode venue) {
        lastDaysByVenue.merge(venue.getName(), findLatestDay(), Math::max);
    }

    /** Call this once every venue that has lost rows is resynchronized. */
    public void recordResync() {
        lastDaysByVenue.replaceAll((venueName, day) -> Math.min(day, findLatestDay()));
    }

    /** Returns whether every session has logged on since its venue last lost rows. */
    public boolean isEverySessionLoggedOn() {
        Stream<Integer> retiredIds = cluster.getGroups().stream()
                .flatMap(group -> group.findPrimary().stream())
                .flatMap(primary -> primary.getEngine().getSummary().retiredSessionIds().stream());
        return Stream.concat(cluster.getConfiguration().sessions().stream().map(SessionConfiguration::id), retiredIds)
                .noneMatch(sessionIdsWithoutLogon::contains);
    }

    /** Returns the venue's configured sessions, and those that have ever logged on to it. */
    List<Integer> listSessionIds(VenueNode venue) {
        return Stream.concat(
                        cluster.getConfiguration().listSessionIds(venue.getName()).stream(),
                        venuesBySessionId.keySet().stream()
                                .filter(sessionId -> venue.getName().equals(venuesBySessionId.get(sessionId))))
                .toList();
    }

    boolean containsVenue(String venueName) {
        return lastDaysByVenue.containsKey(venueName);
    }

    boolean containsVenue(String venueName, int tradingDay) {
        return tradingDay <= lastDaysByVenue.getOrDefault(venueName, 0);
    }

    boolean isEmpty(int tradingDay) {
        return lastDaysByVenue.values().stream().allMatch(lastDay -> lastDay < tradingDay);
    }

    /** Some groups may have opened a day that the strategies do not know yet. */
    private int findLatestDay() {
        return cluster.getGroups().stream()
                .flatMap(group -> group.replicas().stream())
                .filter(GatewayNode::isRunning)
                .mapToInt(replica -> replica.getEngine().getTradingDay())
                .reduce(cluster.getTradingDay(), Math::max);
    }

    @Override
    public void onLedgerRestored(VenueNode venue) {
        lastDaysByVenue.put(venue.getName(), Integer.MAX_VALUE);
        sessionIdsWithoutLogon.addAll(listSessionIds(venue));
    }

    @Override
    public void onLedgerRow(VenueNode venue, LedgerRow row) {
        if (row.getType() == LedgerRowType.LOGON) {
            sessionIdsWithoutLogon.remove(row.getSessionId());
            venuesBySessionId.put(row.getSessionId(), venue.getName());
        }
    }
}
