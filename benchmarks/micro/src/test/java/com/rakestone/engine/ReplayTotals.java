package com.rakestone.engine;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;

/** The secondary results of a replay. Unlike the score, the thread's CPU time excludes waits and other processes. */
@State(Scope.Thread)
@AuxCounters(AuxCounters.Type.EVENTS)
public class ReplayTotals {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    public long cpuTimeNs;
    public long entryCount;
    private long startTimeNs;

    public void startTimer() {
        startTimeNs = THREADS.getCurrentThreadCpuTime();
    }

    public void stopTimer(long replayedEntryCount) {
        cpuTimeNs = THREADS.getCurrentThreadCpuTime() - startTimeNs;
        entryCount = replayedEntryCount;
    }
}
