package com.rakestone.gateway.sequencer;

import com.rakestone.gateway.pipeline.AdminStageChannel;
import com.rakestone.gateway.pipeline.ProgressFlag;
import com.rakestone.gateway.pipeline.SequencerChannel;
import com.rakestone.gateway.pipeline.StageChannels;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the faults of the stages that are off the order path. The sequencer calls {@link #update} at each tick. */
final class StageFaults {
    /** The admin stage reads a new group's files in one duty cycle. A command's default timeout is twice as long. */
    private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** A strategy that must connect waits for this timeout and for the handover. */
    private static final long ACCEPTOR_STALL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final Logger LOG = LoggerFactory.getLogger(StageFaults.class);

    /** What a fault means for a primary, the most severe first. */
    enum Effect {
        BLOCKS_COMMANDS,
        IMPAIRS,
        /** No order depends on the stage, and every replica may have the same fault. */
        ALARM_ONLY
    }

    record Fault(String description, Effect effect, BooleanSupplier condition) {}

    private final SequencerChannel sequencer;
    private final long tickIntervalNs;
    private final Fault[] faults;
    private int activeMask;

    StageFaults(StageChannels channels, long tickIntervalNs) {
        sequencer = channels.sequencer();
        this.tickIntervalNs = tickIntervalNs;
        AdminStageChannel admin = channels.admin();
        faults = new Fault[] {
            new Fault("the admin thread is stalled", Effect.BLOCKS_COMMANDS, new Stall(admin.progress)),
            new Fault(
                    "the admin port cannot accept connections; check the limit on open files",
                    Effect.BLOCKS_COMMANDS,
                    () -> admin.isAdminAcceptFailing.getAsBoolean()),
            new Fault(
                    "clients refuse the TLS certificate",
                    Effect.BLOCKS_COMMANDS,
                    () -> admin.isCertificateRefused.getAsBoolean()),
            new Fault(
                    "the acceptor thread is stalled",
                    Effect.IMPAIRS,
                    new Stall(admin.acceptorProgress, ACCEPTOR_STALL_TIMEOUT_NS)),
            new Fault(
                    "the strategy port cannot accept connections; check the limit on open files",
                    Effect.IMPAIRS,
                    () -> admin.isStrategyAcceptFailing.getAsBoolean()),
            new Fault("the storage thread is stalled", Effect.IMPAIRS, new Stall(channels.history().storageProgress)),
            new Fault("the event file thread is stalled", Effect.IMPAIRS, new Stall(channels.history().alarmProgress)),
            new Fault(
                    "the archive volume is stalled, so no segment is pruned",
                    Effect.ALARM_ONLY,
                    new Stall(channels.history().archiveProgress))
        };
    }

    /** Publishes the alarms, and returns the most severe fault, or null. Allocates only at a change. */
    @Nullable
    Fault update() {
        int mask = 0;
        for (int index = 0; index < faults.length; index++) {
            mask |= faults[index].condition().getAsBoolean() ? 1 << index : 0;
        }
        if (mask != activeMask) {
            activeMask = mask;
            publishAlarms();
        }
        return mask == 0 ? null : faults[Integer.numberOfTrailingZeros(mask)];
    }

    private void publishAlarms() {
        sequencer.stageAlarms = IntStream.range(0, faults.length)
                .filter(index -> (activeMask & (1 << index)) != 0)
                .mapToObj(index -> faults[index].description())
                .toList();
        LOG.warn(
                "The faults of this replica are now: {}",
                activeMask == 0 ? "none" : String.join("; ", sequencer.stageAlarms));
    }

    /** Counts ticks instead of time, so that a pause of the whole process is no stall. */
    private final class Stall implements BooleanSupplier {
        private final ProgressFlag progress;
        private final long stallTickCount;
        private long idleTickCount;

        Stall(ProgressFlag progress) {
            this(progress, STALL_TIMEOUT_NS);
        }

        Stall(ProgressFlag progress, long timeoutNs) {
            stallTickCount = timeoutNs / tickIntervalNs;
            this.progress = progress;
        }

        @Override
        public boolean getAsBoolean() {
            idleTickCount = progress.consumeProgress() ? 0 : idleTickCount + 1;
            return idleTickCount > stallTickCount;
        }
    }
}
