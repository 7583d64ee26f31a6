package com.rakestone.eventstore;

import com.rakestone.protocol.Event;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;

/**
 * Finds the events of one order in the current or the retained day, without a scan. It may block on the disk. An instance
 * belongs to one thread.
 */
public final class OrderLookup {
    private final StoredDays days;
    private final SecondaryIndex index;
    private final EpochReclaimer readers;
    private final PageLoader loader;
    private final Page page;
    private final OutcomeLookup outcomes;

    OrderLookup(
            StoreResources resources,
            StoredDays days,
            SecondaryIndex index,
            PageLoader loader,
            OutcomeLookup outcomes) {
        this.days = days;
        this.index = index;
        this.loader = loader;
        this.outcomes = outcomes;
        readers = resources.readers;
        page = resources.createPage();
    }

    /** Copies the outcome of a request into {@code outcome}. Returns false if the store lacks it. */
    public boolean tryFindOutcome(int tradingDay, int strategyId, long clientOrderId, Event outcome) {
        int epoch = readers.enterSection();
        try {
            DayHistory day = days.findDay(tradingDay);
            StrategyHistory history = day == null || readers.isClosed() ? null : day.findHistory(strategyId);
            if (history == null) {
                return false;
            }
            LongArrayList sequences = collectSequences(IdHash.compute(strategyId, clientOrderId));
            if (outcomes.searchEvents(history, clientOrderId, sequences, true) != SearchResult.FOUND) {
                return false;
            }
            outcomes.decodeOutcome(outcome);
            return true;
        } finally {
            readers.exitSection(epoch);
        }
    }

    /**
     * Returns the sequences that {@link EventStore#indexEvent} got for the order during {@code
     * eventDay}. They are in no order, and can repeat. Two orders can have the same hash, so the caller must check each event.
     */
    public LongStream listIndexedSequences(int eventDay, int strategyId, int orderDay, long orderId) {
        int epoch = readers.enterSection();
        try {
            return readers.isClosed()
                    ? LongStream.empty()
                    : collectSequences(IdHash.computeForOrder(eventDay, strategyId, orderDay, orderId))
                            .longStream();
        } finally {
            readers.exitSection(epoch);
        }
    }

    private LongArrayList collectSequences(long hash) {
        loader.setMode(PageLoader.Mode.READ_ONCE);
        List<Memtable> memtables = index.getMemtables();
        List<IndexRun> runs = index.runSet.listStoredRuns();
        LongArrayList sequences = new LongArrayList();
        memtables.forEach(memtable -> memtable.collectSequences(hash, sequences));
        FilterBlock filterProbe = new FilterBlock();
        filterProbe.addHash(hash);
        for (IndexRun run : runs) {
            int entryIndex = run.probeFilter(hash, filterProbe);
            if (entryIndex != FilterBlock.ABSENT) {
                run.collectSequences(hash, entryIndex, loader, page, sequences);
            }
        }
        return sequences;
    }
}
