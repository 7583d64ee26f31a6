package com.rakestone.ouchvenue;

import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRowType;
import com.rakestone.venue.market.VenueState;
import java.util.random.RandomGenerator;

/**
 * Changes a live order in the book and reports the change. The ledger has no decrement, so a smaller or repriced order is a
 * REPLACED row that keeps its client order ID.
 */
final class OrderEditor {
    static final char USER_REQUESTED = 'U';
    static final char SUPERVISORY = 'S';

    private final VenueState state;
    private final OrderTable orders;
    private final ReportWriter writer;
    private final Listings listings;

    OrderEditor(VenueState state, ReportWriter writer, Listings listings) {
        this.state = state;
        this.writer = writer;
        this.listings = listings;
        orders = state.getBook().getOrders();
    }

    /** Returns the Reason field of the Canceled message for a CANCELED row. */
    static char toCancelCode(Reason reason) {
        return switch (reason) {
            case CANCEL_REQUESTED -> USER_REQUESTED;
            case IOC_EXPIRED -> 'I';
            case DAY_EXPIRED -> 'T';
            case VENUE_POST_ONLY -> 'G';
            case VENUE_UNSOLICITED -> SUPERVISORY;
            default -> 'Z';
        };
    }

    void reduceOrder(OuchOrder order, long decrement, Reason reason) {
        int bookIndex = order.bookIndex;
        writer.writeCanceled(order, decrement, toCancelCode(reason));
        setOpenQuantity(bookIndex, order.openQuantity, reason);
    }

    void preventSelfMatch(OuchOrder order, long decrement) {
        int bookIndex = order.bookIndex;
        writer.writeAiqCanceled(order, decrement, orders.getPrice(bookIndex));
        setOpenQuantity(bookIndex, order.openQuantity, Reason.VENUE_UNSOLICITED);
    }

    void modifyOrder(OuchOrder order, byte side, long openQuantity) {
        int bookIndex = order.bookIndex;
        writer.writeModified(order, side, openQuantity);
        setOpenQuantity(bookIndex, openQuantity, Reason.CANCEL_REQUESTED);
    }

    /** Changes the book without a report. */
    void setOpenQuantity(int bookIndex, long openQuantity, Reason reason) {
        if (openQuantity == 0) {
            state.recordCancel(bookIndex, 0, reason);
        } else if (openQuantity != orders.getOpenQuantity(bookIndex)) {
            restateOrder(bookIndex, openQuantity, orders.getPrice(bookIndex));
        }
    }

    /** Moves the order one tick away from the other side, without a report, and returns its price. */
    long improvePrice(int bookIndex) {
        SymbolDefinition symbol = listings.findDefinition(orders.getSymbolId(bookIndex));
        long tickSize = symbol == null ? 0 : symbol.tickSize();
        long price = orders.getPrice(bookIndex) + (orders.isBuy(bookIndex) ? -tickSize : tickSize);
        if (tickSize > 0 && price > 0) {
            restateOrder(bookIndex, orders.getOpenQuantity(bookIndex), price);
        }
        return orders.getPrice(bookIndex);
    }

    /** Returns a random number of lots below the open quantity, or 0 if only one lot is open. */
    long drawPartialQuantity(int bookIndex, RandomGenerator random) {
        SymbolDefinition symbol = listings.findDefinition(orders.getSymbolId(bookIndex));
        long lotSize = symbol == null ? 1 : symbol.lotSize();
        long lotCount = orders.getOpenQuantity(bookIndex) / lotSize;
        return lotCount > 1 ? random.nextLong(1, lotCount) * lotSize : 0;
    }

    private void restateOrder(int bookIndex, long openQuantity, long price) {
        state.beginOrderRow(bookIndex, 0)
                .setField(LedgerField.QUANTITY, orders.getFilledQuantity(bookIndex) + openQuantity)
                .setField(LedgerField.PRICE, price)
                .setField(LedgerField.PREVIOUS_CLIENT_ORDER_ID, orders.getClientOrderId(bookIndex));
        state.recordRow(LedgerRowType.REPLACED, Reason.NONE);
    }
}
