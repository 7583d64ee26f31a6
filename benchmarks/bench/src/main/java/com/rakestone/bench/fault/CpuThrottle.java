package com.rakestone.bench.fault;

import com.rakestone.bench.cluster.GatewayNode;
import com.rakestone.bench.support.DaemonThreads;
import com.rakestone.bench.support.Waits;
import java.time.Duration;
import java.util.List;

/** The fault {@link FaultAction#SLOW}: from its construction until {@link #stop}, the targets run 10% of the time. */
final class CpuThrottle {
    private static final Duration RUN_DURATION = Duration.ofMillis(5);
    private static final Duration PERIOD = Duration.ofMillis(50);

    private final List<GatewayNode> targets;
    private final Thread thread;
    private volatile boolean isStopped;

    CpuThrottle(List<GatewayNode> targets) {
        this.targets = targets;
        thread = DaemonThreads.start("cpu-throttle", this::throttleTargets);
    }

    void stop() {
        isStopped = true;
        DaemonThreads.join(thread);
        targets.forEach(GatewayNode::endThrottle);
    }

    private void throttleTargets() {
        while (!isStopped) {
            long periodStartTimeNs = System.nanoTime();
            targets.forEach(target -> target.throttle(true));
            Waits.sleepUntil(periodStartTimeNs + PERIOD.minus(RUN_DURATION).toNanos());
            targets.forEach(target -> target.throttle(false));
            Waits.sleepFor(RUN_DURATION);
        }
    }
}
