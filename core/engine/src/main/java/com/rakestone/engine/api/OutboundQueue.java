package com.rakestone.engine.api;

import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.SlotRecord;

/**
 * A read-only view of a sequenced session's connection and slots, for the engine thread between entries. A slot is an
 * outbound message number with its content. An {@link OutboundCursor} reads them.
 */
public interface OutboundQueue {
    /** Is false after a numbering break, while the session stands by, and while its input is paused. */
    boolean mayConnect();

    /** Returns whether so many executions await a search of the event history that the adapter must read nothing after a connection's first execution. */
    boolean isInputPaused();

    boolean hasUnansweredCancel();

    /** Returns whether this is a standby session that is not needed now. */
    boolean isStandingBy();

    /** Returns whether the session is down while the trading day is open or closing. */
    boolean isDownDuringDay();

    /** Returns whether the latest applied connect has these numbers. The other methods describe that connection. */
    boolean isLatestConnection(long epoch, long logonNumber);

    Phase getPhase();

    /** Returns the trading day of the last Logon with ResetSeqNumFlag. */
    int getNumberingDay();

    /** Returns how many of the venue's resets were answered on an open connection. */
    long getVenueResetCount();

    /** Returns the number of the venue's message that is applied next. */
    long getNextInboundNumber();

    /** Returns how many messages above the even pace the venue may have received in the last second. */
    long getRecentBurstCount();

    /** Returns the slot of the connection's latest Logon. */
    long getLogonSlot();

    long getNextSlot();

    /** The venue has consumed every slot up to the result. */
    long getConfirmedSlot();

    /** Returns how many ResendRequests of this connection were applied. */
    long getResendCount();

    /** Returns the first slot of the latest resend. */
    long getResendBeginSlot();

    /** Returns the first slot that was assigned after the latest resend's request. */
    long getResendEndSlot();

    /** Returns the slot after the last one of the latest resend, which is at most {@link #getResendEndSlot}. */
    long getResendLimitSlot();

    /** Copies a slot below {@link #getNextSlot}. A resent session message becomes a gap fill. */
    void copySlot(long slot, boolean isResent, OutboundMessage target);

    /**
     * Copies up to {@code maxCount} consecutive slots below {@link #getNextSlot} to the start of {@code words}, as {@link
     * SlotRecord}s. It stops at a slot that needs {@link #copySlot}, and returns the number of records.
     */
    int copySlotRecords(long firstSlot, int maxCount, long[] words);

    /** Snapshots store the ordinals. */
    enum Phase {
        /** Nothing may be written. */
        DOWN,
        /** Only the Logon may be written. */
        LOGON_SENT,
        /** Gaps are being closed, and requests get no slot. */
        RECOVERING,
        OPEN,
        /** The connection ends after the assigned slots. */
        LOGOUT_SENT,
        /** An open session has sent a Logon with ResetSeqNumFlag. Inbound messages keep their old numbers until the reply. */
        RESET_SENT
    }
}
