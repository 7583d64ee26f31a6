package com.rakestone.simulation;

import com.rakestone.config.Layout;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.Node;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.fault.Choices;
import com.rakestone.simulation.invariant.Invariants;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * A seeded run under a steady load that only a fast primary carries. If the primary alone is slow, no request may wait
 * over one second. If a successor would be as slow, the role must not keep moving.
 */
final class SlowPrimaryRun implements ClusterListener {
    private static final Duration FAULT_DURATION = Duration.ofMillis(2500);

    /** A new standby gets no handover until its second probe has reached each FIX or OUCH venue. */
    private static final Duration PROBE_DURATION = Duration.ofMillis(1100);

    /** A fast primary carries about 2,000 orders a second, and one that runs once in each period about 500. */
    private static final long ORDER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long OVERLOAD_ORDER_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(300);

    /** A faster disk causes no handover, although it can fill the simulator's very small buffers. */
    private static final long MIN_DISK_LATENCY_MS = 60;

    private enum Slowdown {
        SLOW_CPU,
        SLOW_DISK,
        SLOW_NETWORK,
        OVERLOAD,
        SLOW_CPUS_IN_GROUP,
        /** Each replica is slow while it is the primary, as under a CPU quota that only a standby stays within. */
        SLOW_ROLE
    }

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Invariants invariants;
    private final PathCounter paths;
    private final StrategyNode strategy;
    private final RandomTrader trader;
    private final ReplicaGroup group;
    private final Set<Long> epochs = new HashSet<>();
    private final long periodNs;
    private final long runDurationNs;
    private Predicate<GatewayNode> isThrottled = gateway -> false;
    private long orderIntervalNs = ORDER_INTERVAL_NS;
    private long nextOrderTimeNs = Long.MAX_VALUE;
    private int expiredOrderCount;

    SlowPrimaryRun(RandomGenerator optionsRandom, Layout layout, VenueProtocolName protocol, PathCounter paths) {
        this.paths = paths;
        ClusterOptions options = new ClusterOptions();
        options.builder
                .layout(layout)
                .ouchVenues(name -> protocol == VenueProtocolName.OUCH, List.of())
                .fixVenues(
                        name -> protocol == VenueProtocolName.FIX,
                        List.of("trader_tag=5001", "algorithm_tag=5002", "user_tag=5003"));
        options.busyStepNs = TimeUnit.MILLISECONDS.toNanos(2);
        cluster = new SimulatedCluster(optionsRandom.nextLong(), options);
        random = cluster.getRandom();
        invariants = new Invariants(cluster);
        strategy = cluster.getStrategies().get(0);
        trader = new RandomTrader(cluster, strategy, () -> false);
        trader.prepareFlood();
        strategy.setSendTimeout(Duration.ZERO);
        group = cluster.getGroups().get(0);
        // A longer stop is a silence, which causes an election.
        periodNs = TimeUnit.MILLISECONDS.toNanos(random.nextInt(50, 85));
        runDurationNs = periodNs * Choices.drawLogUniform(random, 4, 50) / 100;
    }

    void runSlowdown() {
        Slowdown slowdown = Choices.pickElement(random, List.of(Slowdown.values()));
        paths.countPath("fault", slowdown.name() + "_UNDER_LOAD");
        cluster.runUntilSettled();
        cluster.runFor(cluster.hasOnlySimulatedProtocol() ? Duration.ZERO : PROBE_DURATION);
        GatewayNode primary = group.findPrimary().orElseThrow();
        nextOrderTimeNs = cluster.getTimeNs();
        cluster.addListener(this);
        // A FIX session can still be repeating the day's sequence reset, which takes several round trips.
        cluster.runUntil(() -> cluster.getVenues().stream()
                .noneMatch(venue -> venue.listRows(LedgerRowType.NEW).isEmpty()));
        // A client sheds orders unless the gateway has measured its normal rate.
        cluster.runFor(Duration.ofMillis(random.nextInt(300, 400)));
        long startTimeNs = cluster.getTimeNs();
        switch (slowdown) {
            case SLOW_CPU -> isThrottled = primary::equals;
            case SLOW_DISK ->
                primary.getDisk()
                        .setLatency(Duration.ofMillis(Choices.drawLogUniform(random, MIN_DISK_LATENCY_MS, 500)));
            case SLOW_NETWORK -> setLinkDelays(primary, TimeUnit.MILLISECONDS.toNanos(random.nextInt(25, 80)));
            case OVERLOAD -> orderIntervalNs = OVERLOAD_ORDER_INTERVAL_NS;
            case SLOW_CPUS_IN_GROUP -> isThrottled = gateway -> true;
            case SLOW_ROLE -> isThrottled = gateway -> gateway.getPrimaryEpoch() != 0;
        }
        cluster.runFor(FAULT_DURATION);
        cluster.removeListener(this);
        group.replicas().forEach(gateway -> gateway.setPaused(false));
        primary.getDisk().setLatency(Duration.ZERO);
        setLinkDelays(primary, 0);
        cluster.runUntilSettled();
        switch (slowdown) {
            case SLOW_CPU, SLOW_DISK, SLOW_NETWORK -> checkWaits(slowdown);
            case OVERLOAD, SLOW_CPUS_IN_GROUP, SLOW_ROLE ->
                invariants.getHistory().exemptFromWaitLimit(startTimeNs, "no replica carries the load");
        }
        checkTakeovers(slowdown);
        invariants.settleAndCheck();
    }

    @Override
    public void onStep() {
        long nowNs = cluster.getTimeNs();
        for (; nextOrderTimeNs <= nowNs; nextOrderTimeNs += orderIntervalNs) {
            trader.sendRestingOrder();
        }
        for (GatewayNode gateway : group.replicas()) {
            gateway.setPaused(isThrottled.test(gateway) && nowNs % periodNs >= runDurationNs);
            if (gateway.getPrimaryEpoch() != 0) {
                epochs.add(gateway.getPrimaryEpoch());
            }
        }
    }

    @Override
    public void onEvent(StrategyNode recipient, Event event) {
        expiredOrderCount += event.reason == Reason.ORDER_TOO_OLD ? 1 : 0;
    }

    private void setLinkDelays(GatewayNode gateway, long delayNs) {
        for (Node other : cluster.getNodes()) {
            cluster.getLink(gateway, other).setDelayNs(delayNs);
            cluster.getLink(other, gateway).setDelayNs(delayNs);
        }
    }

    private void checkWaits(Slowdown slowdown) {
        if (expiredOrderCount > 0) {
            throw new AssertionError("SLOW_PRIMARY: " + expiredOrderCount + " orders were too old during " + slowdown);
        }
        invariants.getHistory().checkOutcomeDelays();
    }

    private void checkTakeovers(Slowdown slowdown) {
        int maxCount = slowdown == Slowdown.OVERLOAD || slowdown == Slowdown.SLOW_CPUS_IN_GROUP ? 0 : 1;
        int takeoverCount = epochs.size() - 1;
        if (takeoverCount > maxCount) {
            throw new AssertionError("USELESS_HANDOVER: the primary changed %d times during %s; expected at most %d"
                    .formatted(takeoverCount, slowdown, maxCount));
        }
    }
}
