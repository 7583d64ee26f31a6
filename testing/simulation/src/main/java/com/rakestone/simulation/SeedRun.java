package com.rakestone.simulation;

import com.rakestone.config.Layout;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.fault.Choices;
import com.rakestone.simulation.fault.FaultInjector;
import com.rakestone.simulation.invariant.BookCheck;
import com.rakestone.simulation.invariant.Invariants;
import com.rakestone.simulation.operator.RandomOperator;
import com.rakestone.simulation.procedure.ProcedureRun;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One seeded run. After each phase with faults it must pass every check. Finally it must trade, and close its day. */
public final class SeedRun implements ClusterListener {
    private enum Variant {
        MAIN,
        SCHEDULED_RESETS,
        IMPORTS
    }

    /** Separates the draws of the symbols' terms from those of the other options. */
    private static final long SYMBOL_TERMS_SEED_MASK = 0x5CA1E5;

    private static final int MIN_DRAINED_EVENT_COUNT = 30;

    /** Longer than the promised wait, so that a fault that stops service until its repair is detected. */
    private static final Duration SINGLE_FAULT_DURATION = Duration.ofMillis(1500);

    private static final long MEMBER_SEED_MASK = 1L << 32;
    private static final long POOL_SEED_MASK = 0x706F6F6C73L;
    private static final int SEEDS_PER_RESTORE_RUN = 12;
    private static final int SEEDS_PER_PROCEDURE_RUN = 4;
    private static final int SEEDS_PER_SLOW_PRIMARY_RUN = 12;
    private static final int SEEDS_PER_STRICT_FIX_RUN = 3;
    private static final int SEEDS_PER_SCHEDULED_RESET_RUN = 4;
    private static final int SEEDS_PER_IMPORT_RUN = 4;

    private final int phaseCount;
    private final boolean hasScheduledResets;
    private final boolean hasBulkCancel;
    private final boolean hasRelaySchedule;
    private final boolean hasOverload;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final PathCounter paths = new PathCounter();
    private final RunHash hash;
    private final Invariants invariants;
    private final BookCheck books;
    private final FaultInjector faults;
    private final RandomOperator operator;
    private final List<RandomTrader> traders = new ArrayList<>();

    private long trafficEndTimeNs;

    private SeedRun(long seed, Layout layout, VenueProtocolName protocol, Variant variant) {
        boolean hasFixVenues = protocol == VenueProtocolName.FIX;
        hasScheduledResets = variant == Variant.SCHEDULED_RESETS;
        RandomGenerator optionsRandom = new SplittableRandom(seed);
        phaseCount = optionsRandom.nextInt(6) == 0 ? 2 : 1;
        hasBulkCancel = optionsRandom.nextInt(100) == 0;
        ClusterOptions options = RandomOptions.drawOptions(optionsRandom, layout);
        if (hasBulkCancel) {
            RandomOptions.allowBulkOrders(options);
        }
        long clusterSeed = optionsRandom.nextLong();
        hasRelaySchedule = optionsRandom.nextInt(20) == 0 && !hasBulkCancel && protocol == VenueProtocolName.SIMULATED;
        hasOverload = optionsRandom.nextInt(30) == 0 && !hasBulkCancel && !hasRelaySchedule;
        if (hasOverload) {
            RandomOptions.allowOverload(options);
        }
        RandomOptions.drawValuations(optionsRandom, options);
        if (hasFixVenues) {
            if (seed % SEEDS_PER_STRICT_FIX_RUN == 0) {
                options.fixRequestChunkSize = optionsRandom.nextInt(4, 16);
                options.requiresFixOrderIds = optionsRandom.nextBoolean();
            }
            RandomOptions.drawFixVenues(
                    optionsRandom, options, hasScheduledResets ? List.of("scheduled") : List.of("logon", "never"));
            options.requiresNumberOneAfterReset = hasScheduledResets && optionsRandom.nextBoolean();
            if (variant == Variant.IMPORTS) {
                RandomOptions.addUnsolicitedExecutions(optionsRandom, options);
            } else if (optionsRandom.nextInt(3) == 0 && !hasBulkCancel) {
                RandomOptions.addFixSpares(optionsRandom, options);
            }
            options.variesFixReports = optionsRandom.nextInt(3) == 0;
        }
        if (protocol == VenueProtocolName.OUCH) {
            paths.countPath("protocols", RandomOptions.drawOuchVenues(optionsRandom, options));
            paths.countPath("second_login", options.ouchSwitches.get(0).replaceFirst(".*=", ""));
            if (variant == Variant.IMPORTS) {
                RandomOptions.addUnsolicitedExecutions(optionsRandom, options);
            }
        }
        drawMemberCounts(seed, options);
        drawPools(seed, options);
        RandomGenerator termsRandom = new SplittableRandom(seed ^ SYMBOL_TERMS_SEED_MASK);
        // An OUCH venue lists only symbols with the default scale and positive prices.
        if (termsRandom.nextInt(4) == 0 && protocol != VenueProtocolName.OUCH) {
            RandomOptions.drawSymbolTerms(termsRandom, options);
        }
        cluster = new SimulatedCluster(clusterSeed, options);
        random = cluster.getRandom();
        hash = new RunHash(cluster);
        invariants = new Invariants(cluster);
        books = new BookCheck(cluster, invariants.getHistory());
        faults = new FaultInjector(cluster, name -> paths.countPath("fault", name));
        operator = new RandomOperator(
                cluster,
                invariants,
                faults,
                account -> RandomOptions.drawLimitChange(random, account),
                name -> paths.countPath("admin", name));
        if (variant == Variant.IMPORTS) {
            operator.enableImports();
        }
        invariants.getHistory().setExposureReconciler(this::checkBooks);
        Stream.of(paths, hash, books, faults, this).forEach(cluster::addListener);
        cluster.getStrategies().forEach(this::onStrategyAdded);
        if (random.nextBoolean()) {
            RandomOptions.drawLatencies(cluster);
        }
        paths.countPath("durability", cluster.getConfiguration().durability().name());
    }

    private void drawPools(long seed, ClusterOptions options) {
        RandomGenerator poolRandom = new SplittableRandom(seed ^ POOL_SEED_MASK);
        if (poolRandom.nextInt(3) == 0) {
            int maxSize = poolRandom.nextInt(2, 4);
            options.builder.poolSizes((venue, groupId) -> venue.equals("ALPHA") ? maxSize : maxSize - 1);
            paths.countPath("sessions", "POOLS");
        }
    }

    /** A generator of its own leaves the runs with three voters and no learner independent of this choice. */
    private void drawMemberCounts(long seed, ClusterOptions options) {
        RandomGenerator memberRandom = new SplittableRandom(seed ^ MEMBER_SEED_MASK);
        int voterCount = memberRandom.nextInt(5) == 0 ? 5 : 3;
        int learnerCount = memberRandom.nextInt(5) == 0 ? memberRandom.nextInt(1, 3) : 0;
        options.builder.memberCounts(voterCount, learnerCount);
        if (memberRandom.nextInt(5) == 0) {
            int[] priorities =
                    memberRandom.ints(voterCount + learnerCount, 0, 3).toArray();
            options.builder.primaryPriorities(replicaId -> priorities[replicaId]);
            paths.countPath("members", "PRIORITIES");
        }
        options.changesVoters = voterCount == 5 && memberRandom.nextBoolean();
        paths.countPath("members", voterCount + "_VOTERS");
        if (learnerCount > 0) {
            paths.countPath("members", "LEARNERS");
        }
    }

    public static SeedResult runSeed(long seed, Layout layout) {
        return runSeed(seed, layout, VenueProtocolName.SIMULATED);
    }

    public static SeedResult runSeed(long seed, Layout layout, VenueProtocolName protocol) {
        boolean hasFixVenues = protocol == VenueProtocolName.FIX;
        SeedRun run = new SeedRun(seed, layout, protocol, Variant.MAIN);
        Throwable failure = null;
        try {
            run.runPhases();
            // A generator of its own, and a cluster of its own, leave the run above independent of this one.
            RandomGenerator restoreRandom = new SplittableRandom(~seed);
            if (restoreRandom.nextInt(SEEDS_PER_RESTORE_RUN) == 0 && protocol == VenueProtocolName.SIMULATED) {
                new RestoreRun(restoreRandom, layout, run.paths).runRestores();
            }
            if (seed % SEEDS_PER_PROCEDURE_RUN == 1) {
                new ProcedureRun(
                                new SplittableRandom(seed),
                                layout,
                                protocol,
                                name -> run.paths.countPath("procedure", name))
                        .runProcedures();
            }
            if (seed % SEEDS_PER_SLOW_PRIMARY_RUN == 2) {
                new SlowPrimaryRun(new SplittableRandom(seed), layout, protocol, run.paths).runSlowdown();
            }
            if (hasFixVenues && seed % SEEDS_PER_SCHEDULED_RESET_RUN == 0) {
                SeedRun scheduledRun = new SeedRun(~seed, layout, protocol, Variant.SCHEDULED_RESETS);
                scheduledRun.runPhases();
                scheduledRun.paths.getCounts().keySet().stream()
                        .filter(name -> name.contains("SCHEDULED_RESET"))
                        .forEach(name -> run.paths.countPath("schedule", "SCHEDULED_RESET"));
            }
            if (protocol != VenueProtocolName.SIMULATED && seed % SEEDS_PER_IMPORT_RUN == 3) {
                SeedRun importRun = new SeedRun(~seed, layout, protocol, Variant.IMPORTS);
                importRun.runPhases();
                importRun.paths.getCounts().keySet().stream()
                        .filter(name -> name.startsWith("admin.IMPORT"))
                        .forEach(name -> run.paths.countPath("import", name.substring("admin.IMPORT_".length())));
            }
        } catch (AssertionError | RuntimeException cause) {
            failure = cause;
        }
        return new SeedResult(seed, run.hash.getValue(), run.cluster.getTimeNs(), run.paths.getCounts(), failure);
    }

    @Override
    public void onStrategyAdded(StrategyNode strategy) {
        RandomTrader trader = new RandomTrader(cluster, strategy, () -> cluster.getTimeNs() < trafficEndTimeNs);
        traders.add(trader);
        cluster.addListener(trader);
    }

    private void runPhases() {
        if (hasRelaySchedule) {
            runRelaySchedule();
        } else if (phaseCount == 1 && !hasBulkCancel && !hasOverload && random.nextInt(5) == 0) {
            runSingleFault();
        } else {
            for (int phaseIndex = 0; phaseIndex < phaseCount; phaseIndex++) {
                runRandomFaults(phaseIndex);
            }
        }
        if (hasScheduledResets) {
            operator.rollDay();
            cluster.runUntilSettled();
        }
        requireProgress();
        operator.closeLastDay();
        settleAndCheck();
    }

    /** One to three faults of one replica may delay or refuse orders for at most one second. */
    private void runSingleFault() {
        int faultCount = random.nextBoolean() ? 1 : random.nextInt(2, 4);
        paths.countPath("schedule", faultCount == 1 ? "SINGLE_FAULT" : "FAULTS_OF_ONE_REPLICA");
        cluster.runUntilSettled();
        Duration delay = Duration.ofMillis(random.nextInt(800));
        trafficEndTimeNs = cluster.getTimeNs()
                + delay.plus(SINGLE_FAULT_DURATION).plusMillis(200).toNanos();
        cluster.runFor(delay);
        invariants
                .getHistory()
                .exemptVenues(faults.injectReplicaFaults(faultCount, SINGLE_FAULT_DURATION), cluster.getTimeNs());
        cluster.runFor(SINGLE_FAULT_DURATION.plusMillis(200));
        settleAndCheck();
        invariants.getHistory().checkOutcomeDelays();
    }

    private void runRelaySchedule() {
        cluster.runUntilSettled();
        trafficEndTimeNs = cluster.getTimeNs() + RelaySchedules.TRAFFIC_DURATION.toNanos();
        RelaySchedules schedules = new RelaySchedules(cluster, invariants.getHistory());
        if (random.nextBoolean()) {
            paths.countPath("schedule", "SILENT_PRIMARY_BEHIND_RELAY");
            schedules.silencePrimaryBehindRelay();
        } else {
            paths.countPath("schedule", "SHORT_STALL");
            schedules.stallPrimary();
        }
        cluster.runUntil(() -> cluster.getTimeNs() >= trafficEndTimeNs);
        settleAndCheck();
    }

    /** The bootstrap can be inside the faults. */
    private void runRandomFaults(int phaseIndex) {
        paths.countPath("schedule", "RANDOM_FAULTS");
        long startTimeNs = cluster.getTimeNs();
        if (phaseIndex == 0 && hasBulkCancel) {
            paths.countPath("schedule", "BULK_CANCEL");
            traders.get(0).sendBulkOrders();
            cluster.runUntil(cluster::isSettled);
            traders.get(0).sendCancelAllsAndOrders();
        } else if (phaseIndex == 0 && hasOverload) {
            paths.countPath("schedule", "OVERLOAD");
            OverloadSchedule overload =
                    new OverloadSchedule(cluster, cluster.getStrategies().get(0), traders.get(0));
            traders.get(0).prepareFlood();
            cluster.runUntilSettled();
            trafficEndTimeNs = Long.MAX_VALUE;
            overload.runFlood(Duration.ofMillis(random.nextInt(800)));
        } else if (random.nextInt(8) != 0) {
            cluster.runUntil(cluster::isSettled);
        }
        // A FIX or OUCH venue's heartbeat timeout takes about three seconds.
        long maxDurationMs = cluster.hasOnlySimulatedProtocol() ? 5000 : 10_000;
        Duration duration = Duration.ofMillis(Choices.drawLogUniform(random, 800, maxDurationMs) / phaseCount);
        trafficEndTimeNs = cluster.getTimeNs() + duration.toNanos();
        faults.startRandomFaults(duration);
        cluster.runUntil(() -> cluster.getGroups().stream().allMatch(ReplicaGroup::hasTradingDay));
        cluster.getOptions().refusesFixCancels = cluster.getOptions().variesFixReports;
        operator.operateUntil(trafficEndTimeNs);
        cluster.getOptions().refusesFixCancels = false;
        operator.finishProcedures();
        cluster.runUntilSettled();
        invariants.getHistory().exemptFromWaitLimit(startTimeNs, "overlapping faults");
        if (phaseIndex == 0 && hasOverload) {
            drainEventBacklog(cluster.getStrategies().get(0), startTimeNs);
        }
        settleAndCheck();
    }

    /**
     * A flood leaves thousands of events, which pages of 256 bytes and buffers of 1 KiB deliver at a few per millisecond.
     * It returns after the first settling period with fewer than {@value #MIN_DRAINED_EVENT_COUNT}, so only a backlog that drains is excused.
     * Other strategies must still receive their journaled events within one second.
     */
    private void drainEventBacklog(StrategyNode strategy, long phaseStartTimeNs) {
        invariants.getHistory().expectJournaledEvents();
        int eventCount;
        do {
            eventCount = strategy.getLog().getEvents().size();
            cluster.runUntilSettled();
        } while (strategy.getLog().getEvents().size() - eventCount >= MIN_DRAINED_EVENT_COUNT);
        invariants.getHistory().exemptFromWaitLimit(strategy, phaseStartTimeNs, "the backlog of its flood");
    }

    private void settleAndCheck() {
        invariants.settleAndCheck();
        checkBooks();
    }

    private void checkBooks() {
        books.reconcileAndCheck(() -> {
            paths.countPath("admin", "UNRECONCILED_EXPOSURE");
            operator.releaseUnreconciledExposure();
        });
    }

    /** With ample limits and no halt, every strategy's next order to every venue must be acked. */
    private void requireProgress() {
        // The strategy resumes from a random sequence, which reads back the event files.
        Choices.pickElement(random, cluster.getStrategies()).restart();
        operator.removeRestrictions();
        cluster.runUntil(cluster::isSettled);
        traders.forEach(RandomTrader::sendProbeOrders);
        cluster.runUntil(cluster::isSettled);
    }
}
