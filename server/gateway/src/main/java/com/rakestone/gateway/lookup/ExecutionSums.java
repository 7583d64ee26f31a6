package com.rakestone.gateway.lookup;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.SpreadsheetIds;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import org.agrona.collections.LongHashSet;

/** The sums of one order's fills and busts, and the state of the execution with a message's own ID. */
final class ExecutionSums {
    /** The sum of the fills, which no bust or correction changes. */
    long filledQuantity;

    /** The fills less the busts. */
    long netQuantity;

    /** What remains of the fills without an execution ID, and their lowest price. */
    long recoveredQuantity;

    long recoveredPrice;
    boolean hasBust;

    /** The terms of the message's execution; 0 if the order lacks it. */
    long quantity;

    long price;
    boolean isBusted;

    /** The journal index of that execution's fill; 0 if the order has only its bust. */
    long fillIndex;

    /** The lowest journal index of a fill with an execution ID, or 0. */
    long firstFillIndex;

    /** A fill has the message's terms, and an ID that a spreadsheet may have changed to the message's. */
    boolean hasPaddedId;

    boolean hasUnroundedId;

    private final LongHashSet fillIds = new LongHashSet();
    private final InboundMessage message;

    ExecutionSums(InboundMessage message) {
        this.message = message;
    }

    boolean hasTermsOfMessage() {
        return quantity != 0 && quantity == message.quantity && price == message.price;
    }

    void addExecution(Event event) {
        boolean isFill = event.type == EventType.FILLED;
        netQuantity += isFill ? event.quantity : -event.quantity;
        hasBust |= !isFill;
        if (isFill) {
            addFill(event);
        } else if (!fillIds.contains(event.executionId)) {
            // A bust of a fill that no event has under that ID is of the recovered ones.
            recoveredQuantity = Math.max(0, recoveredQuantity - event.quantity);
        }
        // A venue may reuse an ID within an order. The execution with the message's terms then takes precedence.
        if (event.executionId == message.executionId
                && (!hasTermsOfMessage() || (event.quantity == quantity && event.price == price))) {
            quantity = event.quantity;
            price = event.price;
            isBusted = !isFill;
            fillIndex = isFill ? event.journalIndex : fillIndex;
        }
    }

    private void addFill(Event fill) {
        filledQuantity += fill.reason == Reason.CORRECTION ? 0 : fill.quantity;
        if (fill.executionId == 0) {
            recoveredQuantity += fill.quantity;
            recoveredPrice = recoveredPrice == 0 ? fill.price : Math.min(recoveredPrice, fill.price);
        } else {
            fillIds.add(fill.executionId);
            firstFillIndex = firstFillIndex == 0 ? fill.journalIndex : Math.min(firstFillIndex, fill.journalIndex);
        }
        if (fill.quantity == message.quantity && fill.price == message.price && fill.venueDetails != null) {
            String id = fill.venueDetails.getExecutionId();
            hasPaddedId |= SpreadsheetIds.differInZeros(id, message.venueExecutionId.toString());
            hasUnroundedId |= SpreadsheetIds.roundsTo(id, message.venueExecutionId.toString());
        }
    }
}
