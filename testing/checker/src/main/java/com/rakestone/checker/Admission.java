package com.rakestone.checker;

import com.rakestone.checker.history.EventRow;

/**
 * The ack of a new order or replace, or its arrival at a venue.
 *
 * @param earliestTimeNs the risk check that permitted it ran at or after this time
 * @param latestTimeNs the time of the ack's receipt or of the arrival
 * @param journalIndex 0 for an arrival
 * @param journalTimeNs 0 for an arrival
 */
record Admission(long clientOrderId, long earliestTimeNs, long latestTimeNs, long journalIndex, long journalTimeNs) {
    /** Returns the value in an {@link ExposureChange} that a report caused. */
    static Admission ofReport(long timeNs) {
        return new Admission(0, 0, timeNs, 0, 0);
    }

    static Admission ofAck(Request request, EventRow row) {
        return new Admission(
                request.clientOrderId,
                request.intendedTimeNs,
                row.receiveTimeNs,
                row.event.journalIndex,
                row.event.journalTimeNs);
    }

    /** A replace can use what an earlier version of its order reserved, so the time range starts at the new order. */
    static Admission ofArrival(Request request, Order order, long timeNs) {
        return new Admission(request.clientOrderId, order.newRequest.intendedTimeNs, timeNs, 0, 0);
    }
}
