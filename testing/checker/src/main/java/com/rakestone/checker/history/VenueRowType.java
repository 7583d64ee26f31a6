package com.rakestone.checker.history;

import com.rakestone.protocol.sbe.EventType;

/** The kinds of ledger row: session rows, arrivals and reports. */
public enum VenueRowType {
    LOGON,
    LOGON_REFUSED,
    FENCED,
    NEW,
    CANCEL,
    REPLACE,
    ACCEPTED(EventType.ACCEPTED),
    REJECTED(EventType.REJECTED),
    FILLED(EventType.FILLED),
    CANCELED(EventType.CANCELED),
    BUSTED(EventType.BUSTED),
    REPLACED(EventType.REPLACED),
    REPLACE_REJECTED(EventType.REPLACE_REJECTED),
    CANCEL_REJECTED(EventType.CANCEL_REJECTED);

    private final EventType eventType;

    VenueRowType() {
        this(EventType.NULL_VAL);
    }

    VenueRowType(EventType eventType) {
        this.eventType = eventType;
    }

    public boolean isArrival() {
        return this == NEW || this == CANCEL || this == REPLACE;
    }

    public boolean isReport() {
        return eventType != EventType.NULL_VAL;
    }

    /** Returns the type of the event that delivers this report, or {@code NULL_VAL} if this is not a report. */
    public EventType getEventType() {
        return eventType;
    }
}
