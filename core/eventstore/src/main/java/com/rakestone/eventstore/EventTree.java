package com.rakestone.eventstore;

import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.VenueDetails;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One strategy's events as an append-only B+ tree. Only the rightmost page of each level is open and in memory; a full
 * page is sealed into the {@link PageLog} and gets an entry in the open page above it.
 *
 * <p>The event stage appends and never waits. Any thread may search: it reads an open page under a sequence lock
 * that changes only when a page is sealed, so a busy strategy does not starve its readers.
 */
final class EventTree {
    private static final AtomicIntegerFieldUpdater<EventTree> PUBLISHED_LENGTH =
            AtomicIntegerFieldUpdater.newUpdater(EventTree.class, "publishedLength");

    /** A page was sealed during the search. */
    private static final long CONFLICT = -1;

    /** The search ended in the open event page, and copied it. */
    private static final long COPIED = -2;

    private final PageLog log;
    private final Page eventPage;
    private final EventPageEncoder encoder;

    /** Odd while pages are being sealed. */
    private final AtomicLong version = new AtomicLong();

    /** By level. An open inner page always has an entry. */
    private volatile Page[] openPages;

    /** The length of the complete events in {@link #eventPage}. */
    private volatile int publishedLength;

    private EventTree(PageLog log, Page... openPages) {
        this.log = log;
        this.openPages = openPages;
        eventPage = openPages[0];
        encoder = new EventPageEncoder(eventPage);
        publishedLength = eventPage.getUsedLength();
    }

    static EventTree createEmpty(PageLog log, int pageLength) {
        Page page = new Page(pageLength);
        startEventPage(page, 1, 0);
        return new EventTree(log, page);
    }

    static EventTree restoreState(PageLog log, int pageLength, ByteBuffer state) {
        Page[] pages = new Page[state.getInt()];
        for (int level = 0; level < pages.length; level++) {
            pages[level] = new Page(pageLength);
            state.get(pages[level].bytes, 0, state.getInt());
        }
        return new EventTree(log, pages);
    }

    int getStateLength() {
        int length = Integer.BYTES;
        for (Page page : openPages) {
            length += Integer.BYTES + page.getUsedLength();
        }
        return length;
    }

    void captureState(ByteBuffer state) {
        state.putInt(openPages.length);
        for (Page page : openPages) {
            state.putInt(page.getUsedLength()).put(page.bytes, 0, page.getUsedLength());
        }
    }

    /** Appends the {@link EventRecord} at {@code offset}. {@code highWaterMark} covers the outcomes before it. */
    void appendEvent(long[] words, int offset, @Nullable VenueDetails venueDetails, long highWaterMark) {
        if (venueDetails != null) {
            appendVenueDetails(words, offset, venueDetails, highWaterMark);
        } else if (!encoder.hasCapacity(words, offset)) {
            startNextPage(words[offset + EventRecord.SEQUENCE], highWaterMark);
        }
        PUBLISHED_LENGTH.lazySet(this, encoder.appendEvent(words, offset));
    }

    private void appendVenueDetails(long[] words, int offset, VenueDetails venueDetails, long highWaterMark) {
        if (!encoder.hasCapacity(words, offset, venueDetails)) {
            startNextPage(words[offset + EventRecord.SEQUENCE], highWaterMark);
            if (!encoder.hasCapacity(words, offset, venueDetails)) {
                throw new IllegalArgumentException("pageLength=%d is too short for venue details of %d bytes"
                        .formatted(eventPage.bytes.length, venueDetails.getEncodedLength()));
            }
        }
        encoder.appendVenueDetails(venueDetails);
    }

    private void startNextPage(long firstSequence, long highWaterMark) {
        version.incrementAndGet();
        VarHandle.storeStoreFence();
        sealPage(eventPage);
        startEventPage(eventPage, firstSequence, highWaterMark);
        encoder.resetDeltas();
        publishedLength = eventPage.getUsedLength();
        version.incrementAndGet();
    }

    /** Copies the last event page whose {@code key} is at most {@code maxKey}. Returns false if {@code loader} does. */
    boolean loadEventPage(TreeKey key, long maxKey, PageLoader loader, Page target) {
        long link = searchOpenPages(key, maxKey, target);
        while (link == CONFLICT) {
            Thread.onSpinWait();
            link = searchOpenPages(key, maxKey, target);
        }
        if (link == COPIED) {
            return true;
        }
        long pageNumber = link >>> Byte.SIZE;
        for (int level = (byte) link; level > 0; level--) {
            long childNumber = loader.findChildInMemory(pageNumber, key, maxKey);
            if (childNumber == PageCache.MISS) {
                if (!loader.loadLogPage(pageNumber, target)) {
                    return false;
                }
                childNumber = key.findChild(target.bytes, 0, target.bytes.length, maxKey);
            }
            pageNumber = childNumber;
        }
        return loader.loadLogPage(pageNumber, target);
    }

    /** Returns {@link #CONFLICT}, {@link #COPIED}, or a sealed page's number followed by its level in the low byte. */
    private long searchOpenPages(TreeKey key, long maxKey, Page target) {
        long expectedVersion = version.get() & ~1L;
        int eventsLength = publishedLength;
        Page[] pages = openPages;
        int level = 0;
        while (level < pages.length - 1 && key.getFirstKey(pages[level]) > maxKey) {
            level++;
        }
        byte[] bytes = pages[level].bytes;
        long link = COPIED;
        if (level == 0) {
            target.copyFrom(bytes, 0);
            target.setUsedLength(eventsLength);
        } else {
            link = (key.findChild(bytes, 0, bytes.length, maxKey) << Byte.SIZE) | (level - 1);
        }
        VarHandle.acquireFence();
        return version.get() == expectedVersion ? link : CONFLICT;
    }

    private static void startEventPage(Page page, long firstSequence, long highWaterMark) {
        page.clear(0);
        page.appendLong(firstSequence);
        page.appendLong(highWaterMark);
    }

    private void sealPage(Page page) {
        Page parent = prepareInnerPage(page.getLevel() + 1);
        parent.appendLong(TreeKey.FIRST_SEQUENCE.getFirstKey(page));
        parent.appendLong(TreeKey.HIGH_WATER_MARK.getFirstKey(page));
        parent.appendLong(log.appendPage(page));
    }

    /** Returns the open page of {@code level}, with capacity for one more entry. */
    private Page prepareInnerPage(int level) {
        if (level == openPages.length) {
            Page[] pages = Arrays.copyOf(openPages, level + 1);
            pages[level] = new Page(eventPage.bytes.length);
            pages[level].clear(level);
            openPages = pages;
        }
        Page page = openPages[level];
        if (page.getFreeLength() < TreeKey.ENTRY_LENGTH) {
            sealPage(page);
            page.clear(level);
        }
        return page;
    }
}
