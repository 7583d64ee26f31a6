package com.rakestone.gateway.state;

import com.rakestone.gateway.pipeline.EngineChannel;
import com.rakestone.gateway.pipeline.TimeShare;
import org.agrona.concurrent.NanoClock;

/**
 * Limits the entries that the engine stage applies in one duty cycle. A cycle that reaches its limit has left a
 * backlog, which is the strategy stages' signal to admit fewer requests. See journal/flood-control.md.
 */
final class CycleBudget {
    /** Bounds how long a backlog of batches delays the venue sockets. */
    private static final int MAX_ENTRIES_PER_CYCLE = 256;

    /** Each full cycle raises the next one's limit up to this, so a saturated stage makes fewer socket writes. */
    private static final int MAX_SATURATED_ENTRIES_PER_CYCLE = 2048;

    private static final int MAX_STANDBY_ENTRIES_PER_CYCLE = 8192;

    private static final long ENTRY_DURATION_NS = 500;

    private final EngineChannel engineChannel;

    /** On a shared thread, thousands of connections make a duty cycle last milliseconds. */
    private final TimeShare timeShare;

    private final NanoClock clock;
    private int entryCount;
    private int entryLimit = MAX_ENTRIES_PER_CYCLE;

    CycleBudget(EngineChannel engineChannel, NanoClock clock) {
        this.engineChannel = engineChannel;
        this.clock = clock;
        timeShare = new TimeShare(ENTRY_DURATION_NS, MAX_STANDBY_ENTRIES_PER_CYCLE, clock.nanoTime());
    }

    void beginCycle(boolean isServing) {
        entryLimit = isServing
                ? Math.max(computeServingLimit(), timeShare.computeItemCount(clock.nanoTime()))
                : MAX_STANDBY_ENTRIES_PER_CYCLE;
        entryCount = 0;
    }

    void endCycle(long nowNs) {
        timeShare.endTurn(nowNs);
    }

    void addEntries(int count) {
        entryCount += count;
    }

    int getEntryCount() {
        return entryCount;
    }

    boolean isExhausted() {
        return entryCount >= entryLimit;
    }

    /** Writes {@link EngineChannel#backlogStartTimeNs} only when a backlog starts or ends. */
    void publishBacklog(boolean isOutputBlocked) {
        boolean hasBacklog = isExhausted() || isOutputBlocked;
        if (hasBacklog != (engineChannel.backlogStartTimeNs != EngineChannel.NO_BACKLOG)) {
            engineChannel.backlogStartTimeNs = hasBacklog ? clock.nanoTime() : EngineChannel.NO_BACKLOG;
        }
    }

    private int computeServingLimit() {
        return isExhausted()
                ? Math.min(entryLimit + entryLimit / 4, MAX_SATURATED_ENTRIES_PER_CYCLE)
                : MAX_ENTRIES_PER_CYCLE;
    }
}
