package com.rakestone.bench.fault;

import com.rakestone.bench.cluster.BenchCluster;
import com.rakestone.bench.cluster.GatewayId;
import com.rakestone.bench.cluster.GatewayNode;
import com.rakestone.bench.support.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Takes one fault through its steps: resolve the target, inject, wait, undo, and wait for the rejoin. Thread-safe. */
public final class FaultRunner {
    private static final Duration RESOLVE_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(90);

    /** A fault that would outlast the load by more than this is undone early, so that the run ends. */
    private static final Duration MAX_DURATION_AFTER_LOAD = Duration.ofSeconds(30);

    private final BenchCluster cluster;
    private final FaultInjector injector;
    private final long startTimeNs;
    private final long loadDurationUs;
    private final Consumer<String> output;

    public FaultRunner(
            BenchCluster cluster,
            FaultInjector injector,
            long startTimeNs,
            long loadDurationUs,
            Consumer<String> output) {
        this.cluster = cluster;
        this.injector = injector;
        this.startTimeNs = startTimeNs;
        this.loadDurationUs = loadDurationUs;
        this.output = output;
    }

    long getTimeUs() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startTimeNs);
    }

    long getLoadDurationUs() {
        return loadDurationUs;
    }

    void sleepUntil(long timeUs) {
        Waits.sleepUntil(toTimeNs(timeUs));
    }

    FaultRecord runFault(Fault fault) {
        TargetResolver resolver = new TargetResolver(cluster, fault);
        if (!Waits.waitUntil(resolver::tryResolve, RESOLVE_TIMEOUT)) {
            long timeNs = toTimeNs(fault.timeUs());
            return new FaultRecord(fault, List.of(), timeNs, timeNs, Optional.empty(), Map.of());
        }
        List<GatewayNode> targets = resolver.getTargets();
        List<GatewayId> targetIds = targets.stream().map(GatewayNode::getId).toList();
        long injectionTimeNs = System.nanoTime();
        Runnable undo = injector.injectFault(fault, targets);
        output.accept(fault.action() + " " + fault.target() + " " + targetIds);

        RecoveryWatch watch = new RecoveryWatch(cluster, targets, resolver.getEpoch(), injectionTimeNs, output);
        long dueTimeNs = Math.min(
                injectionTimeNs + TimeUnit.MICROSECONDS.toNanos(fault.durationUs()),
                Math.max(injectionTimeNs, toTimeNs(loadDurationUs)) + MAX_DURATION_AFTER_LOAD.toNanos());
        if (fault.target().role() == FaultTarget.TargetRole.PRIMARY) {
            Waits.waitUntil(watch::pollTakeover, Duration.ofNanos(dueTimeNs - System.nanoTime()));
        }
        Waits.sleepUntil(dueTimeNs);

        long undoTimeNs = System.nanoTime();
        undo.run();
        Waits.waitUntil(() -> watch.pollRejoin(undoTimeNs), REJOIN_TIMEOUT);
        return new FaultRecord(
                fault, targetIds, injectionTimeNs, undoTimeNs, watch.getTakeover(), watch.getRejoinTimesNs());
    }

    private long toTimeNs(long timeUs) {
        return startTimeNs + TimeUnit.MICROSECONDS.toNanos(timeUs);
    }
}
