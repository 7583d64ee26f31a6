package com.rakestone.gateway.pipeline;

/** Finds the action that wakes a stage's thread. */
@FunctionalInterface
public interface StageWakeups {
    /** {@code instanceIndex} is 0 for a stage that has only one instance. */
    Runnable getWakeup(Stage stage, int instanceIndex);
}
