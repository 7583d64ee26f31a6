package com.rakestone.gateway.pipeline;

/**
 * Lets one kind of work run for about as long as its thread has spent on everything else. A fixed count for each duty cycle
 * would starve it when other work makes the cycles long. See journal/idle-connections.md.
 */
public final class TimeShare {
    private final long itemDurationNs;
    private final int maxItemCount;
    private long turnEndTimeNs;

    /** {@code itemDurationNs} is the nominal cost of one item. */
    public TimeShare(long itemDurationNs, int maxItemCount, long nowNs) {
        this.itemDurationNs = itemDurationNs;
        this.maxItemCount = maxItemCount;
        turnEndTimeNs = nowNs;
    }

    /** Returns the number of items that fit the time since {@link #endTurn}. */
    public int computeItemCount(long nowNs) {
        return (int) Math.min(maxItemCount, (nowNs - turnEndTimeNs) / itemDurationNs);
    }

    public void endTurn(long nowNs) {
        turnEndTimeNs = nowNs;
    }
}
