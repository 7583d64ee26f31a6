package com.rakestone.legacy.v4.engine.api;

/**
 * A read-only view of a sequenced session's connection and slots, for the engine thread between entries. A slot is an
 * outbound message number with its content. An {@link OutboundCursor} reads them.
 */
public interface OutboundQueue {
    /** Returns whether so many executions await a search of the event history that the adapter must read nothing after a connection's first execution. */
    boolean isInputPaused();

    Phase getPhase();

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
