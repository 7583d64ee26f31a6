package com.rakestone.venue.ledger;

import com.rakestone.protocol.sbe.EventType;

/** The {@code type} column of a ledger. Codes are stored, so they are never reused or renumbered. */
public enum LedgerRowType {
    LOGON(1),
    LOGON_REFUSED(2),
    /** A message that arrived on a connection whose logon was refused or superseded. It had no effect. */
    FENCED(3),
    NEW(4),
    CANCEL(5),
    REPLACE(6),
    ACCEPTED(7, EventType.ACCEPTED),
    REJECTED(8, EventType.REJECTED),
    FILLED(9, EventType.FILLED),
    CANCELED(10, EventType.CANCELED),
    BUSTED(11, EventType.BUSTED),
    REPLACED(12, EventType.REPLACED),
    REPLACE_REJECTED(13, EventType.REPLACE_REJECTED),
    CANCEL_REJECTED(14, EventType.CANCEL_REJECTED),
    END_OF_DAY(15),
    DAY_CLOSED(16, EventType.DAY_CLOSED),
    /** The venue's process started. The row belongs to no session. */
    STARTED(17),
    /** A direct cancel blocked the session's orders, until a logon confirms this report. */
    BLOCKED(18, EventType.SESSION_DOWN),
    /** A repeated request or, if the row has a reason, another that had no effect on any order. It is not an arrival. */
    DISCARDED(19);

    private static final LedgerRowType[] TYPES_IN_CODE_ORDER = values();

    final int code;
    private final EventType eventType;

    LedgerRowType(int code) {
        this(code, EventType.NULL_VAL);
    }

    LedgerRowType(int code, EventType eventType) {
        this.code = code;
        this.eventType = eventType;
    }

    static int getMaxCode() {
        return TYPES_IN_CODE_ORDER.length;
    }

    static LedgerRowType fromCode(int code) {
        return TYPES_IN_CODE_ORDER[code - 1];
    }

    /** Returns whether the row is a request that passed the fence. */
    public boolean isArrival() {
        return this == NEW || this == CANCEL || this == REPLACE || this == END_OF_DAY;
    }

    /** Returns whether the row is sent to the gateway. */
    public boolean isReport() {
        return eventType != EventType.NULL_VAL;
    }

    public boolean isExecution() {
        return this == FILLED || this == BUSTED;
    }

    /** Returns the type of the report, or {@code NULL_VAL} if the row is not a report. */
    public EventType getEventType() {
        return eventType;
    }
}
