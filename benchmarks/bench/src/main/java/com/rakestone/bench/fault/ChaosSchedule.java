package com.rakestone.bench.fault;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Durability;
import com.rakestone.config.SessionConfiguration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Injects seeded random faults, each shortly after the previous one's targets have rejoined. So at most one replica is
 * ever faulty, as the fault model requires.
 */
public final class ChaosSchedule implements FaultSchedule {
    private static final double PRIMARY_PROBABILITY = 0.85;
    private static final long MIN_GAP_US = 200_000;
    private static final long MAX_GAP_US = 500_000;
    private static final long MIN_DURATION_US = 150_000;
    private static final long MAX_DURATION_US = 600_000;

    /** No fault starts in the last second, so each has requests that measure it. */
    private static final long FINAL_GAP_US = 1_000_000;

    private final List<FaultAction> actions;
    private final List<SessionConfiguration> sessions;
    private final RandomGenerator random;

    /** @param actions drawn with equal probability; if empty, every action within the fault model */
    public ChaosSchedule(List<FaultAction> actions, long seed, ClusterConfiguration configuration) {
        this.actions = actions.isEmpty() ? selectDefaultActions(configuration.durability()) : List.copyOf(actions);
        sessions = configuration.sessions();
        random = new SplittableRandom(seed);
    }

    @Override
    public List<Fault> getPossibleFaults() {
        return actions.stream()
                .map(action -> new Fault(0, action, FaultTarget.ALL, 0))
                .toList();
    }

    @Override
    public List<FaultRecord> runFaults(FaultRunner runner) {
        List<FaultRecord> records = new ArrayList<>();
        for (Fault fault = drawFault(0);
                fault.timeUs() < runner.getLoadDurationUs() - FINAL_GAP_US;
                fault = drawFault(runner.getTimeUs())) {
            runner.sleepUntil(fault.timeUs());
            FaultRecord record = runner.runFault(fault);
            records.add(record);
            if (record.getRejoinTimeNs().isEmpty()) {
                break;
            }
        }
        return records;
    }

    Fault drawFault(long afterTimeUs) {
        FaultAction action = actions.get(random.nextInt(actions.size()));
        SessionConfiguration session = sessions.get(random.nextInt(sessions.size()));
        boolean isPrimary = random.nextDouble() < PRIMARY_PROBABILITY || action == FaultAction.TRANSFER_PRIMARY;
        long stallUs = action == FaultAction.STALL_THEN_PAUSE
                ? TimeUnit.MICROSECONDS.convert(FaultInjector.STALL_DURATION)
                : 0;
        return new Fault(
                afterTimeUs + random.nextLong(MIN_GAP_US, MAX_GAP_US),
                action,
                new FaultTarget(
                        isPrimary ? FaultTarget.TargetRole.PRIMARY : FaultTarget.TargetRole.STANDBY,
                        session.venue(),
                        session.group()),
                stallUs + random.nextLong(MIN_DURATION_US, MAX_DURATION_US));
    }

    /** Repeats each action by its weight. Those that need no restart are more frequent, for more takeovers a minute. */
    private static List<FaultAction> selectDefaultActions(Durability durability) {
        List<FaultAction> actions = new ArrayList<>();
        for (FaultAction action : FaultAction.values()) {
            int weight = switch (action) {
                case PAUSE, PARTITION -> 15;
                case STALL_THEN_PAUSE, ISOLATE_FROM_VENUE, TRANSFER_PRIMARY -> 8;
                case KILL, ISOLATE_FROM_STRATEGIES, SLOW -> 4;
                case TERMINATE, WIPE_DISK, ROLL_BACK_DISK -> 1;
                // In memory mode, the group waits for an operator after overlapping crashes.
                case KILL_ALL -> durability == Durability.DISK ? 1 : 0;
            };
            actions.addAll(Collections.nCopies(weight, action));
        }
        return actions;
    }
}
