package com.rakestone.eventstore;

import com.rakestone.protocol.Event;
import java.util.function.Consumer;
import org.agrona.collections.LongHashSet;

/** Reads a day's events without affecting the event stage. An instance belongs to one thread. */
public final class EventReader {
    /** The requested trading day is neither the current nor the retained one, or the store is closed. */
    public static final int WRONG_TRADING_DAY = -1;

    /** A non-blocking reader would have to read the disk. */
    public static final int NOT_IN_MEMORY = -2;

    private static final int LOADED = 1;

    private final StoredDays days;
    private final EpochReclaimer readers;
    private final PageLoader loader;
    private final Page page;
    private final EventPageDecoder decoder;
    private final Event event = new Event();

    EventReader(StoreResources resources, StoredDays days, PageLoader loader) {
        this.days = days;
        this.loader = loader;
        readers = resources.readers;
        page = resources.createPage();
        decoder = new EventPageDecoder(page);
    }

    /**
     * Passes consecutive events from {@code firstSequence} to {@code handler}: at most {@code maxCount}, and none past
     * the end of the first one's page. The {@link Event} instance is reused.
     *
     * @return the event count, which is 0 if {@code firstSequence} is not appended yet; or {@link #WRONG_TRADING_DAY}
     *     or {@link #NOT_IN_MEMORY}
     * @throws EventStoreCorruptedException if a page is damaged
     */
    public int read(int tradingDay, int strategyId, long firstSequence, int maxCount, Consumer<Event> handler) {
        int result = loadPage(tradingDay, strategyId, firstSequence);
        return result == LOADED ? deliverEvents(firstSequence, maxCount, handler) : result;
    }

    /**
     * As {@link #read}, with the same result. It decodes and passes on only the events whose {@link Event#orderId}, or
     * whose client order ID without its sign, is in {@code ids}. The handler may add to that set.
     */
    public int scan(
            int tradingDay,
            int strategyId,
            long firstSequence,
            int maxCount,
            LongHashSet ids,
            Consumer<Event> handler) {
        int result = loadPage(tradingDay, strategyId, firstSequence);
        if (result != LOADED) {
            return result;
        }
        int eventCount = 0;
        long idMask = computeIdMask(ids);
        decoder.rewind();
        while (eventCount < maxCount && decoder.advance()) {
            if (decoder.getSequence() >= firstSequence) {
                eventCount++;
                if (containsId(ids, idMask, decoder.getRequestId()) || containsId(ids, idMask, decoder.peekOrderId())) {
                    handler.accept(decoder.decodeEvent(event));
                    idMask = computeIdMask(ids);
                }
            }
        }
        return eventCount;
    }

    /** Returns a bit for the low six bits of each ID, which rules out most others without a mispredicted branch. */
    private static long computeIdMask(LongHashSet ids) {
        if (ids.size() > Long.SIZE) {
            return -1;
        }
        long mask = 0;
        for (LongHashSet.LongIterator iterator = ids.iterator(); iterator.hasNext(); ) {
            mask |= 1L << iterator.nextValue();
        }
        return mask;
    }

    private static boolean containsId(LongHashSet ids, long idMask, long id) {
        return (idMask >>> id & 1) != 0 && id != 0 && ids.contains(id);
    }

    /** Returns {@link #LOADED}, or the result of the read. */
    private int loadPage(int tradingDay, int strategyId, long firstSequence) {
        if (firstSequence < 1) {
            throw new IllegalArgumentException("firstSequence=" + firstSequence + " is below 1");
        }
        int epoch = readers.enterSection();
        try {
            DayHistory day = days.findDay(tradingDay);
            if (day == null || readers.isClosed()) {
                return WRONG_TRADING_DAY;
            }
            StrategyHistory history = day.findHistory(strategyId);
            if (history == null) {
                return 0;
            }
            if (!history.tree.loadEventPage(TreeKey.FIRST_SEQUENCE, firstSequence, loader, page)) {
                return NOT_IN_MEMORY;
            }
        } finally {
            readers.exitSection(epoch);
        }
        return LOADED;
    }

    private int deliverEvents(long firstSequence, int maxCount, Consumer<Event> handler) {
        int eventCount = 0;
        decoder.rewind();
        while (eventCount < maxCount && decoder.advance()) {
            if (decoder.getSequence() >= firstSequence) {
                handler.accept(decoder.decodeEvent(event));
                eventCount++;
            }
        }
        return eventCount;
    }
}
