package com.rakestone.gateway.recovery;

import com.rakestone.gateway.pipeline.TaskQueue;
import com.rakestone.replication.DiskComparison;
import com.rakestone.replication.Replica;
import com.rakestone.transport.IntervalTimer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Implements {@code trust_disk_after_reboot}: forces the join of a recovering replica if every finding agrees. */
public final class AutomaticJoinAgent implements Agent {
    private static final Logger LOG = LoggerFactory.getLogger(AutomaticJoinAgent.class);

    /** Also the time after a start in which the second peer can still connect for a regular recovery. */
    private static final long ATTEMPT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    private final Replica replica;
    private final TaskQueue sequencerTasks;
    private final ComparisonAgent comparisons;
    private final NanoClock clock;
    private final IntervalTimer attemptTimer;
    private CompletableFuture<Boolean> isJoinNeeded = CompletableFuture.completedFuture(false);
    private CompletableFuture<?> attempt = isJoinNeeded;
    private List<Finding> loggedFindings = List.of();

    public AutomaticJoinAgent(Replica replica, TaskQueue sequencerTasks, ComparisonAgent comparisons, NanoClock clock) {
        this.replica = replica;
        this.sequencerTasks = sequencerTasks;
        this.comparisons = comparisons;
        this.clock = clock;
        attemptTimer = new IntervalTimer(ATTEMPT_INTERVAL_NS, clock.nanoTime());
    }

    @Override
    public int doWork() {
        if (isJoinNeeded.getNow(false)) {
            isJoinNeeded = CompletableFuture.completedFuture(false);
            attempt = comparisons.compareJournal().thenAccept(this::joinIfAgreed);
        } else if (isJoinNeeded.isDone() && attempt.isDone() && attemptTimer.pollTick(clock.nanoTime())) {
            isJoinNeeded =
                    sequencerTasks.submitCall(() -> replica.forceJoin(true).isAccepted());
        }
        return 0;
    }

    @Override
    public String roleName() {
        return "automatic-join";
    }

    private void joinIfAgreed(List<Finding> findings) {
        boolean isAgreed = findings.stream().allMatch(finding -> finding.verdict() == Finding.Verdict.AGREES);
        if (!findings.equals(loggedFindings)) {
            loggedFindings = findings;
            LOG.warn(
                    "trust_disk_after_reboot {}: {}",
                    isAgreed ? "forces the join" : "leaves the join to an operator",
                    findings);
        }
        if (isAgreed) {
            sequencerTasks.execute(this::joinIfDisksAreConsistent);
        }
    }

    /** Runs on the sequencer's thread. The replay for the comparison may have found damage. */
    private void joinIfDisksAreConsistent() {
        if (replica.compareDisks().result() == DiskComparison.Result.CONSISTENT) {
            replica.forceJoin(false);
        }
    }
}
