package com.rakestone.simulation.invariant;

import com.rakestone.config.Layout;
import com.rakestone.engine.api.Alarm;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;

/** Every invariant, attached to one cluster before its first step. */
public final class Invariants {
    private final SimulatedCluster cluster;
    private final HistoryCheck history;
    private final VenueResets resets;
    private final HaltCheck halts;
    private final ObserverCheck observers;
    private final List<Invariant> invariants;

    public Invariants(SimulatedCluster cluster) {
        this.cluster = cluster;
        Executions executions = new Executions(cluster);
        resets = new VenueResets(cluster);
        halts = new HaltCheck(cluster, resets);
        observers = new ObserverCheck(cluster, resets);
        history = new HistoryCheck(cluster, resets, executions);
        invariants = new ArrayList<>();
        for (ReplicaGroup group : cluster.getGroups()) {
            invariants.add(
                    new TwoCopies(group, cluster.getConfiguration().durability(), cluster.getOptions().changesVoters));
            invariants.add(new EpochSafety(group));
            invariants.add(new EqualDigests(group));
            invariants.add(new EqualJournals(group));
        }
        if (cluster.getConfiguration().deriveLayout() == Layout.PER_VENUE) {
            invariants.add(new AllocationSums(cluster));
        }
        invariants.add(new VenueArrivals());
        invariants.add(new RequestOrder());
        invariants.add(new StaleRequests(cluster, halts));
        invariants.add(new JournalTime(cluster));
        invariants.add(new NoVenueBreak(cluster));
        invariants.addAll(List.of(new DenialReasons(cluster), resets, executions, history, halts, observers));
        invariants.forEach(cluster::addListener);
    }

    /** Stops the checks, for a scenario outside the fault model. */
    public void detachListeners() {
        invariants.forEach(cluster::removeListener);
    }

    public VenueResets getResets() {
        return resets;
    }

    public HaltCheck getHalts() {
        return halts;
    }

    public ObserverCheck getObservers() {
        return observers;
    }

    /** Call this before a command that clears alarms. */
    public void checkAlarms() {
        new NoVenueBreak(cluster).requireNoAlarm(Alarm.Kind.MALFORMED_ENTRY);
    }

    public HistoryCheck getHistory() {
        return history;
    }

    /** Demands that the cluster settles, and checks the result. The faults must have stopped. */
    public void settleAndCheck() {
        cluster.runUntilSettled();
        invariants.forEach(Invariant::checkSettledState);
    }
}
