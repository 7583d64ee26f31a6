package com.rakestone.gateway.pipeline;

import java.util.List;
import java.util.function.ToIntFunction;
import org.agrona.BitUtil;

/** Polls several queues. It starts after the last one that was served, so that none starves while space is scarce. */
public final class RoundRobin<T> {
    private final List<T> queues;
    private final ToIntFunction<T> poller;
    private int firstIndex;

    /** {@code poller} returns its work count. */
    public RoundRobin(List<T> queues, ToIntFunction<T> poller) {
        this.queues = queues;
        this.poller = poller;
    }

    /** Returns the work count. */
    public int pollQueues() {
        int totalCount = 0;
        int index = firstIndex;
        for (int remainingCount = queues.size(); remainingCount > 0; remainingCount--) {
            int workCount = poller.applyAsInt(queues.get(index));
            index = BitUtil.next(index, queues.size());
            if (workCount > 0) {
                firstIndex = index;
                totalCount += workCount;
            }
        }
        return totalCount;
    }
}
