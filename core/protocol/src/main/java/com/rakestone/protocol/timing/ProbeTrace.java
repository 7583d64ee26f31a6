package com.rakestone.protocol.timing;

/** The file to which a gateway writes its samples for {@code bench}: tagged records in {@code DataOutput} encoding. */
public final class ProbeTrace {
    /** The system property that enables the file. Its name is this prefix, followed by the process ID. */
    public static final String PREFIX_PROPERTY = "rakestone.probeTrace.prefix";

    /** The system property whose value divides the index of each entry in the file. */
    public static final String INTERVAL_PROPERTY = "rakestone.probeTrace.interval";

    /** Followed by a journal index, and the time of each {@link Probe} in declaration order. */
    public static final int ENTRY_TAG = 1;

    /** Followed by the time, a thread's name, and {@link ProbedThread#getWorkingTimeNs}. */
    public static final int THREAD_TAG = 2;

    private ProbeTrace() {}
}
