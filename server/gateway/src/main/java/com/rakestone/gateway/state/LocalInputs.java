package com.rakestone.gateway.state;

import com.rakestone.engine.Engine;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.protocol.sbe.DiskSpaceEntryEncoder;
import com.rakestone.protocol.sbe.TickEntryEncoder;
import com.rakestone.storage.Storage;
import com.rakestone.transport.IntervalTimer;
import java.util.concurrent.TimeUnit;

/** Journals what only the primary's environment knows: that a timer is due, and that disk space is low. */
final class LocalInputs {
    /** Neither entry is repeated more often than this while an earlier copy is still being committed. */
    private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A denial is final, so low disk space is journaled only after a handover has had about one second to occur. */
    private static final long LOW_DISK_CHECK_COUNT = TimeUnit.SECONDS.toNanos(1) / CHECK_INTERVAL_NS;

    private final ReplicatedState state;
    private final Storage storage;
    private final ChunkQueue entries;
    private final IntervalTimer timer;
    private final DiskSpaceEntryEncoder diskSpaceEncoder = new DiskSpaceEntryEncoder();
    private long observedJournalTimeNs = Long.MIN_VALUE;
    private long observationTimeNs;
    private long lowDiskCheckCount;

    LocalInputs(ReplicatedState state, Storage storage, ChunkQueue entries, long nowNs) {
        this.state = state;
        this.storage = storage;
        this.entries = entries;
        timer = new IntervalTimer(CHECK_INTERVAL_NS, nowNs);
    }

    void poll(long nowNs) {
        if (!timer.pollTick(nowNs) || !entries.hasCapacity()) {
            return;
        }
        Engine engine = state.getEngine().getLiveEngine();
        if (estimateJournalTimeNs(nowNs) >= engine.getNextTimerNs()) {
            entries.claimFrame(TickEntryEncoder.TEMPLATE_ID, TickEntryEncoder.BLOCK_LENGTH);
        }
        boolean isDiskSpaceLow = storage.isDiskSpaceLow();
        lowDiskCheckCount = isDiskSpaceLow ? lowDiskCheckCount + 1 : 0;
        boolean isAwaitingHandover = isDiskSpaceLow && lowDiskCheckCount < LOW_DISK_CHECK_COUNT;
        if (isDiskSpaceLow != engine.isDiskLow() && !isAwaitingHandover) {
            entries.claimMessage(diskSpaceEncoder).isLow((short) (isDiskSpaceLow ? 1 : 0));
        }
    }

    /** The estimate is never ahead of the time that the next batch will carry. */
    private long estimateJournalTimeNs(long nowNs) {
        if (observedJournalTimeNs != state.getJournalTimeNs()) {
            observedJournalTimeNs = state.getJournalTimeNs();
            observationTimeNs = nowNs;
        }
        return observedJournalTimeNs + (nowNs - observationTimeNs);
    }
}
