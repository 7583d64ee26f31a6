package com.rakestone.fixvenue;

import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.ledger.LedgerNames;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import org.jspecify.annotations.Nullable;

/**
 * A report row with everything else that its message needs, so that it can be encoded outside the market's lock.
 *
 * @param cause the request that the venue was processing, which may be another session's; null for a background report
 * @param orderQuantity 0 if the order had already ended
 * @param filledQuantity including this report's fill
 * @param correctedQuantity what remains of the fill that a BUSTED row reduces
 */
record FixReport(
        LedgerRow row,
        @Nullable FixRequest cause,
        String account,
        String symbol,
        long orderQuantity,
        long filledQuantity,
        boolean hasOrderArrived,
        long correctedQuantity) {
    /** {@code orders} must not have applied {@code row} yet. */
    static FixReport create(
            LedgerRow row, @Nullable FixRequest cause, OrderTable orders, LedgerNames names, boolean hasOrderArrived) {
        LedgerRowType type = row.getType();
        // An order that fills before its ACCEPTED has ended, but its record is not yet reused.
        int order = switch (type) {
            case BUSTED, CANCEL_REJECTED, REPLACE_REJECTED -> orders.findOrder(row);
            default -> row.getOrderIndex();
        };
        long orderQuantity = 0;
        long filledQuantity = 0;
        if (order != OrderTable.NO_ORDER) {
            orderQuantity = type == LedgerRowType.REPLACED ? row.getQuantity() : orders.getQuantity(order);
            filledQuantity = orders.getFilledQuantity(order) + (type == LedgerRowType.FILLED ? row.getQuantity() : 0);
        }
        if (row.restoresQuantity()) {
            orderQuantity = order == OrderTable.NO_ORDER ? row.getQuantity() : orderQuantity;
            filledQuantity = Math.max(0, filledQuantity - row.getQuantity());
        }
        return new FixReport(
                new LedgerRow().copyFrom(row),
                cause,
                names.accounts().getNameOrEmpty(row.getAccountId()),
                names.symbols().getNameOrEmpty(row.getSymbolId()),
                orderQuantity,
                filledQuantity,
                hasOrderArrived,
                0);
    }

    FixReport withCorrectedQuantity(long quantity) {
        return new FixReport(row, cause, account, symbol, orderQuantity, filledQuantity, hasOrderArrived, quantity);
    }

    boolean isRestatement() {
        return row.getType() == LedgerRowType.REPLACED && row.getRequestNumber() == 0;
    }

    long getLeavesQuantity() {
        boolean isEnded = row.getType() == LedgerRowType.REJECTED || row.getType() == LedgerRowType.CANCELED;
        return isEnded ? 0 : orderQuantity - filledQuantity;
    }
}
