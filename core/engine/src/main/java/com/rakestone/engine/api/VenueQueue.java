package com.rakestone.engine.api;

import com.rakestone.protocol.RequestRecord;

/**
 * A read-only view of one session's unanswered venue requests, for the engine thread between entries. The caller keeps
 * the cursor: the number of the last request that it sent. The view stays valid across a snapshot load.
 */
public interface VenueQueue {
    /** The result of {@link #findNextRequestNumber} at the end of the queue. */
    long NO_REQUEST = 0;

    /** Returns the lowest number above {@code requestNumber} of an unanswered request, or {@link #NO_REQUEST}. */
    long findNextRequestNumber(long requestNumber);

    /** Writes an unanswered request as a {@link RequestRecord}, marked if it is withheld at any time. */
    void copyRequest(long requestNumber, long[] words, int offset);

    /** Returns the ID of an unanswered request; 0 for one that the gateway made itself. */
    long getClientOrderId(long requestNumber);

    /** Returns the strategy of an unanswered request; 0 for VenueEndOfDay. */
    int getStrategyId(long requestNumber);

    /**
     * Returns whether a request must not be sent at this Unix time: one that is no longer unanswered; a new order or
     * replace that is past its send deadline, halted, or in a session with a break; a new order that is killed, or
     * canceled behind a throttle; or a request of an order that ended unsent.
     */
    boolean isWithheld(long requestNumber, long wallClockNs);

    /** Returns a value that changes whenever a cancel or a halt may have made {@link #isWithheld} true. */
    long getWithholdingVersion();

    int getUnansweredCount();

    /** Returns the highest request number assigned so far. */
    long getLastRequestNumber();

    /** Returns the highest number that {@link #copyRequest} may get now. A session's layer can keep the later requests waiting. */
    default long getLastSendableNumber() {
        return getLastRequestNumber();
    }

    /** Returns {@code previous} if it is current. */
    default LoginState updateLoginState(LoginState previous) {
        return previous;
    }

    /** Returns the sequence of the last report applied. */
    long getLastReportSequence();

    /** Returns whether a SessionDownEntry was applied after the last SessionReconciledEntry. */
    boolean isDown();

    boolean hasBreak();

    /** A restore pauses a session whose next report is of a day that no operator has opened. */
    default Pause getPause() {
        return Pause.NONE;
    }

    /** Returns whether the state machine waits for a SessionResetEntry. */
    boolean isResetDue();

    /** Returns the incarnation in the last VenueRestartEntry, or 0. */
    long getIncarnation();

    /** Returns how many direct cancels the state machine has turned into kills. */
    long getDirectCancelCount();

    /** Returns whether the journaled address was set after the group's initial topology. */
    boolean isAddressChanged();

    enum Pause {
        NONE,
        /** The state machine ignores the session's entries, so its adapter must stop. */
        AWAITING_DAY,
        /** As above, until a SessionResumeEntry. */
        AWAITING_ENTRY
    }
}
