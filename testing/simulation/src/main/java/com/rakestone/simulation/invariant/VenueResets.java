package com.rakestone.simulation.invariant;

import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.HashSet;
import java.util.Set;

/** Knows the venues whose orders may end without a report, because they lost ledger rows or were detached. */
public final class VenueResets implements Invariant {
    private final SimulatedCluster cluster;
    private final Set<String> venueNames = new HashSet<>();
    private final Set<Integer> sessionIdsWithoutLogon = new HashSet<>();

    VenueResets(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    public void recordDetach(VenueNode venue) {
        venueNames.add(venue.getName());
    }

    /** Returns whether every session has logged on since its venue last lost rows. */
    public boolean isEverySessionLoggedOn() {
        return cluster.getConfiguration().sessions().stream()
                .noneMatch(session -> sessionIdsWithoutLogon.contains(session.id()));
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
        cluster.getConfiguration().sessions().stream()
                .filter(session -> session.venue().equals(venue.getName()))
                .forEach(session -> sessionIdsWithoutLogon.add(session.id()));
    }

    @Override
    public void onLedgerRow(VenueNode venue, LedgerRow row) {
        if (row.getType() == LedgerRowType.LOGON) {
            sessionIdsWithoutLogon.remove(row.getSessionId());
        }
    }
}
