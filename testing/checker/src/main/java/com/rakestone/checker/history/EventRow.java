package com.rakestone.checker.history;

import com.rakestone.protocol.Event;

/** One event that a strategy received: a row of events.csv. */
public final class EventRow {
    public long receiveTimeNs;
    public int strategyId;
    public int groupId;

    /** The denial amounts and {@code venueId} are not part of a history. */
    public final Event event = new Event();
}
