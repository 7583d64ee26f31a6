package com.rakestone.simulation.invariant;

import com.rakestone.config.SessionConfiguration;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Knows the venues whose orders may end without a report, because they lost ledger rows or were detached. */
public final class VenueResets implements Invariant {
    private final SimulatedCluster cluster;
    private final Set<String> venueNames = new HashSet<>();
    private final Set<Integer> sessionIdsWithoutLogon = new HashSet<>();

    private final Map<Integer, String> venuesBySessionId = new TreeMap<>();

    VenueResets(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    public void recordDetach(VenueNode venue) {
        venueNames.add(venue.getName());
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
        return venueNames.contains(venueName);
    }

    boolean isEmpty() {
        return venueNames.isEmpty();
    }

    @Override
    public void onLedgerRestored(VenueNode venue) {
        venueNames.add(venue.getName());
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
