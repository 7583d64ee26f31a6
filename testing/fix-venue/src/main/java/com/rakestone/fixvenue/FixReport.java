package com.rakestone.fixvenue;

import com.rakestone.protocol.Names;
import com.rakestone.protocol.Scale;
import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.ledger.LedgerNames;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import org.jspecify.annotations.Nullable;

/** A report row with everything else that its message needs. A {@link #copy} can be encoded outside the market's lock. */
final class FixReport {
    /** Encoded as in {@link Names}, like {@link #symbol}; undefined in a cancel reject. */
    final byte[] account = new byte[Names.LENGTH];

    final byte[] symbol = new byte[Names.LENGTH];
    final LedgerRow row = new LedgerRow();

    /** The request that the venue was processing, which may be another session's; null for a background report. */
    @Nullable
    FixRequest cause;

    /** 0 if the order had already ended. */
    long orderQuantity;

    /** Includes this report's fill. */
    long filledQuantity;

    boolean hasOrderArrived;

    /** What remains of the fill that a BUSTED row reduces. */
    long correctedQuantity;

    /** Of the symbol; undefined in a cancel reject. */
    Scale scale = Scale.DEFAULT;

    /** Sets the row, the quantities and the names. {@code orders} must not have applied {@code reportRow} yet. */
    void loadRow(LedgerRow reportRow, OrderTable orders, LedgerNames names) {
        row.copyFrom(reportRow);
        LedgerRowType type = row.getType();
        // An order that fills before its ACCEPTED has ended, but its record is not yet reused.
        int order = type == LedgerRowType.BUSTED || isCancelReject() ? orders.findOrder(row) : row.getOrderIndex();
        orderQuantity = 0;
        filledQuantity = 0;
        if (order != OrderTable.NO_ORDER) {
            orderQuantity = type == LedgerRowType.REPLACED ? row.getQuantity() : orders.getQuantity(order);
            filledQuantity = orders.getFilledQuantity(order) + (type == LedgerRowType.FILLED ? row.getQuantity() : 0);
        }
        if (row.restoresQuantity()) {
            orderQuantity = order == OrderTable.NO_ORDER ? row.getQuantity() : orderQuantity;
            filledQuantity = Math.max(0, filledQuantity - row.getQuantity());
        }
        if (!isCancelReject()) {
            names.accounts().putName(row.getAccountId(), account, 0);
            names.symbols().putName(row.getSymbolId(), symbol, 0);
        }
    }

    /** The copy shares {@link #cause}. */
    FixReport copy() {
        FixReport copy = new FixReport();
        System.arraycopy(account, 0, copy.account, 0, Names.LENGTH);
        System.arraycopy(symbol, 0, copy.symbol, 0, Names.LENGTH);
        copy.row.copyFrom(row);
        copy.cause = cause;
        copy.scale = scale;
        copy.orderQuantity = orderQuantity;
        copy.filledQuantity = filledQuantity;
        copy.hasOrderArrived = hasOrderArrived;
        copy.correctedQuantity = correctedQuantity;
        return copy;
    }

    boolean isCancelReject() {
        return row.getType() == LedgerRowType.CANCEL_REJECTED || row.getType() == LedgerRowType.REPLACE_REJECTED;
    }

    boolean isRestatement() {
        return row.getType() == LedgerRowType.REPLACED && row.getRequestNumber() == 0;
    }

    long getLeavesQuantity() {
        boolean isEnded = row.getType() == LedgerRowType.REJECTED || row.getType() == LedgerRowType.CANCELED;
        return isEnded ? 0 : orderQuantity - filledQuantity;
    }
}
