package com.rakestone.gateway.pipeline;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.gateway.metrics.StrategyEventCounts;

/** The state that the event stage publishes. */
public final class EventChannel {
    public final ProgressFlag progress = new ProgressFlag();
    public final StrategyEventCounts eventCounts = new StrategyEventCounts();

    /**
     * As {@link EngineChannel#servingEpoch}, but set after the {@link #referenceData} of every earlier entry. With older
     * reference data, the admin stage would initialize an existing group again.
     */
    public volatile long adminEpoch;

    /**
     * Set before the result of the command that changed it. As a message it could wait behind events, and a strategy
     * stage would deny an order for a symbol whose addition was confirmed.
     */
    public volatile ReferenceSnapshot referenceData = ReferenceSnapshot.EMPTY;
}
