package com.rakestone.engine.api;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.VenueNewOrderEncoder;

/**
 * A read-only view of one session's unanswered venue requests, for the engine thread between entries. The caller keeps
 * the cursor: the number of the last request that it sent. The view stays valid across a snapshot load.
 */
public interface VenueQueue {
    /** The result of {@link #findNextRequestNumber} at the end of the queue. */
    long NO_REQUEST = 0;

    int MAX_FRAME_LENGTH = Frame.HEADER_LENGTH + VenueNewOrderEncoder.BLOCK_LENGTH;

    /** Returns the lowest number above {@code requestNumber} of an unanswered request, or {@link #NO_REQUEST}. */
    long findNextRequestNumber(long requestNumber);

    /** Writes an unanswered request at the start of {@code frame}, header included, and returns the frame length. */
    int encodeRequest(long requestNumber, byte[] frame);

    /** Returns the ID of an unanswered request; 0 for one that the gateway made itself. */
    long getClientOrderId(long requestNumber);

    /** Returns the strategy of an unanswered request; 0 for VenueEndOfDay. */
    int getStrategyId(long requestNumber);

    /**
     * Returns whether an unanswered request must not be sent at this Unix time: a new order that is past its send
     * deadline, killed, or canceled behind a throttle; a request of an order that ended unsent; or, during a break, any
     * new order or replace.
     */
    boolean isWithheld(long requestNumber, long wallClockNs);

    /** Returns a value that only the unanswered requests of one order share; 0 for any other request. */
    int getOrderHandle(long requestNumber);

    int getUnansweredCount();

    /** Returns the highest request number assigned so far. */
    long getLastRequestNumber();

    /** Returns the sequence of the last report applied. */
    long getLastReportSequence();

    /** Returns whether a SessionDownEntry was applied after the last SessionReconciledEntry. */
    boolean isDown();

    /** Returns whether the state machine waits for a SessionResetEntry. */
    boolean isResetDue();

    /** Returns the incarnation in the last VenueRestartEntry, or 0. */
    long getIncarnation();

    /** Returns how many direct cancels the state machine has turned into kills. */
    long getDirectCancelCount();

    /** Returns whether the journaled address was set after the group's initial topology. */
    boolean isAddressChanged();
}
