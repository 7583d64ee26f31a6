package com.rakestone.legacy.v4.engine.state;

/** The position and the times of the entry being applied. */
public final class EntryContext {
    public long epoch;
    public long index;
    public long journalTimeNs;
    public long wallClockNs;

    /** Of the previous batch; 0 before {@link com.rakestone.legacy.v4.protocol.Rule#DEADLINE_END_AT_CLOCK_SETBACK}. */
    public long previousWallClockNs;

    /** The journal time for which the request being applied has waited in the state machine; otherwise 0. */
    public long requestDelayNs;

    /** The highest version that this build can apply. */
    public int maxVersion;
}
