package com.rakestone.simulation.invariant;

import com.rakestone.engine.api.Alarm;
import com.rakestone.simulation.cluster.SimulatedCluster;

/** No entry is malformed, and no break remains once the venues that lost ledger rows are resynchronized. */
record NoVenueBreak(SimulatedCluster cluster) implements Invariant {
    @Override
    public void checkSettledState() {
        requireNoAlarm(Alarm.Kind.VENUE_BREAK);
        requireNoAlarm(Alarm.Kind.MALFORMED_ENTRY);
    }

    void requireNoAlarm(Alarm.Kind kind) {
        cluster.getGroups().stream()
                .flatMap(group -> group.findPrimary().stream())
                .flatMap(primary -> primary.getEngine().getSummary().alarms().stream())
                .filter(alarm -> alarm.kind() == kind)
                .findFirst()
                .ifPresent(alarm -> {
                    throw new AssertionError(kind + ": " + alarm.detail());
                });
    }
}
