package com.rakestone.gateway;

import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.gateway.pipeline.StageWakeups;
import com.rakestone.transport.TransportContext;

/** Tells a gateway about the thread on which each of its stages will run. */
public interface StageThreads extends StageWakeups {
    /** {@code instanceIndex} is 0 for a stage that has only one instance. All contexts have the same clock. */
    TransportContext getTransport(Stage stage, int instanceIndex);
}
