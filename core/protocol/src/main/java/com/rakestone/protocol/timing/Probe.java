package com.rakestone.protocol.timing;

/**
 * A point of the order path at which entries are timed. A stage calls its probe once per batch or chunk. The call does
 * nothing unless it is made on a {@link ProbedThread} and a sampled entry has passed since that thread's previous call.
 * If several threads call one probe, the latest time is kept.
 */
public enum Probe {
    /** A strategy stage has read the request from its socket. Recorded by the sequencer, which assigns the index. */
    REQUEST_READ,
    /** The batch is in the journal's write queue: sealed by a primary, or received by a standby. */
    APPENDED,
    WRITE_STARTED,
    SYNCED,
    /** A standby is about to send its acknowledgement. */
    ACKNOWLEDGED,
    COMMITTED,
    APPLY_STARTED,
    APPLIED;

    /** Records that the entries through {@code lastIndex} have passed this point now. */
    public void recordIndex(long lastIndex) {
        if (Thread.currentThread() instanceof ProbedThread thread && thread.hasNewSample(this, lastIndex)) {
            thread.recordSamples(this, lastIndex, System.nanoTime());
        }
    }

    /** As {@link #recordIndex(long)}, with a {@code timeNs} that {@link #readClockNs} returned on any thread. */
    public void recordIndex(long lastIndex, long timeNs) {
        if (Thread.currentThread() instanceof ProbedThread thread && thread.hasNewSample(this, lastIndex)) {
            thread.recordSamples(this, lastIndex, timeNs);
        }
    }

    /** Returns the probes' clock, or {@link ProbeTimes#NO_TIME} on other threads, so a simulation stays deterministic. */
    public static long readClockNs() {
        return Thread.currentThread() instanceof ProbedThread ? System.nanoTime() : ProbeTimes.NO_TIME;
    }
}
