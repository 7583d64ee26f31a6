package com.rakestone.eventstore;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * Finds the outcome of a request of the current trading day. An instance belongs to one thread and sees every append
 * that happened before the call. Off the event stage, a found outcome is final but an absent one may be in flight.
 */
public final class OutcomeLookup {
    private final StoredDays days;
    private final SecondaryIndex secondaryIndex;
    private final EpochReclaimer readers;
    private final PageLoader loader;
    private final Page page;
    private final EventPageDecoder decoder;
    private final FilterBlock filterProbe = new FilterBlock();
    private final LongArrayList candidateSequences = new LongArrayList();

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetching loads.
    private int prefetchSink;

    OutcomeLookup(StoreResources resources, StoredDays days, SecondaryIndex secondaryIndex, PageLoader loader) {
        this.days = days;
        this.secondaryIndex = secondaryIndex;
        this.loader = loader;
        readers = resources.readers;
        page = resources.createPage();
        decoder = new EventPageDecoder(page);
    }

    /** Returns false only for an unused ID. Reads only the heap, so it takes no page fault on a mapped filter. */
    public boolean mayBeUsed(int strategyId, long clientOrderId) {
        StrategyHistory history = days.getCurrentDay().findHistory(strategyId);
        return history != null && mayBeUsed(history, clientOrderId);
    }

    /** Returns the strategy's highest ID of the retained day, or 0. Reads only the heap. */
    public long getHighestRetainedId(int strategyId) {
        DayHistory day = days.getRetainedDay();
        StrategyHistory history = day == null ? null : day.findHistory(strategyId);
        return history == null ? 0 : history.getHighWaterMark();
    }

    /** Returns whether a search may read a mapped filter. Increasing IDs never cause one to be written. */
    public boolean hasMappedFilters() {
        return !secondaryIndex.runSet.getRuns().isEmpty();
    }

    /** Does what {@link EventHistory#findOutcome} does, with {@link #searchOutcome}. It may block. */
    public long findOutcome(int tradingDay, int strategyId, long clientOrderId, Event outcome) {
        return searchOutcome(tradingDay, strategyId, clientOrderId, true) == SearchResult.FOUND
                ? decodeOutcome(outcome)
                : EventHistory.NOT_FOUND;
    }

    /** Copies the outcome that the last search found into {@code outcome}, and returns its fingerprint. */
    public long decodeOutcome(Event outcome) {
        decoder.decodeEvent(outcome);
        return decoder.getFingerprint();
    }

    /** Returns the number of pages that this instance has read from the disk. */
    public long getDiskReadCount() {
        return loader.getDiskReadCount();
    }

    /**
     * Searches for an outcome. Finds nothing unless the store is open and holds {@code tradingDay}. Even without
     * {@code mayReadDisk}, it can take a page fault on a mapped filter.
     *
     * @throws EventStoreCorruptedException if a page or a filter is damaged
     */
    public SearchResult searchOutcome(int tradingDay, int strategyId, long clientOrderId, boolean mayReadDisk) {
        DayHistory day = days.getCurrentDay();
        StrategyHistory history = day.findHistory(strategyId);
        if (history == null || day.tradingDay != tradingDay || !mayBeUsed(history, clientOrderId)) {
            return SearchResult.ABSENT;
        }
        int epoch = readers.enterSection();
        try {
            // The files of a day that ended before the section began may be closed already.
            return day.equals(days.getCurrentDay()) && !readers.isClosed()
                    ? searchBothIndexes(history, clientOrderId, false, mayReadDisk)
                    : SearchResult.ABSENT;
        } finally {
            readers.exitSection(epoch);
        }
    }

    /** As {@link #searchOutcome}, in the retained day. */
    public SearchResult searchRetainedOutcome(int strategyId, long clientOrderId, boolean mayReadDisk) {
        int epoch = readers.enterSection();
        try {
            DayHistory day = days.getRetainedDay();
            StrategyHistory history = day == null || readers.isClosed() ? null : day.findHistory(strategyId);
            return history == null ? SearchResult.ABSENT : searchBothIndexes(history, clientOrderId, true, mayReadDisk);
        } finally {
            readers.exitSection(epoch);
        }
    }

    private boolean mayBeUsed(StrategyHistory history, long clientOrderId) {
        return !history.isAboveHighWaterMark(clientOrderId)
                && (history.isInTreeRange(clientOrderId)
                        || !secondaryIndex.isRuledOutBySummary(IdHash.compute(history.strategyId, clientOrderId)));
    }

    private SearchResult searchBothIndexes(
            StrategyHistory history, long clientOrderId, boolean isRetained, boolean mayReadDisk) {
        loader.setMode(mayReadDisk ? PageLoader.Mode.READ_ONCE : PageLoader.Mode.MEMORY_ONLY);
        if (!collectCandidates(IdHash.compute(history.strategyId, clientOrderId), isRetained, mayReadDisk)) {
            return SearchResult.NOT_IN_MEMORY;
        }
        return searchEvents(history, clientOrderId, candidateSequences, mayReadDisk);
    }

    /** Searches the pages with {@code sequences}, and then the tree. The caller must be in a readers' section. */
    SearchResult searchEvents(
            StrategyHistory history, long clientOrderId, LongArrayList sequences, boolean mayReadDisk) {
        for (int i = 0; i < sequences.size(); i++) {
            SearchResult result = searchTree(history.tree, TreeKey.FIRST_SEQUENCE, sequences.getLong(i), clientOrderId);
            if (result != SearchResult.ABSENT) {
                return result;
            }
        }
        loader.setMode(mayReadDisk ? PageLoader.Mode.READ_AND_CACHE : PageLoader.Mode.MEMORY_ONLY);
        // An ID that raised the high-water mark is in the last page that began with the mark below it.
        return history.isInTreeRange(clientOrderId)
                ? searchTree(history.tree, TreeKey.HIGH_WATER_MARK, clientOrderId - 1, clientOrderId)
                : SearchResult.ABSENT;
    }

    private boolean collectCandidates(long hash, boolean isRetained, boolean mayReadDisk) {
        candidateSequences.clear();
        // The summary has only the current day's IDs.
        boolean isInSummary = isRetained || secondaryIndex.summary.mayContain(hash);
        List<Memtable> memtables = secondaryIndex.getMemtables();
        List<IndexRun> runs = isRetained
                ? secondaryIndex.runSet.listStoredRuns()
                : isInSummary ? secondaryIndex.runSet.getRuns() : secondaryIndex.runSet.getUnsummarizedRuns();
        // Only a loop this short lets the processor overlap the cache misses. See journal/order-id-index.md.
        for (int i = 0; i < runs.size(); i++) {
            prefetchSink += runs.get(i).prefetchFilterBlock(hash);
        }
        for (int i = 0; isInSummary && i < memtables.size(); i++) {
            memtables.get(i).collectSequences(hash, candidateSequences);
        }
        filterProbe.clear();
        filterProbe.addHash(hash);
        for (int i = 0; i < runs.size(); i++) {
            IndexRun run = runs.get(i);
            int entryIndex = run.probeFilter(hash, filterProbe);
            if (entryIndex != FilterBlock.ABSENT) {
                if (!mayReadDisk) {
                    return false;
                }
                run.collectSequences(hash, entryIndex, loader, page, candidateSequences);
            }
        }
        return true;
    }

    private SearchResult searchTree(EventTree tree, TreeKey key, long maxKey, long clientOrderId) {
        if (!tree.loadEventPage(key, maxKey, loader, page)) {
            return SearchResult.NOT_IN_MEMORY;
        }
        decoder.rewind();
        while (decoder.advance()) {
            if (decoder.isOutcomeOf(clientOrderId)) {
                return SearchResult.FOUND;
            }
        }
        return SearchResult.ABSENT;
    }
}
