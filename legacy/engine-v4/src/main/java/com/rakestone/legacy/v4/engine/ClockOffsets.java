package com.rakestone.legacy.v4.engine;

import com.rakestone.legacy.v4.engine.api.Topology;
import com.rakestone.legacy.v4.engine.state.EntryContext;
import com.rakestone.legacy.v4.engine.state.GroupTable;
import java.util.concurrent.TimeUnit;

/** Keeps the send deadlines independent of each primary's wall clock. See journal/bugs/deadline-after-clock-setback.md. */
final class ClockOffsets {
    /** Exceeds the offsets that a primary does not journal, because they may be network delay. */
    private static final long MIN_SETBACK_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MAX_SEND_DEADLINE_NS = TimeUnit.MILLISECONDS.toNanos(Topology.Strategy.NO_SEND_DEADLINE);

    private final GroupTable group;
    private final EntryContext context;

    ClockOffsets(GroupTable group, EntryContext context) {
        this.group = group;
        this.context = context;
    }

    /** A clock that is behind the last batch cannot tell how long the outage was, so it must have outlasted every deadline. */
    void applyEpochStart() {
        long setbackNs = context.previousWallClockNs - context.wallClockNs;
        if (context.previousWallClockNs != 0 && setbackNs >= MIN_SETBACK_NS) {
            group.addClockOffset(-setbackNs - MAX_SEND_DEADLINE_NS);
            group.set(GroupTable.ASSUMED_CLOCK_OFFSET_NS, -setbackNs - MAX_SEND_DEADLINE_NS);
            group.set(GroupTable.ASSUMED_CLOCK_OFFSET_INDEX, context.index);
        }
    }

    /** Returns whether the current entry has assumed an offset, which the next one may replace. */
    boolean isOffsetProvisional() {
        return group.get(GroupTable.ASSUMED_CLOCK_OFFSET_INDEX) == context.index;
    }

    /** An offset that directly follows the start of an epoch replaces the assumed one. */
    void applyMeasuredOffset(long offsetNs) {
        boolean replacesAssumption = group.get(GroupTable.ASSUMED_CLOCK_OFFSET_INDEX) == context.index - 1;
        group.addClockOffset(offsetNs - (replacesAssumption ? group.get(GroupTable.ASSUMED_CLOCK_OFFSET_NS) : 0));
    }
}
