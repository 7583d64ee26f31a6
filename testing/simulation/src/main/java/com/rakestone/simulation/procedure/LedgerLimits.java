package com.rakestone.simulation.procedure;

import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.SymbolScales;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.invariant.VenueBooks;
import com.rakestone.simulation.invariant.VenueBooks.PositionKey;
import com.rakestone.simulation.invariant.VenueBooks.Quantities;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;

/** Promise 3 at the venues: no order arrives beyond its account's position limit. Must listen after the books. */
final class LedgerLimits implements ClusterListener {
    private final SimulatedCluster cluster;
    private final VenueBooks books;

    /** What the venues have added to an exposure since the last comparison, of which a gateway may not know. */
    private final Map<PositionKey, Long> allowances = new HashMap<>();

    LedgerLimits(SimulatedCluster cluster, VenueBooks books) {
        this.cluster = cluster;
        this.books = books;
    }

    void recordRaise(PositionKey key, long quantity) {
        allowances.merge(key, quantity, Long::sum);
    }

    /** Stops the check until {@link #clearAllowances}, because a reset may discard fills. */
    void suspendCheck() {
        books.listKeys().forEach(key -> recordRaise(key, Integer.MAX_VALUE));
    }

    /** Call this when the gateways agree with the venues. */
    void clearAllowances() {
        allowances.clear();
    }

    @Override
    public void onLedgerRow(VenueNode venue, LedgerRow row) {
        if (row.getType() == LedgerRowType.BUSTED) {
            recordRaise(books.createKey(venue, row), row.getQuantity());
        } else if (row.getType() == LedgerRowType.NEW && !cluster.getOptions().delaysFixFills) {
            // A cancel that omits a fill releases its quantity until that fill follows.
            checkArrival(books.createKey(venue, row), row);
        }
    }

    private void checkArrival(PositionKey key, LedgerRow arrival) {
        AccountLimits limits = cluster.getOptions().limits.apply(key.account());
        Quantities total = books.sumQuantities(order -> order.key.equals(key)).getOrDefault(key, Quantities.ZERO);
        // An account's limit is in whole units.
        long unit = BigInteger.TEN
                .pow(SymbolScales.of(cluster.getSymbols())
                        .getScale(key.symbol())
                        .quantityDecimals())
                .longValueExact();
        long excess = arrival.getSide() == Side.BUY
                ? total.workingBuys() + total.position() - unit * limits.maxLongPosition()
                : total.workingSells() - total.position() - unit * limits.maxShortPosition();
        if (excess > allowances.getOrDefault(key, 0L)) {
            throw new AssertionError("LEDGER_EXPOSURE: with order " + arrival.getClientOrderId() + ", " + key + " has "
                    + total + ", which exceeds its limit by " + excess);
        }
    }
}
