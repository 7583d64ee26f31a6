package com.rakestone.simulation.invariant;

import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.storage.journal.Batch;

/** Journal time drives the rate windows, so it never advances faster than real time, whatever the hosts' clocks do. */
record JournalTime(SimulatedCluster cluster) implements Invariant {
    @Override
    public void onBatchSynced(GatewayNode gateway, Batch batch) {
        if (batch.getJournalTimeNs() > cluster.getTimeNs()) {
            throw new AssertionError("JOURNAL_TIME: index %d has journal time %d ns, after only %d ns"
                    .formatted(batch.getFirstIndex(), batch.getJournalTimeNs(), cluster.getTimeNs()));
        }
    }
}
