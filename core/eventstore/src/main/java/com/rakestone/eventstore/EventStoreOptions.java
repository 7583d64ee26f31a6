package com.rakestone.eventstore;

import static com.rakestone.protocol.Arguments.requireAtLeast;

/**
 * The sizes of an {@link EventStore}. {@code pageLength} and {@code segmentPageCount} are part of the stored format.
 *
 * @param pageLength the bytes in a page: at least 256, or 512 for the longest venue details, and a multiple of the disk's sector length
 * @param segmentPageCount the pages in one file of the page log
 * @param chunkPageCount the pages in one background read or write
 * @param bufferPageCount the latest pages that stay in memory, written or not
 * @param cachePageCount the pages that stay in memory after a disk read
 * @param memtableSlotCount the slots in each of the three in-memory tables of the secondary index
 * @param summaryWordCount the 64-bit words of the filter that rules out new IDs
 */
public record EventStoreOptions(
        int pageLength,
        int segmentPageCount,
        int chunkPageCount,
        int bufferPageCount,
        int cachePageCount,
        int memtableSlotCount,
        int summaryWordCount) {
    /** The size of the page cache and the summary filter in {@link #defaults}. No result depends on either. */
    public static final long DEFAULT_CACHE_BYTES = 48L << 20;

    private static final int MIN_PAGE_LENGTH = 256;

    public EventStoreOptions {
        requireAtLeast("pageLength", pageLength, MIN_PAGE_LENGTH);
        requireAtLeast("segmentPageCount", segmentPageCount, 1);
        requireAtLeast("chunkPageCount", chunkPageCount, 1);
        requireAtLeast("bufferPageCount", bufferPageCount, 4L * chunkPageCount);
        requireAtLeast("cachePageCount", cachePageCount, 1);
        requireAtLeast("memtableSlotCount", memtableSlotCount, 4);
        requireAtLeast("Memtable.MAX_SLOT_COUNT", Memtable.MAX_SLOT_COUNT, memtableSlotCount);
        requireAtLeast("summaryWordCount", summaryWordCount, 1);
    }

    /** Makes the summary filter as large as one memtable. */
    public EventStoreOptions(
            int pageLength,
            int segmentPageCount,
            int chunkPageCount,
            int bufferPageCount,
            int cachePageCount,
            int memtableSlotCount) {
        this(
                pageLength,
                segmentPageCount,
                chunkPageCount,
                bufferPageCount,
                cachePageCount,
                memtableSlotCount,
                2 * memtableSlotCount);
    }

    /** Returns the production sizes, which take 189 MiB of heap. */
    public static EventStoreOptions defaults() {
        return new EventStoreOptions(4096, 65_536, 64, 8192, 4096, 1 << 21);
    }

    /** Returns sizes at which a few hundred events reach every code path. They need sectors of at most 256 bytes. */
    public static EventStoreOptions small() {
        return new EventStoreOptions(MIN_PAGE_LENGTH, 16, 2, 16, 16, 32);
    }

    /** Gives a third of {@code cacheBytes} to the page cache, and the rest to the summary filter. */
    public EventStoreOptions withCacheBytes(long cacheBytes) {
        return new EventStoreOptions(
                pageLength,
                segmentPageCount,
                chunkPageCount,
                bufferPageCount,
                Math.toIntExact(cacheBytes / 3 / pageLength),
                memtableSlotCount,
                Math.toIntExact(2 * cacheBytes / 3 / Long.BYTES));
    }

    int getChunkLength() {
        return chunkPageCount * pageLength;
    }
}
