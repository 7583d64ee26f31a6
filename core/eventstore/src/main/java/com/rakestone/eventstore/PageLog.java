package com.rakestone.eventstore;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The in-memory end of the append-only log that holds every strategy's sealed pages. The event stage appends,
 * {@link PageLogFiles} writes, and any thread reads. Page numbers continue across trading days.
 */
final class PageLog {
    static final int STATE_LENGTH = 2 * Long.BYTES;

    private final int bufferPageCount;

    /** A ring buffer: consecutive page numbers map to consecutive slots, and an unwritten page is never replaced. */
    private final PageCache buffer;

    /** Unwritten pages that did not fit in the buffer. Bounded by the events of one journal batch. */
    private final Map<Long, byte[]> overflowPages = new ConcurrentHashMap<>();

    private final AtomicLong pageCount = new AtomicLong();
    private volatile long writtenPageCount;
    private volatile long capturedPageCount;
    private volatile long firstRetainedPage;

    PageLog(EventStoreOptions options) {
        bufferPageCount = options.bufferPageCount();
        buffer = new PageCache(options.pageLength(), bufferPageCount);
    }

    /** Copies {@code page} into the log and returns its page number. */
    long appendPage(Page page) {
        long pageNumber = pageCount.get();
        if (getUnwrittenPageCount() < bufferPageCount) {
            buffer.putPage(pageNumber, page);
        } else {
            overflowPages.put(pageNumber, page.bytes.clone());
        }
        pageCount.setRelease(pageNumber + 1);
        return pageNumber;
    }

    /** Copies a page into {@code target} if it is in memory. Otherwise the page is in its file. */
    boolean copyPage(long pageNumber, Page target) {
        if (buffer.copyPage(pageNumber, target)) {
            return true;
        }
        byte[] overflowPage = pageNumber < writtenPageCount ? null : overflowPages.get(pageNumber);
        if (overflowPage != null) {
            target.copyFrom(overflowPage, 0);
        }
        return overflowPage != null;
    }

    /** Does {@link PageCache#findChild} on the buffered pages. */
    long findChild(long pageNumber, TreeKey key, long maxKey) {
        return buffer.findChild(pageNumber, key, maxKey);
    }

    /** Records that every page below {@code endPageNumber} can be read from its file. */
    void markWritten(long endPageNumber) {
        for (long pageNumber = writtenPageCount; pageNumber < endPageNumber && !overflowPages.isEmpty(); pageNumber++) {
            overflowPages.remove(pageNumber);
        }
        writtenPageCount = endPageNumber;
    }

    /** Returns whether a quarter of the buffer is free. */
    boolean hasCapacity() {
        return getUnwrittenPageCount() <= bufferPageCount - bufferPageCount / 4;
    }

    boolean isBacklogged() {
        return getUnwrittenPageCount() > bufferPageCount / 4;
    }

    boolean hasUnwrittenCapture() {
        return writtenPageCount < capturedPageCount;
    }

    /** Ends the use of the log. */
    void releaseMemory() {
        buffer.releaseMemory();
        overflowPages.clear();
    }

    /** Lets the files of the pages before {@code pageNumber} be retired. */
    void releasePagesBefore(long pageNumber) {
        firstRetainedPage = pageNumber;
    }

    long getFirstRetainedPage() {
        return firstRetainedPage;
    }

    long getPageCount() {
        return pageCount.get();
    }

    long getWrittenPageCount() {
        return writtenPageCount;
    }

    long getUnwrittenPageCount() {
        return pageCount.get() - writtenPageCount;
    }

    /** Saves the log's extent, and requests that all of it be written. */
    void captureState(ByteBuffer state) {
        capturedPageCount = pageCount.get();
        state.putLong(firstRetainedPage).putLong(capturedPageCount);
    }

    void restoreState(ByteBuffer state) {
        firstRetainedPage = state.getLong();
        writtenPageCount = state.getLong();
        pageCount.set(writtenPageCount);
    }
}
