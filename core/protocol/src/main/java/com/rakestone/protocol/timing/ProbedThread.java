package com.rakestone.protocol.timing;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** A thread whose {@link Probe} calls are recorded. */
@SuppressWarnings("EnumOrdinal") // An array lookup is the cheapest.
public final class ProbedThread extends Thread {
    /** Bounds one call after a jump of the index, such as a snapshot installation. */
    private static final int MAX_SAMPLES_PER_CALL = 4096;

    private static final Map<String, ProbedThread> RUNNING_THREADS = new ConcurrentSkipListMap<>();

    private final AtomicLong workingTimeNs = new AtomicLong();
    private final long[] ownSampleNumbers = new long[Probe.values().length];
    private long[] lastSampleNumbers = ownSampleNumbers;

    public ProbedThread(Runnable task, String name) {
        super(task, name);
    }

    public static Iterable<ProbedThread> getRunningThreads() {
        return RUNNING_THREADS.values();
    }

    @Override
    public void run() {
        RUNNING_THREADS.put(getName(), this);
        try {
            super.run();
        } finally {
            RUNNING_THREADS.remove(getName(), this);
        }
    }

    /** Returns the total duration of the duty cycles that did work. */
    public long getWorkingTimeNs() {
        return workingTimeNs.get();
    }

    /** Only this thread may call it. */
    public void addWorkingTime(long durationNs) {
        workingTimeNs.setRelease(workingTimeNs.getPlain() + durationNs);
    }

    /** Continues the probes of {@code owner}, whose agents this thread runs next. Only this thread may call it. */
    public void useProbesOf(ProbedThread owner) {
        lastSampleNumbers = owner.ownSampleNumbers;
    }

    boolean hasNewSample(Probe probe, long lastIndex) {
        return lastIndex / ProbeTimes.SAMPLE_INTERVAL != lastSampleNumbers[probe.ordinal()];
    }

    /** A lower {@code lastIndex} than in the previous call, as after a truncation, records nothing. */
    void recordSamples(Probe probe, long lastIndex, long timeNs) {
        long lastNumber = lastIndex / ProbeTimes.SAMPLE_INTERVAL;
        long previousNumber = Math.max(lastSampleNumbers[probe.ordinal()], lastNumber - MAX_SAMPLES_PER_CALL);
        for (long number = previousNumber + 1; number <= lastNumber; number++) {
            ProbeTimes.INSTANCE.putTime(probe, number * ProbeTimes.SAMPLE_INTERVAL, timeNs);
        }
        lastSampleNumbers[probe.ordinal()] = lastNumber;
    }
}
