package com.rakestone.replication.election;

import com.rakestone.replication.log.EntryDelay;
import com.rakestone.replication.log.ReplicatedLog;
import com.rakestone.replication.log.SnapshotDownload;
import com.rakestone.replication.peer.Deadline;
import com.rakestone.replication.peer.Peers;
import com.rakestone.replication.peer.Reachability;
import com.rakestone.replication.peer.TimeoutClock;
import com.rakestone.storage.journal.Journal;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether this replica is able to lead. Only liveness depends on it. */
public final class Health {
    /** The duration of a journal write, or of an entry's wait for its sync, at which the disk counts as stalled. */
    private static final long DISK_STALL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A problem that lasts this long is logged, and the status reports it. Shorter ones only cause a handover. */
    private static final long PERSISTENT_PROBLEM_NS = TimeUnit.SECONDS.toNanos(1);

    private static final Logger LOG = LoggerFactory.getLogger(Health.class);

    public final Reachability reachability = new Reachability();
    public final HostSpeed speed;
    private final TimeoutClock clock;
    private final Journal journal;
    private final SnapshotDownload snapshotDownload;
    private final EntryDelay syncDelay = new EntryDelay();
    private final Deadline problemDeadline;
    private String impairmentCause = "the replica is impaired";
    private boolean isPipelineStalled;
    private boolean isDiskStalled;
    private boolean isShuttingDown;
    private boolean hasPersistentProblem;

    public Health(TimeoutClock clock, Peers peers, ReplicatedLog log) {
        this.clock = clock;
        journal = log.journal;
        snapshotDownload = log.snapshotDownload;
        speed = new HostSpeed(clock, peers, log);
        problemDeadline = new Deadline(clock, PERSISTENT_PROBLEM_NS);
        problemDeadline.restart();
    }

    public void update() {
        long nowNs = clock.getTimeNs();
        long delayNs = Math.max(
                journal.getWriteOutstandingNs(nowNs),
                syncDelay.updateDelayNs(nowNs, journal.getSyncedIndex(), journal.getLastIndex()));
        isDiskStalled = delayNs >= DISK_STALL_TIMEOUT_NS;
        updatePersistentProblem();
        speed.update(syncDelay.getObservedWaitNs());
    }

    public boolean hasPersistentProblem() {
        return hasPersistentProblem;
    }

    private void updatePersistentProblem() {
        String problem = findProblem();
        if (problem == null) {
            problemDeadline.restart();
            hasPersistentProblem = false;
        } else if (!hasPersistentProblem && problemDeadline.isExpired()) {
            hasPersistentProblem = true;
            LOG.warn("This replica cannot take over: {}", problem);
        }
    }

    void markShuttingDown() {
        isShuttingDown = true;
    }

    boolean isShuttingDown() {
        return isShuttingDown;
    }

    public void setPipelineStalled(boolean isStalled) {
        isPipelineStalled = isStalled;
    }

    boolean isPipelineStalled() {
        return isPipelineStalled;
    }

    public void setImpairmentCause(String cause) {
        impairmentCause = cause;
    }

    String getImpairmentCause() {
        return impairmentCause;
    }

    public boolean isHealthy() {
        return findProblem() == null;
    }

    /** Returns why this replica should not lead, or null. */
    public @Nullable String findProblem() {
        if (isShuttingDown) {
            return "the replica is shutting down";
        } else if (isPipelineStalled) {
            return "the pipeline is stalled";
        } else if (isDiskStalled) {
            return "the disk is stalled";
        } else if (journal.getDamage() != null) {
            return "the journal is damaged, and its repair needs both peers";
        }
        return snapshotDownload.isActive() ? "a snapshot is being copied" : null;
    }
}
