package com.rakestone.gateway.strategy;

import com.rakestone.eventstore.SearchResult;
import com.rakestone.protocol.Event;

/**
 * Loads the index pages of an old client order ID into the cache before its request is journaled. Only that strategy
 * waits for the disk, instead of the state machine and so every strategy.
 */
final class OutcomePrefetch {
    private final HistoryAccess history;
    private final LogonScope scope;
    private final DiskRead diskRead;
    private final Event outcome = new Event();
    private long prefetchedId;

    /** A local high-water mark. Reading the event store's own would take its cache line from the engine thread. */
    private long highestId;

    OutcomePrefetch(HistoryAccess history, LogonScope scope, long highestId) {
        this.highestId = highestId;
        this.history = history;
        this.scope = scope;
        diskRead = new DiskRead(
                history,
                () -> history.diskLookup.findOutcome(scope.tradingDay(), scope.strategyId(), prefetchedId, outcome));
    }

    /** Returns whether the request may be journaled now. Otherwise the caller asks again with the same ID. */
    boolean prepareLookup(long clientOrderId) {
        if (clientOrderId > highestId) {
            highestId = clientOrderId;
            return true;
        }
        if (diskRead.isPending()) {
            return false;
        }
        if (clientOrderId == prefetchedId
                || history.memoryLookup.searchOutcome(scope.tradingDay(), scope.strategyId(), clientOrderId, false)
                        != SearchResult.NOT_IN_MEMORY) {
            return true;
        }
        prefetchedId = clientOrderId;
        diskRead.start();
        return false;
    }
}
