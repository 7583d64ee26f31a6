package com.rakestone.acceptor;

import static com.rakestone.acceptor.RequestRows.CONFIRMED;
import static com.rakestone.acceptor.RequestRows.END_STATUS;
import static com.rakestone.acceptor.RequestRows.NOTE;
import static com.rakestone.acceptor.RequestRows.STATE;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.ExecutionOrigins;
import com.rakestone.protocol.VenueDetails;

/** Identifies the order of an execution whose ID has no row: one of an earlier day, or one whose request a restore has lost. */
final class ExecutedOrders {
    private final RequestRows rows;
    private final NoteStore notes;
    private final VenueOrderIndex venueOrders;
    private final Note note = new Note();
    private final Note candidate = new Note();
    private boolean isRestored;

    // Of the last origin.
    private long originSequence = Long.MIN_VALUE;
    private long originOrderId;
    private long originPrice;

    ExecutedOrders(RequestRows rows, NoteStore notes, VenueOrderIndex venueOrders) {
        this.rows = rows;
        this.notes = notes;
        this.venueOrders = venueOrders;
    }

    /** Only a group that was ever restored can have lost orders. */
    void setRestored(boolean newValue) {
        isRestored = newValue;
    }

    void applyOrigin(Event origin) {
        originSequence = origin.sequence;
        originOrderId = origin.quantity;
        originPrice = origin.price;
    }

    /** Returns the ID of the new order, or without an origin that of the execution's event. */
    long getOrderId(Event execution) {
        return hasOrigin(execution) ? originOrderId : Math.abs(execution.clientOrderId);
    }

    /** Returns 0 without an origin. */
    int getTradingDay(Event execution) {
        return hasOrigin(execution) ? ExecutionOrigins.getTradingDay(originPrice) : 0;
    }

    /** Returns the address of a note with the account, symbol and side. */
    int storeOrderNote(Event execution) {
        ExecutionNotes.describeOrder(execution, note).termsHash = getVenueId(execution);
        return notes.storeNote(note);
    }

    /** Makes the order known by the venue's OrderID in {@code report}, whose address is {@code messageAddress}. */
    void indexReport(int order, Message report, int messageAddress) {
        if (isRestored) {
            int venueId = notes.loadNote(rows.getInt(order, NOTE), candidate).getVenueId();
            if (venueOrders.findOrder(venueId, report.details) != order) {
                venueOrders.addOrder(order, venueId, report.details, messageAddress);
            }
        }
    }

    /** Returns the row for an execution of the current day, or {@link Arena#NONE} if it must be a native client's. */
    int findOrAddLostOrder(Event execution) {
        if (!isRestored) {
            return Arena.NONE;
        }
        int order = rows.findOrder(getOrderId(execution));
        if (order == Arena.NONE && execution.venueDetails != null) {
            order = findByVenueOrderId(execution, execution.venueDetails);
        }
        if (order == Arena.NONE) {
            order = rows.addRow(getOrderId(execution), note, storeOrderNote(execution));
            rows.putInt(order, STATE, CONFIRMED);
            rows.putInt(order, END_STATUS, Fix.DONE_FOR_DAY);
        }
        return order;
    }

    /** Some venues number their orders for each symbol. */
    private int findByVenueOrderId(Event execution, VenueDetails details) {
        int order = venueOrders.findOrder(getVenueId(execution), details);
        if (order == Arena.NONE) {
            return Arena.NONE;
        }
        ExecutionNotes.describeOrder(execution, note);
        notes.loadNote(rows.getInt(order, NOTE), candidate);
        return note.symbol.compareTo(candidate.symbol) == 0 && (note.side == '1') == (candidate.side == '1')
                ? order
                : Arena.NONE;
    }

    private int getVenueId(Event execution) {
        return hasOrigin(execution) ? ExecutionOrigins.getVenueId(originPrice) : 0;
    }

    private boolean hasOrigin(Event execution) {
        return execution.sequence == originSequence + 1;
    }
}
