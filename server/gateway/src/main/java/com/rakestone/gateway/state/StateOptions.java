package com.rakestone.gateway.state;

import com.rakestone.eventstore.EventStoreOptions;

/**
 * The local settings of a {@link ReplicatedState}. None of them affects what the state machine computes.
 *
 * @param digestIntervalEntries must be equal on all replicas, or they have no digests to compare
 * @param snapshotOffsetEntries staggers the replicas' snapshots, so that at most one of them is writing
 */
public record StateOptions(
        HeapBudget heap,
        EventStoreOptions eventStore,
        long digestIntervalEntries,
        long snapshotIntervalEntries,
        long snapshotOffsetEntries) {}
