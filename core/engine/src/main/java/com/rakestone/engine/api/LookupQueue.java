package com.rakestone.engine.api;

import java.util.List;

/** The lookups in the event history that the state machine waits for. Engine thread only. */
public interface LookupQueue {
    boolean isEmpty();

    /** Returns the first lookups, whose results must be journaled in this order. */
    List<ExecutionLookup> listLookups();

    /** Returns whether the result of the lookup with {@code number} is still awaited. */
    boolean isPending(long number);
}
