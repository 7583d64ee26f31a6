package com.rakestone.simulation.fault;

import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.Node;
import com.rakestone.simulation.cluster.VenueNode;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Faults of a process or its host. */
enum ProcessFault implements Fault {
    KILL,
    POWER_LOSS,
    KILL_GROUP,
    POWER_LOSS_IN_GROUP,
    CLEAN_STOP,
    PAUSE,
    THREAD_STALL,
    CLOCK_JUMP,
    VENUE_RESTART,
    VENUE_CRASH_IN_WRITE,
    VENUE_PAUSE,
    STRATEGY_RESTART,
    STRATEGY_POWER_LOSS,
    STRATEGY_PAUSE;

    @Override
    public @Nullable Runnable injectInto(FaultTarget target) {
        GatewayNode gateway = target.gateway();
        RandomGenerator random = target.getRandom();
        return switch (this) {
            case KILL -> target.model().injectCrash(gateway, gateway::kill, gateway::start);
            case POWER_LOSS -> target.model().injectCrash(gateway, gateway::losePower, gateway::start);
            case KILL_GROUP -> crashGroup(target, GatewayNode::kill);
            case POWER_LOSS_IN_GROUP -> crashGroup(target, GatewayNode::losePower);
            case CLEAN_STOP -> stopCleanly(gateway);
            case PAUSE -> pauseNode(gateway);
            case THREAD_STALL -> stallStage(gateway, Choices.pickElement(random, List.of(Stage.values())));
            case CLOCK_JUMP -> setClockOffset(gateway, Duration.ofMillis(random.nextLong(-10_000, 10_000)));
            case VENUE_RESTART -> killNode(target.pickVenue());
            case VENUE_CRASH_IN_WRITE -> crashInWrite(target.pickVenue());
            case VENUE_PAUSE -> pauseNode(target.pickVenue());
            case STRATEGY_RESTART -> killNode(target.pickStrategy());
            case STRATEGY_POWER_LOSS -> powerOffNode(target.pickStrategy());
            case STRATEGY_PAUSE -> pauseNode(target.pickStrategy());
        };
    }

    @Override
    public boolean isServicePromised() {
        return EnumSet.of(KILL, POWER_LOSS, CLEAN_STOP, PAUSE, THREAD_STALL, CLOCK_JUMP)
                .contains(this);
    }

    private static @Nullable Runnable crashGroup(FaultTarget target, Consumer<GatewayNode> crash) {
        if (!target.model().allowsOverlappingCrashes()) {
            return null;
        }
        target.getGroup().replicas().forEach(crash);
        return () -> target.getGroup().replicas().forEach(Node::start);
    }

    private static @Nullable Runnable stopCleanly(GatewayNode gateway) {
        if (!gateway.isRunning()) {
            return null;
        }
        if (gateway.getReplica().getLastIndex() % 3 == 0) {
            // The next start then recovers with a reboot ticket, or without one if the holder has lost it.
            gateway.getReplica().prepareReboot();
        }
        gateway.beginCleanStop();
        return NO_REPAIR;
    }

    private static Runnable killNode(Node node) {
        node.kill();
        return node::start;
    }

    private static Runnable powerOffNode(Node node) {
        node.losePower();
        return node::start;
    }

    private static Runnable crashInWrite(VenueNode venue) {
        venue.crashAtNextWrite();
        return () -> killNode(venue).run();
    }

    private static Runnable pauseNode(Node node) {
        node.setPaused(true);
        return () -> node.setPaused(false);
    }

    private static Runnable stallStage(GatewayNode gateway, Stage stage) {
        gateway.setStageStalled(stage, true);
        return () -> gateway.setStageStalled(stage, false);
    }

    private static Runnable setClockOffset(GatewayNode gateway, Duration offset) {
        gateway.setWallClockOffset(offset);
        return () -> gateway.setWallClockOffset(Duration.ZERO);
    }
}
