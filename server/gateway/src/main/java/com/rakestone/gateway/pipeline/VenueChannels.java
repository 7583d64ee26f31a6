package com.rakestone.gateway.pipeline;

import java.util.List;

/** The channels of all venue stages. Either flag shows progress only if every stage has made some. */
public record VenueChannels(List<VenueChannel> list, ProgressFlag progress, ProgressFlag watchdogProgress) {
    VenueChannels(List<VenueChannel> list) {
        this(list, new ProgressFlag(list.size()), new ProgressFlag(list.size()));
    }

    /** Returns the index of the stage that owns a session. */
    public int getChannelIndex(int sessionId) {
        return sessionId % list.size();
    }

    public void recordProgress(int channelIndex) {
        progress.recordProgress(channelIndex);
        watchdogProgress.recordProgress(channelIndex);
    }

    public void requestProbes() {
        for (int index = 0; index < list.size(); index++) {
            list.get(index).probeRequestCount.incrementAndGet();
            list.get(index).wakeup.run();
        }
    }

    /**
     * A venue that refuses logons may be closed, and a handover cancels orders at the others. So it counts as reachable
     * unless no other venue is.
     */
    public int countReachableVenues() {
        int count = 0;
        int refusedCount = 0;
        for (int index = 0; index < list.size(); index++) {
            count += list.get(index).reachableVenueCount;
            refusedCount += list.get(index).refusedLogonCount;
        }
        return count == 0 ? 0 : count + refusedCount;
    }
}
