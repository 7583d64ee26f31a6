package com.rakestone.simulation.operator;

import com.rakestone.admin.GroupResult;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.simulation.cluster.Operator;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.fault.Choices;
import com.rakestone.simulation.fault.FaultInjector;
import com.rakestone.simulation.invariant.Invariants;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives random admin commands through the production admin classes. The cluster runs while a command waits. */
public final class RandomOperator {
    private static final Logger LOG = LoggerFactory.getLogger(RandomOperator.class);
    private static final Duration HANDOVER_TIMEOUT = Duration.ofMillis(200);
    private static final long SHORT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(40);

    /** These leave the traffic running, so every seed has them. */
    private static final Set<Operation> ROUTINE_OPERATIONS =
            EnumSet.range(Operation.KILL_SWITCH, Operation.STATE_IMAGE);

    /** A repeated element is more likely. */
    private static final List<Operation> CLOSED_DAY_OPERATIONS = List.of(
            Operation.DAY_OPEN,
            Operation.DAY_OPEN,
            Operation.DAY_REOPEN,
            Operation.REPEATED_DAY_ROLL,
            Operation.MISTYPED_DAY_OPEN,
            Operation.POSITION_LOAD,
            Operation.CONFIGURATION_CHANGE,
            Operation.CONFIGURATION_CHANGE);

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Invariants invariants;
    private final Consumer<String> counter;
    private final DayOperations days;
    private final RiskOperations risk;
    private final VenueOperations venues;
    private final ConfigurationOperations configuration;
    private final KeyOperations keys;
    private final List<Operation> enabledOperations;
    private final long maxIntervalNs;
    private boolean importsStatements;

    /** Enables a random subset of the operations. {@code limitsFactory} draws an account's new limits. */
    public RandomOperator(
            SimulatedCluster cluster,
            Invariants invariants,
            FaultInjector faults,
            Function<String, AccountLimits> limitsFactory,
            Consumer<String> counter) {
        this.cluster = cluster;
        this.invariants = invariants;
        this.counter = counter;
        random = cluster.getRandom();
        days = new DayOperations(cluster, invariants.getHistory(), counter);
        risk = new RiskOperations(cluster, invariants, days, limitsFactory);
        venues = new VenueOperations(cluster, invariants, faults, counter);
        configuration = new ConfigurationOperations(cluster, faults, risk, counter);
        keys = new KeyOperations(cluster, invariants.getObservers());
        double probability = Choices.pickElement(random, List.of(0.0, 0.2, 0.5, 1.0));
        enabledOperations = Stream.of(Operation.values())
                .filter(operation -> ROUTINE_OPERATIONS.contains(operation) || random.nextDouble() < probability)
                .toList();
        maxIntervalNs =
                TimeUnit.MILLISECONDS.toNanos(probability == 0 ? 1000 : Choices.drawLogUniform(random, 40, 600));
    }

    /** Follows each operation with the import of each FIX or OUCH venue's statement. */
    public void enableImports() {
        importsStatements = true;
    }

    public void operateUntil(long endTimeNs) {
        // A limit that is set early sees the most traffic.
        if (random.nextInt(3) == 0) {
            runOperation(Operation.SCOPE_LIMIT_CHANGE);
        }
        while (cluster.getTimeNs() < endTimeNs) {
            boolean isOpen = days.isEveryGroupTrading();
            long intervalNs = random.nextLong(isOpen && !importsStatements ? maxIntervalNs : SHORT_INTERVAL_NS);
            cluster.runFor(Duration.ofNanos(Math.min(intervalNs, endTimeNs - cluster.getTimeNs())));
            if (cluster.getTimeNs() < endTimeNs) {
                runOperation(Choices.pickElement(
                        random, isOpen || random.nextInt(3) == 0 ? enabledOperations : CLOSED_DAY_OPERATIONS));
            }
            if (cluster.getOptions().changesVoters && random.nextBoolean()) {
                changeVoters();
            }
            if (importsStatements) {
                cluster.getVenues().stream()
                        .filter(venue -> !venue.hasSimulatedProtocol())
                        .forEach(new StatementImports(cluster, invariants.getHistory(), counter)::importStatement);
            }
        }
    }

    /** Ends the breaks and any day roll in progress. The faults must have stopped. */
    public void finishProcedures() {
        venues.endBreaks();
        days.finishRoll();
    }

    /** Clears the alarm that keeps exposure reserved after a reset. The cluster must be settled. */
    public void releaseUnreconciledExposure() {
        venues.releaseUnreconciledExposure();
    }

    /** Ends every halt, and makes every limit ample. The cluster must be settled. */
    public void removeRestrictions() {
        risk.removeRestrictions();
    }

    /** Closes the day and opens the next. The faults must have stopped. */
    public void rollDay() {
        days.closeDay();
        days.finishRoll();
    }

    public void closeLastDay() {
        days.closeDay();
        days.awaitClosedDay();
    }

    private void changeVoters() {
        int groupId = Choices.pickElement(random, cluster.getGroups()).id();
        int voterCount = random.nextBoolean() ? 3 : 5;
        LOG.info("Operator: change group {} to {} voters", groupId, voterCount);
        GroupResult result = cluster.getOperator().getClient().changeVoters(groupId, voterCount, HANDOVER_TIMEOUT);
        counter.accept("CHANGE_TO_" + voterCount + "_VOTERS_" + result.outcome());
    }

    private void runOperation(Operation operation) {
        Operator operator = cluster.getOperator();
        ReplicaGroup group = Choices.pickElement(random, cluster.getGroups());
        VenueNode venue = Choices.pickElement(random, cluster.getVenues());
        // A FIX or OUCH venue has no cancel port, and must keep its sequence numbers.
        if (!venue.hasSimulatedProtocol()
                && (operation == Operation.DIRECT_CANCEL || operation == Operation.LEDGER_LOSS)) {
            return;
        }
        LOG.info("Operator: {} (group={}, venue={})", operation, group.id(), venue);
        counter.accept(operation.name());
        switch (operation) {
            case KILL_SWITCH -> risk.haltOrders(true);
            case HALT -> risk.haltOrders(false);
            case RESUME -> risk.resumeOneTarget();
            case LIMIT_CHANGE -> risk.changeLimits();
            case SCOPE_LIMIT_CHANGE -> risk.changeScopeLimits();
            case SYMBOL_UPDATE -> risk.updateSymbols(group.id());
            case HANDOVER ->
                operator.getClient()
                        .transferPrimary(
                                group.id(), random.nextInt(group.listVoters().size()), HANDOVER_TIMEOUT);
            case SNAPSHOT -> operator.executeCommand(group.id(), new Command.TakeSnapshot());
            case STATE_IMAGE -> keys.startObserver();
            case DIRECT_CANCEL -> risk.cancelDirectly(venue);
            case POSITION_LOAD -> risk.loadPositions();
            case CONFIGURATION_CHANGE -> configuration.applyRandomEdit(!venues.hasUndetectedLoss());
            case REPLICA_MOVE -> configuration.moveReplica(Choices.pickElement(random, group.listVoters()));
            case STRATEGY_KEY_REVOCATION -> keys.revokeStrategyKey();
            case ADMIN_KEY_REVOCATION -> keys.revokeAdminKey();
            case LEDGER_LOSS -> venues.loseLedgerRows(venue);
            case RESYNC -> venues.resyncLostLedgers();
            case CLEAR_BREAKS -> {
                invariants.checkAlarms();
                operator.executeInEveryGroup(new Command.ClearBreaks());
            }
            case DAY_CLOSE -> {
                days.closeDay();
                if (random.nextInt(4) != 0) {
                    days.awaitClosedDay();
                }
            }
            case DAY_CLOSE_WITH_DEAD_VENUE -> venues.closeDayWithoutVenue(venue, days);
            case DAY_REOPEN -> days.reopenDay();
            case DAY_OPEN -> days.openNextDay();
            case REPEATED_DAY_ROLL -> days.openNextDay(true);
            case MISTYPED_DAY_OPEN -> days.openMistypedDay();
        }
    }
}
