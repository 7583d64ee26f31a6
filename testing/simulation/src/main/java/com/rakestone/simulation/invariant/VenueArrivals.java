package com.rakestone.simulation.invariant;

import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Long2LongHashMap;

/** Promise 2, at each ledger row: an ID arrives at most once, and a session's request numbers and epochs never fall. */
public final class VenueArrivals implements Invariant {
    private record RequestId(int tradingDay, int strategyId, long clientOrderId, int sessionId) {}

    private final Set<RequestId> arrivedIds = new HashSet<>();
    private final Long2LongHashMap epochsBySession = new Long2LongHashMap(-1);
    private final Long2LongHashMap requestNumbersBySession = new Long2LongHashMap(-1);
    private final Map<Integer, VenueNode> venuesBySession = new HashMap<>();

    /** A venue that has lost an arrival cannot prove it, so the request may be sent again. */
    @Override
    public void onLedgerRestored(VenueNode venue) {
        venuesBySession.forEach((sessionId, owner) -> {
            if (owner.equals(venue)) {
                arrivedIds.removeIf(id -> id.sessionId() == sessionId);
                epochsBySession.remove(sessionId.longValue());
                requestNumbersBySession.remove(sessionId.longValue());
            }
        });
        venue.getRows().forEach(row -> onLedgerRow(venue, row));
    }

    @Override
    public void onLedgerRow(VenueNode venue, LedgerRow row) {
        if (row.getType() == LedgerRowType.LOGON
                && !venuesBySession
                        .computeIfAbsent(row.getSessionId(), sessionId -> venue)
                        .equals(venue)) {
            throw new AssertionError(
                    "WRONG_VENUE: session " + row.getSessionId() + " of another venue logged on at " + venue);
        }
        boolean isArrival = row.getType().isArrival();
        if ((isArrival || row.getType() == LedgerRowType.LOGON)
                && epochsBySession.put(row.getSessionId(), row.getEpoch()) > row.getEpoch()) {
            throw new AssertionError("STALE_EPOCH: " + venue + " processed " + row.getType() + " of epoch "
                    + row.getEpoch() + " after a later logon");
        }
        if (!isArrival) {
            return;
        }
        RequestId id =
                new RequestId(row.getTradingDay(), row.getStrategyId(), row.getClientOrderId(), row.getSessionId());
        // A FIX or OUCH venue checks its own numbers, which a new day can restart.
        boolean isRepeatedNumber = venue.hasSimulatedProtocol()
                && requestNumbersBySession.put(row.getSessionId(), row.getRequestNumber()) >= row.getRequestNumber();
        if (isRepeatedNumber || (id.clientOrderId() != 0 && !arrivedIds.add(id))) {
            throw new AssertionError("DUPLICATE_ARRIVAL: " + venue + " received " + id + " with request number "
                    + row.getRequestNumber() + " again or out of order");
        }
    }
}
