package com.rakestone.simulation.procedure;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.change.GroupComparison;
import com.rakestone.config.Durability;
import com.rakestone.config.Layout;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.gateway.Backup;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.simulation.RandomOptions;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.Operator;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.ResumingTrader;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.fault.Choices;
import com.rakestone.simulation.invariant.FilledNotionals;
import com.rakestone.simulation.invariant.VenueArrivals;
import com.rakestone.simulation.invariant.VenueBooks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A seeded run of an operator's longer procedures in a random order, under traffic, failovers and late busts. Between
 * them, the gateways must come to agree with the venues' books.
 */
public final class ProcedureRun implements ClusterListener {
    private static final Logger LOG = LoggerFactory.getLogger(ProcedureRun.class);

    /** Each failover repeats an import's lookups, and the other groups' fills lengthen the later statements. */
    private static final Duration MAX_IMPORT_ACTIVITY_DURATION = Duration.ofSeconds(8);

    private enum Procedure {
        DAY_ROLL,
        DATE_CORRECTION,
        GROUP_CHANGE,
        RATE_CHANGE,
        KILL,
        BACKUP,
        RESTORE
    }

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Operator operator;
    private final Consumer<String> counter;
    private final List<ResumingTrader> traders;
    private final VenueBooks books;
    private final LedgerLimits limits;
    private final FilledNotionals notionals;
    private final Reconciler reconciler;
    private final VenueChanges venueChanges;
    private final DayProcedures days;
    private final GroupChanges groups;
    private final Map<Integer, Backup> backupsByGroupId = new TreeMap<>();
    private final boolean hasSpares;
    private final boolean hasResets;
    private final boolean hasContradictions;
    private final long maxFaultIntervalNs;
    private long nextFaultTimeNs = Long.MAX_VALUE;
    private long activityEndTimeNs = Long.MAX_VALUE;

    /** {@code counter} gets the name of each procedure and of each change that a venue makes. */
    public ProcedureRun(
            RandomGenerator optionsRandom, Layout layout, VenueProtocolName protocol, Consumer<String> counter) {
        this.counter = name -> {
            LOG.info("Procedure: {}", name);
            counter.accept(name);
        };
        boolean isFix = protocol == VenueProtocolName.FIX;
        hasSpares = isFix && optionsRandom.nextInt(4) == 0;
        hasResets = isFix && optionsRandom.nextBoolean();
        // No gateway can know of an order whose reopening a reset has discarded.
        hasContradictions = isFix && !hasResets && optionsRandom.nextInt(4) != 0;
        cluster = new SimulatedCluster(optionsRandom.nextLong(), drawOptions(optionsRandom, layout, protocol));
        random = cluster.getRandom();
        operator = cluster.getOperator();
        cluster.removeStrategies();
        if (random.nextBoolean()) {
            RandomOptions.drawLatencies(cluster);
        }
        traders = cluster.getConfiguration().strategies().stream()
                .map(strategy -> new ResumingTrader(cluster, strategy.id(), false))
                .toList();
        traders.forEach(ResumingTrader::allowMoves);
        books = new VenueBooks(cluster);
        limits = new LedgerLimits(cluster, books);
        notionals = new FilledNotionals(books, cluster.getSymbols());
        days = new DayProcedures(cluster);
        groups = new GroupChanges(cluster, this.counter);
        venueChanges = new VenueChanges(cluster, books, limits, this.counter);
        reconciler = new Reconciler(
                new BookComparison(cluster, books, notionals, traders), days, groups, venueChanges, this.counter);
        maxFaultIntervalNs = TimeUnit.MILLISECONDS.toNanos(Choices.drawLogUniform(random, 600, 6000));
        traders.forEach(cluster::addListener);
        Stream.of(new VenueArrivals(), books, limits, venueChanges, this).forEach(cluster::addListener);
    }

    public void runProcedures() {
        cluster.runUntilSettled();
        cluster.getGroups().forEach(this::takeBackup);
        for (int count = random.nextInt(2, 8); count > 0; count--) {
            runTraffic();
            runProcedure(Choices.pickElement(random, List.of(Procedure.values())));
        }
        runTraffic();
        killOrders();
        compareWithVenues();
    }

    /** Restarts a primary or a venue, or resets the connections between them. */
    @Override
    public void onStep() {
        if (cluster.getTimeNs() >= activityEndTimeNs) {
            setActive(false);
        }
        if (cluster.getTimeNs() >= nextFaultTimeNs) {
            nextFaultTimeNs = cluster.getTimeNs() + random.nextLong(maxFaultIntervalNs);
            VenueNode venue = Choices.pickElement(random, cluster.getVenues());
            Choices.pickElement(random, cluster.getGroups()).findPrimary().ifPresent(primary -> {
                LOG.info("Injecting a fault of {} or {}", primary, venue);
                Choices.<Runnable>pickElement(
                                random,
                                List.of(
                                        primary::restart,
                                        venue::restart,
                                        () -> cluster.resetConnections(primary, venue)))
                        .run();
            });
        }
    }

    private ClusterOptions drawOptions(RandomGenerator optionsRandom, Layout layout, VenueProtocolName protocol) {
        ClusterOptions options = RandomOptions.drawOptions(optionsRandom, layout);
        options.builder
                .durability(Durability.DISK)
                .venueSwitches(RandomOptions.drawSwitchesWithoutBusts(optionsRandom));
        options.symbols = options.symbols.stream()
                .map(symbol -> symbol.withValuation(new Valuation(Prices.SCALE, symbol.symbol(), Valuation.UNIT)))
                .toList();
        int poolSize = optionsRandom.nextInt(3) == 0 ? optionsRandom.nextInt(2, 4) : 1;
        options.builder.poolSizes((venue, groupId) -> venue.equals("ALPHA") ? poolSize : 1);
        if (protocol != VenueProtocolName.OUCH && optionsRandom.nextInt(4) == 0) {
            RandomOptions.drawScales(optionsRandom, options);
        }
        if (protocol == VenueProtocolName.OUCH) {
            RandomOptions.drawOuchVenues(optionsRandom, options);
            options.builder.fixSessionCount(1);
            options.ouchSwitches = Stream.concat(
                            options.ouchSwitches.stream(), Stream.of("ouch.shared_match_numbers=false"))
                    .toList();
        } else if (protocol == VenueProtocolName.FIX) {
            RandomOptions.drawFixVenues(optionsRandom, options, List.of(hasResets ? "logon" : "never"));
            options.builder.fixSessionCount(1).fixSpares(hasSpares);
            options.refusesDelayedResets = false;
            options.variesFixReports = optionsRandom.nextBoolean();
            options.delaysFixFills = options.variesFixReports && optionsRandom.nextBoolean();
        }
        return options;
    }

    private void runProcedure(Procedure procedure) {
        counter.accept(procedure.name());
        switch (procedure) {
            case DAY_ROLL ->
                changeDay(hasResets && random.nextBoolean() ? this::openDayWithDelayedReset : days::openNextDay);
            case DATE_CORRECTION -> correctWrongDate();
            case GROUP_CHANGE -> changeGroups();
            case RATE_CHANGE -> changeRate();
            case KILL -> killOrders();
            case BACKUP -> takeBackup(Choices.pickElement(random, cluster.getGroups()));
            case RESTORE -> restoreGroup(Choices.pickElement(random, cluster.getGroups()));
        }
    }

    private void runTraffic() {
        setActive(true);
        boolean raisesQuantities = hasContradictions && random.nextBoolean();
        venueChanges.setRaisesQuantities(raisesQuantities);
        cluster.runFor(Duration.ofMillis(Choices.drawLogUniform(random, 50, 600)));
        venueChanges.setRaisesQuantities(false);
        if (raisesQuantities || random.nextInt(3) == 0) {
            compareWithVenues();
            setActive(true);
        }
    }

    /** Starts or stops the requests, the faults and the venues' changes. */
    private void setActive(boolean isActive) {
        traders.forEach(trader -> trader.setTrading(isActive));
        venueChanges.setEnabled(isActive);
        activityEndTimeNs = Long.MAX_VALUE;
        nextFaultTimeNs = isActive ? cluster.getTimeNs() + random.nextLong(maxFaultIntervalNs) : Long.MAX_VALUE;
    }

    private void changeDay(Runnable opening) {
        venueChanges.keepOuchFillsOfOtherDays(days.listCurrentDates().get(0));
        days.closeDay();
        opening.run();
        traders.forEach(ResumingTrader::requestReplay);
    }

    private void openDayWithDelayedReset() {
        compareWithVenues();
        DelayedReset reset = new DelayedReset(cluster);
        days.openNextDay();
        traders.forEach(ResumingTrader::requestReplay);
        if (reset.deliverAfter(() -> {
            traders.forEach(trader -> trader.setTrading(true));
            cluster.runFor(Duration.ofMillis(random.nextInt(200)));
        })) {
            counter.accept("DELAYED_RESET");
            limits.suspendCheck();
            reconciler.recordDelayedReset();
            compareWithVenues();
        }
    }

    private void correctWrongDate() {
        boolean isTooEarly = random.nextBoolean();
        changeDay(() -> days.openWrongDate(isTooEarly));
        if (random.nextInt(4) != 0) {
            runTraffic();
        }
        changeDay(days::correctDate);
    }

    private void changeGroups() {
        Optional<ReplicaGroup> emptyGroup = groups.findEmptyGroup().filter(group -> random.nextBoolean());
        if (cluster.getConfiguration().deriveLayout() == Layout.PER_VENUE || random.nextInt(4) == 0) {
            changeDay(() -> {
                groups.replaceSession().ifPresent(backupsByGroupId::remove);
                days.openNextDay();
            });
        } else if (emptyGroup.isPresent()) {
            venueChanges.endSessions(groups.listSessionIds(emptyGroup.get().id()));
            compareWithVenues();
            changeDay(() -> {
                groups.removeGroup(emptyGroup.get());
                days.openNextDay();
            });
        } else {
            changeDay(() -> {
                // After a restore, the operator would have to repeat the moved account's halts and limits.
                backupsByGroupId.remove(groups.moveAccount().id());
                days.openNextDay();
            });
        }
    }

    private void changeRate() {
        SymbolDefinition old = Choices.pickElement(random, cluster.getSymbols());
        Valuation valuation =
                old.valuation().orElseThrow().withExchangeRate(random.nextLong(Valuation.UNIT / 2, 2 * Valuation.UNIT));
        cluster.getOptions().symbols = cluster.getSymbols().stream()
                .map(symbol -> symbol.equals(old) ? old.withValuation(valuation) : symbol)
                .toList();
        notionals.recordValuation(old.withValuation(valuation));
        operator.executeInEveryGroup(new Command.SetExchangeRate(valuation.currency(), valuation.exchangeRate()));
    }

    /** The strategies keep sending, and FIX venues refuse some cancels. */
    private void killOrders() {
        cluster.getOptions().refusesFixCancels = cluster.getOptions().variesFixReports;
        operator.executeInEveryGroup(new Command.Kill(HaltTarget.FIRM));
        cluster.runFor(Duration.ofMillis(random.nextInt(100)));
        compareWithVenues();
        reconciler.awaitNoMismatch(() -> books.getOrders().stream()
                .filter(order -> order.getOpenQuantity() > 0)
                .map(order ->
                        "UNCANCELED_ORDER: order " + order.currentId + " works at " + order.venue + " after a kill")
                .findFirst());
        cluster.getOptions().refusesFixCancels = false;
        operator.executeInEveryGroup(new Command.Resume(HaltTarget.FIRM));
    }

    private void takeBackup(ReplicaGroup group) {
        compareWithVenues();
        backupsByGroupId.put(group.id(), operator.takeBackup(Choices.pickElement(random, group.replicas())));
    }

    /** Follows the manual: the operator repeats the lost commands, and then confirms. */
    private void restoreGroup(ReplicaGroup group) {
        if (!backupsByGroupId.containsKey(group.id())) {
            takeBackup(group);
            runTraffic();
        }
        if (books.getExecutions().stream().anyMatch(groups::isInFormerGroup)) {
            // A restore of the former group loses the busts that it has yet to transfer, which is a known issue.
            compareWithVenues();
        }
        Backup backup = backupsByGroupId.get(group.id());
        if (backup == null) {
            return;
        }
        LOG.info("Restoring group {}", group.id());
        group.replicas().forEach(GatewayNode::losePower);
        notionals.recordRestore();
        GroupRestores.restoreGroups(cluster, List.of(group), Map.of(group.id(), backup));
        operator.executeCommand(group.id(), new Command.ApplySymbols(cluster.getSymbols()));
        RestoredVenues venues = new RestoredVenues(cluster, group);
        venues.cancelOrders();
        days.repeatLostDays(group, () -> {
            cluster.runFor(Duration.ofMillis(random.nextInt(100)));
            importStatements(venues, false);
        });
        importStatements(venues, true);
        GroupRestores.awaitReplay(cluster, group);
        if (venues.getBookedCount() > 0) {
            counter.accept("RESTORE_IMPORT");
        }
        repeatConfigurationChange();
        new GroupComparison(operator.createRequests(cluster.getConfiguration())).requireConfirmableRestore();
        operator.confirmRestore(group.id(), true);
        traders.forEach(ResumingTrader::requestReplay);
        compareWithVenues();
    }

    /** A long import ends without traffic and faults, which resume for the restore's next step. */
    private void importStatements(RestoredVenues venues, boolean isFinal) {
        boolean wasActive = isActive();
        activityEndTimeNs = cluster.getTimeNs() + MAX_IMPORT_ACTIVITY_DURATION.toNanos();
        venues.importStatements(isFinal);
        activityEndTimeNs = Long.MAX_VALUE;
        if (wasActive && !isActive()) {
            counter.accept("LONG_IMPORT");
            setActive(true);
        }
    }

    private boolean isActive() {
        return nextFaultTimeNs != Long.MAX_VALUE;
    }

    /** A session can be removed only on a closed day. */
    private void repeatConfigurationChange() {
        try {
            groups.repeatConfiguration();
        } catch (AdminException refusal) {
            LOG.info("Closing the day after a refusal: {}", refusal.getMessage());
            changeDay(() -> {
                groups.repeatConfiguration();
                days.openNextDay();
            });
        }
    }

    private void compareWithVenues() {
        setActive(false);
        if (reconciler.awaitAgreement()) {
            backupsByGroupId.clear();
        }
        notionals.recordBooking();
        operator.awaitCutConfirmation();
        limits.clearAllowances();
    }
}
