package com.rakestone.gateway.lookup;

import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.OutcomeLookup;
import com.rakestone.eventstore.SearchResult;
import com.rakestone.protocol.EventHistory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one thread's lookups on the current event store, which each installed snapshot replaces. */
final class LookupExecutor {
    private final Supplier<@Nullable EventStore> currentStore;
    private final boolean mayReadDisk;
    private @Nullable EventStore store;
    private @Nullable OutcomeLookup outcomes;

    LookupExecutor(Supplier<@Nullable EventStore> currentStore, boolean mayReadDisk) {
        this.currentStore = currentStore;
        this.mayReadDisk = mayReadDisk;
    }

    /** As {@link #tryExecute}, but also returns false if the search could take a page fault. */
    boolean tryExecuteInHeap(Lookup lookup) {
        refreshStore();
        return outcomes != null && !outcomes.hasMappedFilters() && !lookup.includesPreviousDay && tryExecute(lookup);
    }

    /** Returns false if {@code lookup} needs a disk read that this instance may not make. */
    boolean tryExecute(Lookup lookup) {
        refreshStore();
        // Only a standby installs a snapshot, so without a store the lookup's logon has ended.
        if (outcomes == null || lookup.isCanceled()) {
            return true;
        }
        SearchResult result =
                outcomes.searchOutcome(lookup.tradingDay, lookup.strategyId, lookup.clientOrderId, mayReadDisk);
        lookup.isOfPreviousDay = result == SearchResult.ABSENT && lookup.includesPreviousDay;
        if (lookup.isOfPreviousDay) {
            result = outcomes.searchRetainedOutcome(lookup.strategyId, lookup.clientOrderId, mayReadDisk);
        }
        if (result == SearchResult.NOT_IN_MEMORY) {
            return false;
        }
        lookup.complete(result == SearchResult.FOUND ? outcomes.decodeOutcome(lookup.outcome) : EventHistory.NOT_FOUND);
        return true;
    }

    /** An idle thread calls this too, so that it does not keep a replaced store in the heap. */
    @SuppressWarnings("ReferenceEquality")
    void refreshStore() {
        EventStore latestStore = currentStore.get();
        if (latestStore != store) {
            store = latestStore;
            outcomes = latestStore == null ? null : latestStore.createLookup();
        }
    }
}
