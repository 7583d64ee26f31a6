package com.rakestone.simulation.operator;

import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.SessionStatus;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.simulation.cluster.Operator;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.fault.Choices;
import com.rakestone.simulation.fault.FaultInjector;
import com.rakestone.simulation.invariant.Invariants;
import com.rakestone.storage.memory.MemoryDisk;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The failures of a venue that need an operator, and the commands that end them. */
final class VenueOperations {
    private static final Duration RESYNC_INTERVAL = Duration.ofMillis(50);
    private static final Duration STATUS_TIMEOUT = Duration.ofMillis(700);

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final RandomGenerator random;
    private final Invariants invariants;
    private final FaultInjector faults;
    private final Consumer<String> counter;

    VenueOperations(SimulatedCluster cluster, Invariants invariants, FaultInjector faults, Consumer<String> counter) {
        this.cluster = cluster;
        this.invariants = invariants;
        this.faults = faults;
        this.counter = counter;
        operator = cluster.getOperator();
        random = cluster.getRandom();
    }

    /** Restarts the venue without its latest rows, or without any. */
    void loseLedgerRows(VenueNode venue) {
        MemoryDisk backup = random.nextInt(4) == 0 ? new MemoryDisk() : venue.copyDisk();
        runForRandomDuration();
        venue.restoreDisk(backup);
        faults.scheduleRepair("the ledger of " + venue, venue::start);
        if (random.nextBoolean()) {
            runForRandomDuration();
            resyncLostLedgers();
        }
    }

    /** Only these venues are resynchronized, so that a break without a cause remains and is detected. */
    void resyncLostLedgers() {
        cluster.getVenues().stream()
                .filter(VenueNode::isRestored)
                .forEach(venue ->
                        executeForVenue(venue, new Command.ResyncSessions(venue.getId()), "SESSION_RESYNCHRONIZED"));
    }

    void closeDayWithoutVenue(VenueNode venue, DayOperations days) {
        if (random.nextBoolean()) {
            venue.losePower();
            faults.scheduleRepair("the host of " + venue, venue::start);
        } else {
            // Its resting orders continue to fill.
            cluster.setPartitioned(venue, cluster.getNodes(), true);
            faults.scheduleRepair(
                    "the links of " + venue, () -> cluster.setPartitioned(venue, cluster.getNodes(), false));
        }
        runForRandomDuration();
        days.closeDay();
        if (executeForVenue(venue, new Command.DetachSessions(venue.getId()), "SESSION_DETACHED")) {
            invariants.getResets().recordDetach(venue);
        }
    }

    /**
     * A FIX venue that has reset its numbers and calls a detached order unknown leaves its exposure to the operator. The
     * invariants require that no execution is missing, so the statement has no new row.
     */
    void releaseUnreconciledExposure() {
        for (ReplicaGroup group : cluster.getGroups()) {
            group.findPrimary()
                    .filter(primary -> primary.getEngine().getSummary().alarms().stream()
                            .anyMatch(alarm -> alarm.kind() == Alarm.Kind.RECONCILIATION_NEEDED))
                    .ifPresent(primary -> cluster.getVenues().stream()
                            .filter(venue -> !venue.hasSimulatedProtocol())
                            .forEach(venue -> operator.attemptCommand(
                                    group.id(),
                                    new Command.SettleExecutions(venue.getId(), primary.getWallClockTimeNs(), true))));
        }
    }

    void endBreaks() {
        if (cluster.getVenues().stream().anyMatch(VenueNode::isRestored)) {
            cluster.runUntil(() -> {
                resyncLostLedgers();
                releaseRetiredSessions();
                cluster.runFor(RESYNC_INTERVAL);
                return areSessionsLoggedOn(
                        session -> !session.hasBreak() && !session.isDown() && session.unansweredCount() == 0);
            });
            invariants.getResets().recordResync();
        }
    }

    /** A removed session keeps its venue's old address. Its alarm asks for a detach; clearing it must end no break. */
    private void releaseRetiredSessions() {
        if (cluster.getGroups().stream()
                .flatMap(group -> group.findPrimary().stream())
                .anyMatch(primary ->
                        !primary.getEngine().getSummary().retiredSessionIds().isEmpty())) {
            operator.executeInEveryGroup(new Command.ClearBreaks());
        }
        cluster.getGroups()
                .forEach(group -> group.findPrimary().ifPresent(primary -> {
                    EngineSummary summary = primary.getEngine().getSummary();
                    summary.sessions().stream()
                            .filter(session -> summary.retiredSessionIds().contains(session.sessionId()))
                            .filter(session -> session.isDown() || session.hasBreak())
                            .forEach(session ->
                                    operator.attemptCommand(group.id(), new Command.DetachSessions(session.venueId())));
                }));
    }

    /** Returns whether a venue has lost rows, without a break to show that yet. */
    boolean hasUndetectedLoss() {
        return cluster.getVenues().stream().anyMatch(VenueNode::isRestored) && !areSessionsLoggedOn(session -> true);
    }

    private boolean areSessionsLoggedOn(Predicate<EngineSummary.Session> condition) {
        return invariants.getResets().isEverySessionLoggedOn()
                && operator.getClient().getStatus(STATUS_TIMEOUT).groups().stream()
                        .allMatch(group -> group.findPrimary()
                                .filter(primary -> primary.sessions().stream().allMatch(SessionStatus::isTrading))
                                .flatMap(ReplicaStatus::engine)
                                .filter(engine -> engine.sessions().stream().allMatch(condition))
                                .isPresent());
    }

    /** Returns whether {@code command} affected a session. */
    private boolean executeForVenue(VenueNode venue, Command command, String pathName) {
        boolean hasEffect = operator.executeInScope(HaltTarget.ofVenue(venue.getId()), command).stream()
                .anyMatch(result -> result.affectedCount() > 0);
        if (hasEffect) {
            counter.accept(pathName);
        }
        return hasEffect;
    }

    private void runForRandomDuration() {
        cluster.runFor(Duration.ofMillis(Choices.drawLogUniform(random, 5, 400)));
    }
}
