package com.rakestone.bench.fault;

import com.rakestone.bench.activity.Activity;
import com.rakestone.bench.activity.ActivityPeriod;
import com.rakestone.bench.cluster.GatewayId;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What happened to one fault. Times are on {@link System#nanoTime}.
 *
 * @param targets empty if no gateway had the target's role, so that nothing was injected
 * @param rejoinTimesNs when each target was caught up again; a target that timed out is absent
 */
public record FaultRecord(
        Fault fault,
        List<GatewayId> targets,
        long injectionTimeNs,
        long undoTimeNs,
        Optional<Takeover> takeover,
        Map<GatewayId, Long> rejoinTimesNs) {
    /** The first sighting of a primary of a later epoch that trades on all its sessions. */
    public record Takeover(long timeNs, long inDoubtCount) {}

    /** Returns when the last target rejoined, if all did. */
    public Optional<Long> getRejoinTimeNs() {
        return rejoinTimesNs.values().stream()
                .max(Long::compare)
                .filter(timeNs -> rejoinTimesNs.size() == targets.size());
    }

    /** Returns the period until the undo, and the one from then until the rejoin. */
    public List<ActivityPeriod> listPeriods() {
        long endTimeNs = getRejoinTimeNs().orElse(undoTimeNs);
        ActivityPeriod outage = new ActivityPeriod(Activity.FAULT, injectionTimeNs, undoTimeNs);
        return switch (fault.action()) {
            case KILL, KILL_ALL, TERMINATE ->
                List.of(outage, new ActivityPeriod(Activity.RESTART, undoTimeNs, endTimeNs));
            case WIPE_DISK, ROLL_BACK_DISK ->
                List.of(outage, new ActivityPeriod(Activity.REBUILD, undoTimeNs, endTimeNs));
            default -> List.of(new ActivityPeriod(Activity.FAULT, injectionTimeNs, endTimeNs));
        };
    }

    /** Returns why the fault did not run its course, if it did not. */
    public Optional<String> describeFailure() {
        if (getRejoinTimeNs().isPresent()) {
            return Optional.empty();
        }
        return Optional.of(fault.action() + " " + fault.target() + " at time_us=" + fault.timeUs()
                + (targets.isEmpty() ? " found no target" : ": the target did not rejoin"));
    }
}
