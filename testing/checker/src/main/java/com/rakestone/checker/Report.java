package com.rakestone.checker;

import com.rakestone.checker.history.VenueRow;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.sbe.EventType;

/** The fields in which a venue's report and the event that delivers it must agree. */
record Report(EventType type, long clientOrderId, long executionId, long quantity, long price) {
    Report {
        if (!isExecution(type)) {
            executionId = 0;
            price = 0;
        }
    }

    /** Returns the report that the venue has lowered the total quantity of the live version {@code clientOrderId}. */
    static Report ofReduction(long clientOrderId, long quantity) {
        return new Report(EventType.REPLACED, clientOrderId, 0, quantity, 0);
    }

    static Report of(VenueRow row) {
        EventType type = row.type.getEventType();
        return new Report(type, row.clientOrderId, row.executionId, isExecution(type) ? row.quantity : 0, row.price);
    }

    static Report of(Event event) {
        return new Report(
                event.type,
                event.clientOrderId,
                event.executionId,
                isExecution(event.type) ? event.quantity : 0,
                event.price);
    }

    static boolean isExecution(EventType type) {
        return type == EventType.FILLED || type == EventType.BUSTED;
    }

    @Override
    public String toString() {
        return isExecution(type)
                ? type + " execution_id=" + executionId + " quantity=" + quantity + " price=" + Prices.format(price)
                : type.name();
    }
}
