package com.rakestone.eventstore;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;

/** An immutable sorted file of the secondary index, with its filter mapped. Any thread may search it. */
final class IndexRun implements AutoCloseable {
    private static final int MAX_INTERPOLATED_READS = 4;

    final RunLayout layout;
    final PageFile file;

    /** The same file through the operating system's page cache, for lookups. */
    final PageFile cachedFile;

    private final DiskFile.Mapping mapping;
    private final DirectBuffer filter;
    private final int filterBlockCount;
    private final short ownerTag;
    private int unloadedBlockCount;

    IndexRun(StoreResources resources, RunLayout layout) {
        Disk disk = resources.disk;
        ownerTag = resources.ownerTag;
        this.layout = layout;
        file = PageFile.openExisting(disk, layout.getFile(), OpenMode.READ_DIRECT);
        cachedFile = PageFile.openCached(disk, file.name());
        filterBlockCount = layout.getFilterBlockCount();
        unloadedBlockCount = filterBlockCount;
        mapping = file.handle().map(0, filterBlockCount * FilterBlock.LENGTH);
        filter = mapping.buffer();
    }

    /** Loads one byte of the filter block of {@code hash}. Java has no prefetch instruction. */
    int prefetchFilterBlock(long hash) {
        return filter.getByte(IdHash.toBucket(hash, filterBlockCount) * FilterBlock.LENGTH);
    }

    /** Returns {@link FilterBlock#findFirstEntry} of the block of {@code hash}, whose bits {@code probe} holds. */
    int probeFilter(long hash, FilterBlock probe) {
        return probeBlock(IdHash.toBucket(hash, filterBlockCount), probe);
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
            probeBlock(unloadedBlockCount + i, emptyProbe);
        }
    }

    /** Adds the sequence of each entry with {@code hash}. {@code entryIndex} is the result of {@link #probeFilter}. */
    void collectSequences(long hash, int entryIndex, PageLoader loader, Page page, LongArrayList sequences) {
        int firstPageIndex = findFirstPage(hash, entryIndex, loader, page);
        for (int pageIndex = firstPageIndex; pageIndex < layout.getPageCount(); pageIndex++) {
            if (page.getInt(Page.PAGE_INDEX_OFFSET) != pageIndex) {
                loader.readRunPage(this, pageIndex, page);
            }
            for (int offset = Page.BODY_OFFSET; offset < page.getUsedLength(); offset += RunLayout.ENTRY_LENGTH) {
                long entryHash = RunLayout.getHash(page, offset);
                if (entryHash > hash) {
                    return;
                }
                if (entryHash == hash) {
                    sequences.addLong(RunLayout.getSequence(page, offset));
                }
            }
        }
    }

    private int probeBlock(int blockIndex, FilterBlock probe) {
        int offset = blockIndex * FilterBlock.LENGTH;
        int entryIndex = probe.findFirstEntry(filter, offset, blockIndex, file.name());
        OwnerTags.requireOwnTag(probe.getStoredTag(), ownerTag, file.name(), offset);
        return entryIndex;
    }

    /**
     * Returns the index of the first page that can hold {@code hash}, and leaves some page of this run in {@code page}.
     * Hashes are uniform, so without {@code entryIndex} an interpolation search needs about two reads. Later reads bisect,
     * because a client can choose IDs whose hashes are not.
     */
    private int findFirstPage(long hash, int entryIndex, PageLoader loader, Page page) {
        int low = layout.getFilterPageCount();
        int high = layout.getPageCount() - 1;
        long lowHash = 0;
        long highHash = IdHash.MAX_VALUE;
        for (int readCount = 0; low <= high; readCount++) {
            boolean isIndexUsed = readCount == 0 && entryIndex >= 0;
            double fraction = readCount < MAX_INTERPOLATED_READS
                    ? (double) (hash - lowHash) / (double) (highHash - lowHash + 1)
                    : 0.5;
            int distance = isIndexUsed ? entryIndex / layout.getEntriesPerPage() : (int) (fraction * (high - low + 1));
            int pageIndex = Math.min(high, low + distance);
            loader.readRunPage(this, pageIndex, page);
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
