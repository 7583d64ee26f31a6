package com.rakestone.eventstore;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;

/** An immutable sorted file of the secondary index, with its filter mapped. Any thread may search it. */
final class IndexRun implements AutoCloseable {
    /** Above every page number of the log, and odd, so that the first pages of two runs use different cache slots. */
    private static final long CACHE_KEY_STRIDE = (1L << 40) + 1009;

    final RunLayout layout;
    final PageFile file;

    /** The same file through the operating system's page cache, for lookups. */
    final PageFile cachedFile;

    private final DiskFile.Mapping mapping;
    private final DirectBuffer filter;
    private final int filterBlockCount;
    private int unloadedBlockCount;

    IndexRun(Disk disk, RunLayout layout) {
        this.layout = layout;
        file = PageFile.openExisting(disk, layout.getFile(), OpenMode.READ_DIRECT);
        cachedFile = PageFile.openCached(disk, file.name());
        filterBlockCount = layout.getFilterBlockCount();
        unloadedBlockCount = filterBlockCount;
        mapping = file.handle().map(0, filterBlockCount * FilterBlock.LENGTH);
        filter = mapping.buffer();
    }

    long getCacheKey(int pageIndex) {
        return ((layout.runNumber() + 1) * CACHE_KEY_STRIDE + pageIndex) & Long.MAX_VALUE;
    }

    /** Loads one byte of the filter block of {@code hash}. Java has no prefetch instruction. */
    int prefetchFilterBlock(long hash) {
        return filter.getByte(IdHash.toBucket(hash, filterBlockCount) * FilterBlock.LENGTH);
    }

    /** Tests the filter. {@code probe} holds the bits of {@code hash}. */
    boolean mayContain(long hash, FilterBlock probe) {
        return probe.isContainedIn(filter, IdHash.toBucket(hash, filterBlockCount), file.name());
    }

    boolean isFilterLoaded() {
        return unloadedBlockCount == 0;
    }

    /**
     * Reads one buffer of the filter into the page cache and verifies it through the mapping. One thread only.
     *
     * <p>Offsets descend, because a page fault or an ascending read makes the kernel read megabytes ahead, which
     * delays the journal's writes.
     */
    void loadFilterChunk(Disk disk, ByteBuffer readBuffer) {
        int blockCount = Math.min(unloadedBlockCount, readBuffer.capacity() / FilterBlock.LENGTH);
        unloadedBlockCount -= blockCount;
        try (DiskFile bufferedFile = disk.open(file.name(), OpenMode.READ)) {
            bufferedFile.read(
                    (long) unloadedBlockCount * FilterBlock.LENGTH,
                    readBuffer.clear().limit(blockCount * FilterBlock.LENGTH));
        }
        FilterBlock emptyProbe = new FilterBlock();
        for (int i = 0; i < blockCount; i++) {
            emptyProbe.isContainedIn(filter, unloadedBlockCount + i, file.name());
        }
    }

    /** Adds the sequence of each entry with {@code hash}. Returns false if {@code loader} does. */
    boolean collectSequences(long hash, PageLoader loader, Page page, LongArrayList sequences) {
        int firstPageIndex = findFirstPage(hash, loader, page);
        if (firstPageIndex < 0) {
            return false;
        }
        for (int pageIndex = firstPageIndex; pageIndex < layout.getPageCount(); pageIndex++) {
            if (!loader.loadRunPage(this, pageIndex, page)) {
                return false;
            }
            for (int offset = Page.BODY_OFFSET; offset < page.getUsedLength(); offset += RunLayout.ENTRY_LENGTH) {
                long entryHash = RunLayout.getHash(page, offset);
                if (entryHash > hash) {
                    return true;
                }
                if (entryHash == hash) {
                    sequences.addLong(RunLayout.getSequence(page, offset));
                }
            }
        }
        return true;
    }

    /**
     * Returns the index of the first page that can hold {@code hash}, or -1 if {@code loader} fails. Hashes are uniform,
     * so an interpolation search needs about two reads and no page index in memory.
     */
    private int findFirstPage(long hash, PageLoader loader, Page page) {
        int low = layout.getFilterPageCount();
        int high = layout.getPageCount() - 1;
        long lowHash = 0;
        long highHash = IdHash.MAX_VALUE;
        while (low <= high) {
            double fraction = (double) (hash - lowHash) / (double) (highHash - lowHash + 1);
            int pageIndex = Math.min(high, low + (int) (fraction * (high - low + 1)));
            if (!loader.loadRunPage(this, pageIndex, page)) {
                return -1;
            }
            long firstHash = RunLayout.getHash(page, Page.BODY_OFFSET);
            long lastHash = RunLayout.getHash(page, page.getUsedLength() - RunLayout.ENTRY_LENGTH);
            if (lastHash < hash) {
                low = pageIndex + 1;
                lowHash = lastHash;
            } else if (firstHash >= hash) {
                high = pageIndex - 1;
                highHash = firstHash;
            } else {
                return pageIndex;
            }
        }
        return low;
    }

    @Override
    public void close() {
        mapping.close();
        file.close();
        cachedFile.close();
    }
}
