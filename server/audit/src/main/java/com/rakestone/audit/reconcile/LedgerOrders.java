package com.rakestone.audit.reconcile;

import com.rakestone.audit.reconcile.VenueExecution.OrderKey;
import com.rakestone.audit.reconcile.VenueOrder.State;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.venue.ledger.LedgerNames;
import com.rakestone.venue.ledger.LedgerRow;
import java.util.HashMap;
import java.util.Map;

/** Finds each order's terms and state in the ledger of a local FIX venue. */
final class LedgerOrders {
    private record Quantities(long total, long filled) {}

    private final Map<OrderKey, Quantities> openOrders = new HashMap<>();
    private final ExecutionStatement statement;

    LedgerOrders(ExecutionStatement statement) {
        this.statement = statement;
    }

    /** The journal may lack a row that is not {@code isSettled}, which was written after the comparison began. */
    void readRow(LedgerRow row, LedgerNames names, boolean isSettled) {
        OrderKey key = new OrderKey(row.getTradingDay(), row.getStrategyId(), row.getOrderId());
        Quantities quantities = openOrders.getOrDefault(key, new Quantities(0, 0));
        switch (row.getType()) {
            case ACCEPTED -> {
                if (isSettled) {
                    statement
                            .addOrder(key)
                            .addAcceptance(row.getSessionId(), Long.toString(row.getSequence()), readTerms(row, names));
                }
                statement.addOrder(key).raiseState(State.WORKING);
                updateQuantities(key, row.getQuantity(), quantities.filled());
            }
            case REPLACED -> {
                // A restatement keeps the order's ID.
                if (isSettled && row.getClientOrderId() != row.getOrigClientOrderId()) {
                    statement.addReplace(key, row.getClientOrderId(), readTerms(row, names));
                }
                updateQuantities(key, row.getQuantity(), quantities.filled());
            }
            case FILLED -> updateQuantities(key, quantities.total(), quantities.filled() + row.getQuantity());
            case BUSTED -> statement.addOrder(key).hasBust = true;
            case CANCELED -> {
                openOrders.remove(key);
                statement.addOrder(key).raiseState(isSettled ? State.ENDED : State.UNCERTAIN);
            }
            default -> {}
        }
    }

    /** No row shows that a fill has ended its order, and a bust may have restored a part of the quantity. */
    private void updateQuantities(OrderKey key, long total, long filled) {
        if (total > 0 && filled >= total) {
            openOrders.remove(key);
            statement.addOrder(key).raiseState(State.UNCERTAIN);
        } else {
            openOrders.put(key, new Quantities(total, filled));
        }
    }

    private static VenueTerms readTerms(LedgerRow row, LedgerNames names) {
        return new VenueTerms(
                "report " + row.getSequence(),
                names.accounts().getNameOrEmpty(row.getAccountId()),
                names.symbols().getNameOrEmpty(row.getSymbolId()),
                VenueExecution.formatSide(row.getSide() == Side.BUY),
                "",
                VenueAmounts.ofLedgerRow(row));
    }
}
