package com.rakestone.engine.state;

/** The position and the times of the entry being applied. */
public final class EntryContext {
    public long epoch;
    public long index;
    public long journalTimeNs;
    public long wallClockNs;

    /** The highest version that this build can apply. */
    public int maxVersion;
}
