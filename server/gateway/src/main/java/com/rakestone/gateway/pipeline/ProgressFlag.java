package com.rakestone.gateway.pipeline;

import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.concurrent.Agent;

/** Shows the sequencer that a stage still runs duty cycles. */
public final class ProgressFlag {
    private final AtomicBoolean hasProgressed = new AtomicBoolean();

    /** Called in every duty cycle. It writes only after a check, so the cache line is rarely transferred. */
    public void recordProgress() {
        if (!hasProgressed.get()) {
            hasProgressed.set(true);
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

    /** Returns whether the stage has run since the previous call. */
    public boolean consumeProgress() {
        return hasProgressed.getAndSet(false);
    }
}
