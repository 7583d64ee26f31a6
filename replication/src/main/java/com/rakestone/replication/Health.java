package com.rakestone.replication;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Whether this replica is able to lead. Only liveness depends on it. */
final class Health {
    /** The duration of a journal write, or of an entry's wait for its sync, at which the disk counts as stalled. */
    private static final long DISK_STALL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    final Reachability reachability = new Reachability();
    private final ReplicaCore core;
    private final EntryDelay syncDelay = new EntryDelay();
    private boolean isPipelineStuck;
    private boolean isDiskStalled;

    Health(ReplicaCore core) {
        this.core = core;
    }

    void update() {
        long nowNs = core.clock.getTimeNs();
        long delayNs = Math.max(
                core.journal.getWriteOutstandingNs(nowNs),
                syncDelay.updateDelayNs(nowNs, core.journal.getSyncedIndex(), core.journal.getLastIndex()));
        isDiskStalled = delayNs >= DISK_STALL_TIMEOUT_NS;
    }

    void setPipelineStuck(boolean isStuck) {
        isPipelineStuck = isStuck;
    }

    boolean isPipelineStuck() {
        return isPipelineStuck;
    }

    boolean isHealthy() {
        return findProblem() == null;
    }

    /** Returns why this replica should not lead, or null. */
    @Nullable
    String findProblem() {
        if (core.roles.isShuttingDown()) {
            return "the replica is shutting down";
        } else if (isPipelineStuck) {
            return "the pipeline is stuck";
        } else if (isDiskStalled) {
            return "the disk is stalled";
        } else if (core.journal.getDamage() != null) {
            return "the journal is damaged, and its repair needs both peers";
        }
        return core.snapshotDownload.isActive() ? "a snapshot is being copied" : null;
    }
}
