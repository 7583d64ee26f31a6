package com.rakestone.eventstore;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.storage.disk.StorageException;
import java.nio.ByteBuffer;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * The trading day's events and request outcomes, in constant memory. See docs/internals/event-store.md.
 *
 * <p>The event stage calls the {@link EventHistory} methods, {@link #hasCapacity} and {@link #capture}; of these only
 * {@link #findOutcome} can read the disk. {@link #getAgent} does all writing. Other threads use their own
 * {@link EventReader} and {@link OutcomeLookup}.
 */
public final class EventStore implements EventHistory, AutoCloseable {
    private static final int STATE_VERSION = 4;
    private static final int SINGLE_INDEX_STATE_VERSION = 3;
    private static final int SINGLE_DAY_STATE_VERSION = 2;
    private static final int STATE_HEADER_LENGTH = 3 * Integer.BYTES + Long.BYTES;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final EventStoreOptions options;
    private final StoreResources resources;
    private final PageLog log;
    private final PageLogFiles logFiles;
    private final SecondaryIndex index;
    private final EventStoreAgent agent;
    private final OutcomeLookup engineLookup;
    private final IndexPrefetcher indexPrefetcher;
    private final StoredDays days;
    private final long[] encodedEvent = new long[EventRecord.WORD_COUNT];
    private long eventHash;

    private EventStore(EventStoreContext context) {
        options = context.options();
        resources = new StoreResources(context);
        log = new PageLog(options);
        logFiles = new PageLogFiles(resources, log);
        index = new SecondaryIndex(resources);
        agent = new EventStoreAgent(resources, log, logFiles, index, context.clock());
        days = new StoredDays(log, options.pageLength());
        engineLookup = createLookup();
        indexPrefetcher = new IndexPrefetcher(index);
    }

    /** Opens a store with no events and trading day 0, and deletes the files of any earlier store. */
    public static EventStore openEmpty(EventStoreContext context) {
        EventStore store = new EventStore(context);
        store.completeOpen();
        return store;
    }

    /**
     * Opens a store from {@link EventStoreCapture#getState}, and cuts whatever was written after that capture.
     *
     * @throws EventStoreCorruptedException if a file of the capture is short or missing
     */
    public static EventStore open(EventStoreContext context, byte[] state) {
        EventStore store = new EventStore(context);
        try {
            store.restoreState(ByteBuffer.wrap(state));
            store.completeOpen();
            return store;
        } catch (RuntimeException e) {
            CloseHelper.quietClose(store);
            throw e;
        }
    }

    /**
     * Returns whether the engine may apply another batch. False means that the background agent is behind. Appends
     * succeed regardless: past the preallocated buffers they allocate.
     */
    public boolean hasCapacity() {
        return log.hasCapacity() && index.hasCapacity();
    }

    /** Returns whether {@link #capture} would find a spare memtable. Otherwise it allocates one. */
    public boolean isReadyForCapture() {
        return index.hasSpareMemtable();
    }

    @Override
    public void append(int strategyId, Event event, long fingerprint) {
        EventRecord.encodeEvent(strategyId, event, fingerprint, encodedEvent, 0);
        if (event.venueDetails == null) {
            appendRecords(encodedEvent, 0, EventRecord.WORD_COUNT);
        } else {
            appendReport(encodedEvent, 0, event.venueDetails);
        }
    }

    /** As {@link #appendRecords}, for the one record at {@code offset}, which has {@code venueDetails}. */
    public void appendReport(long[] words, int offset, VenueDetails venueDetails) {
        eventHash += venueDetails.hashCode();
        appendGroup(words, offset, offset + EventRecord.WORD_COUNT, venueDetails);
    }

    /** Hashes the {@link EventRecord}s in a range of {@code words}, and stores those that have a sequence. */
    public void appendRecords(long[] words, int startOffset, int endOffset) {
        int groupLength = IndexPrefetcher.MAX_RECORD_COUNT * EventRecord.WORD_COUNT;
        for (int offset = startOffset; offset < endOffset; offset += groupLength) {
            appendGroup(words, offset, Math.min(offset + groupLength, endOffset), null);
        }
    }

    @Override
    public void indexEvent(int strategyId, long sequence, int orderDay, long orderId) {
        index.addUnsummarizedEntry(
                IdHash.computeForOrder(days.getCurrentDay().tradingDay, strategyId, orderDay, orderId), sequence);
    }

    /** Returns a hash of every event so far, of all days, except those with {@link EventRecord#DIGESTED_FLAG}. */
    public long getEventHash() {
        return eventHash;
    }

    @Override
    public long findOutcome(int strategyId, long clientOrderId, Event outcome) {
        return engineLookup.findOutcome(days.getCurrentDay().tradingDay, strategyId, clientOrderId, outcome);
    }

    @Override
    public void retainDay() {
        days.retainDay();
        index.retainEntries();
    }

    @Override
    public void startDay(int tradingDay) {
        days.startDay(tradingDay);
        index.discardEntries();
    }

    /** Captures the store as of the last append. Copies each strategy's open pages and does no I/O. */
    public EventStoreCapture capture() {
        ByteBuffer state = ByteBuffer.allocate(STATE_HEADER_LENGTH + PageLog.STATE_LENGTH + days.getStateLength());
        state.putInt(STATE_VERSION).putInt(options.pageLength()).putInt(options.segmentPageCount());
        log.captureState(state);
        days.captureState(state.putLong(eventHash));
        long firstPageNumber = log.getFirstRetainedPage();
        long endPageNumber = log.getPageCount();
        EventStoreCapture capture = new EventStoreCapture(log, resources.captures);
        index.runAfterFlush(() -> capture.setContents(
                new EventStoreCapture.Contents(state.flip(), logFiles.listFiles(firstPageNumber, endPageNumber)),
                index.runSet.captureState()));
        return capture;
    }

    /** Returns the background agent. It blocks on the disk, needs no wake-up and should run about every millisecond. */
    public EventStoreAgent getAgent() {
        return agent;
    }

    /** Creates a reader that may block on the disk. */
    public EventReader createReader() {
        return new EventReader(resources, days, createLoader(PageLoader.Mode.READ_ONCE));
    }

    /** Creates a reader that returns {@link EventReader#NOT_IN_MEMORY} instead of reading the disk. */
    public EventReader createNonBlockingReader() {
        return new EventReader(resources, days, createLoader(PageLoader.Mode.MEMORY_ONLY));
    }

    public OutcomeLookup createLookup() {
        return new OutcomeLookup(resources, days, index, createLoader(PageLoader.Mode.MEMORY_ONLY));
    }

    public OrderLookup createOrderLookup() {
        PageLoader loader = createLoader(PageLoader.Mode.READ_ONCE);
        return new OrderLookup(resources, days, index, loader, new OutcomeLookup(resources, days, index, loader));
    }

    /**
     * Closes the files without writing, and releases the large buffers. The agent and appends must have stopped; it waits
     * for readers and lookups.
     */
    @Override
    public void close() {
        resources.readers.close();
        CloseHelper.closeAll(logFiles, index);
        // One call for each of the two epochs.
        resources.readers.runDueActions();
        resources.readers.runDueActions();
        index.releaseMemory();
        log.releaseMemory();
        resources.cache.releaseMemory();
    }

    private void appendGroup(long[] words, int startOffset, int endOffset, @Nullable VenueDetails venueDetails) {
        DayHistory day = days.getCurrentDay();
        indexPrefetcher.prefetchIds(day, words, startOffset, endOffset);
        long hash = eventHash;
        for (int offset = startOffset; offset < endOffset; offset += EventRecord.WORD_COUNT) {
            long header = words[offset + EventRecord.HEADER];
            if ((header & EventRecord.DIGESTED_FLAG) == 0) {
                hash = Long.rotateLeft((hash + EventRecord.computeHash(words, offset)) * HASH_MULTIPLIER, Integer.SIZE);
            }
            if (words[offset + EventRecord.SEQUENCE] != 0) {
                day.getOrCreateHistory(EventRecord.getStrategyId(header))
                        .appendEvent(words, offset, venueDetails, index);
            }
        }
        eventHash = hash;
    }

    private PageLoader createLoader(PageLoader.Mode mode) {
        return new PageLoader(resources, log, logFiles, mode);
    }

    private void restoreState(ByteBuffer state) {
        int version = state.getInt();
        if (version != SINGLE_DAY_STATE_VERSION && version != SINGLE_INDEX_STATE_VERSION) {
            requireStoredValue("version", version, STATE_VERSION);
        }
        requireStoredValue("pageLength", state.getInt(), options.pageLength());
        requireStoredValue("segmentPageCount", state.getInt(), options.segmentPageCount());
        log.restoreState(state);
        if (version == SINGLE_DAY_STATE_VERSION) {
            days.restoreCurrentDay(state);
        } else {
            eventHash = state.getLong();
            days.restoreState(state);
        }
        index.restoreState(state, version == STATE_VERSION);
    }

    private void completeOpen() {
        logFiles.openSegments();
        index.runSet.removeUnlistedFiles();
        // The first capture in a process spends milliseconds loading classes; take that off the event stage.
        capture().close();
    }

    private static void requireStoredValue(String name, int actual, int expected) {
        if (actual != expected) {
            throw new StorageException("Event store state has " + name + "=" + actual + ", expected " + expected);
        }
    }
}
