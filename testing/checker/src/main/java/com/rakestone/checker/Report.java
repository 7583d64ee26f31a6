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
            quantity = 0;
            price = 0;
        }
    }

    static Report of(VenueRow row) {
        return new Report(row.type.getEventType(), row.clientOrderId, row.executionId, row.quantity, row.price);
    }

    static Report of(Event event) {
        return new Report(event.type, event.clientOrderId, event.executionId, event.quantity, event.price);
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
