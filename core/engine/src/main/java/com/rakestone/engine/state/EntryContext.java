package com.rakestone.engine.state;

/** The position and the times of the entry being applied. */
public final class EntryContext {
    public long epoch;
    public long index;
    public long journalTimeNs;
    public long wallClockNs;

    /** Of the previous batch. */
    public long previousWallClockNs;

    /** The journal time for which the request being applied has waited in the state machine; otherwise 0. */
    public long requestDelayNs;

    /** The highest version that this build can apply. */
    public int maxVersion;
}
