package com.rakestone.bench;

import com.rakestone.bench.activity.ActivityPeriod;
import com.rakestone.bench.activity.EventReplay;
import com.rakestone.bench.activity.SnapshotWatch;
import com.rakestone.bench.cluster.BenchCluster;
import com.rakestone.bench.cluster.GatewayNode;
import com.rakestone.bench.fault.FaultRecord;
import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.support.DaemonThreads;
import com.rakestone.bench.support.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Watches every gateway's snapshots and runs the requested replays, each on its own thread. */
final class ActivityRecorder {
    private final BenchCluster cluster;
    private final TraceSummary trace;
    private final long startTimeNs;
    private final List<CompletableFuture<List<ActivityPeriod>>> tasks = new ArrayList<>();

    ActivityRecorder(BenchCluster cluster, TraceSummary trace, long startTimeNs) {
        this.cluster = cluster;
        this.trace = trace;
        this.startTimeNs = startTimeNs;
    }

    void watchSnapshots() {
        for (GatewayNode gateway : cluster.getGateways()) {
            tasks.add(DaemonThreads.submit(
                    "snapshot-watch",
                    () -> SnapshotWatch.recordSnapshots(
                            gateway.getNode().getDataDirectory(), startTimeNs + trace.toDurationNs())));
        }
    }

    /** Replays the busiest strategy's events, starting {@code delay} after time 0. */
    void scheduleReplay(Duration delay, Consumer<String> output) {
        int strategyId = Collections.max(
                        trace.strategies(), Comparator.comparingLong(TraceSummary.Strategy::requestCount))
                .id();
        tasks.add(DaemonThreads.submit("replay", () -> {
            Waits.sleepUntil(startTimeNs + delay.toNanos());
            return List.of(EventReplay.replayEvents(cluster.getConfiguration(), strategyId, output));
        }));
    }

    /** Waits for the tasks, and returns their periods and those of {@code faults}. */
    List<ActivityPeriod> collectPeriods(List<FaultRecord> faults) {
        return Stream.concat(
                        tasks.stream().map(CompletableFuture::join),
                        faults.stream().map(FaultRecord::listPeriods))
                .flatMap(List::stream)
                .toList();
    }
}
