package com.rakestone.gateway.pipeline;

import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.Agent;

/** Shows the sequencer that every instance of a stage still runs duty cycles. */
public final class ProgressFlag {
    private final AtomicLong progressedInstances = new AtomicLong();
    private final long allInstances;

    public ProgressFlag() {
        this(1);
    }

    /** {@code instanceCount} is from 1 to 64. */
    ProgressFlag(int instanceCount) {
        allInstances = -1L >>> (Long.SIZE - instanceCount);
    }

    /** For a stage with one instance. */
    public void recordProgress() {
        recordProgress(0);
    }

    /** Called in every duty cycle. It writes only after a check, so the cache line is rarely transferred. */
    public void recordProgress(int instanceIndex) {
        if ((progressedInstances.get() & (1L << instanceIndex)) == 0) {
            progressedInstances.accumulateAndGet(1L << instanceIndex, (instances, bit) -> instances | bit);
        }
    }

    /** Returns an agent that records the progress of the thread that runs it. */
    public Agent createAgent() {
        return new Agent() {
            @Override
            public int doWork() {
                recordProgress();
                return 0;
            }

            @Override
            public String roleName() {
                return "progress";
            }
        };
    }

    /** Returns whether every instance has run since the previous true result. */
    public boolean consumeProgress() {
        return progressedInstances.compareAndSet(allInstances, 0);
    }
}
