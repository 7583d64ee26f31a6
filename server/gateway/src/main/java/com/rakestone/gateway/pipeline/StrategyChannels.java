package com.rakestone.gateway.pipeline;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The channels of all strategy stages. */
public record StrategyChannels(List<StrategyChannel> list) {
    private static final long MAX_LOOKUP_WAIT_MS = 100;

    public static int getChannelIndex(int strategyId, int channelCount) {
        return strategyId % channelCount;
    }

    /** Returns the channel of the stage that owns every connection of a strategy. */
    public StrategyChannel getChannel(int strategyId) {
        return list.get(getChannelIndex(strategyId, list.size()));
    }

    /** Returns whether a request has been waiting for its ID lookup for over {@value #MAX_LOOKUP_WAIT_MS} ms. */
    public boolean hasSlowLookup() {
        return hasChannel(channel -> channel.lookupWaitNs > TimeUnit.MILLISECONDS.toNanos(MAX_LOOKUP_WAIT_MS));
    }

    public boolean hasResponsiveStrategy() {
        return hasChannel(channel -> channel.hasResponsiveStrategy);
    }

    boolean hasRecentFrame() {
        return hasChannel(channel -> channel.hasRecentFrame);
    }

    /** Returns the highest {@link StrategyChannel#excessLatencyNs}. */
    public long getExcessLatencyNs() {
        return findMaximum(channel -> channel.excessLatencyNs);
    }

    /** Returns the highest {@link StrategyChannel#requestAgeNs}. */
    public long getRequestAgeNs() {
        return findMaximum(channel -> channel.requestAgeNs);
    }

    private long findMaximum(ToLongFunction<StrategyChannel> field) {
        long maximum = 0;
        for (int index = 0; index < list.size(); index++) {
            maximum = Math.max(maximum, field.applyAsLong(list.get(index)));
        }
        return maximum;
    }

    private boolean hasChannel(Predicate<StrategyChannel> condition) {
        for (int index = 0; index < list.size(); index++) {
            if (condition.test(list.get(index))) {
                return true;
            }
        }
        return false;
    }
}
