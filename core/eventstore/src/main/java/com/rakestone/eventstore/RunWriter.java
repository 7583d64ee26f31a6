package com.rakestone.eventstore;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Streams sorted entries into a new {@link IndexRun} in bounded steps and constant memory. */
final class RunWriter implements AutoCloseable {
    private final StoreResources resources;
    private final RunLayout layout;
    private final IndexCursor source;
    private final PageFile file;
    private final PageChunk entryChunk;
    private final Page entryPage;
    private final ByteBuffer filterChunk;
    private final FilterBlock filterBlock = new FilterBlock();
    private final int filterBlockCount;
    private int filterBlockIndex;
    private int firstEntryOfBlock;
    private int remainingEntryCount;
    private @Nullable IndexRun run;

    /** The direct buffers of one writer at a time. They are reused, because only a collection would free them. */
    record Buffers(PageChunk entryChunk, ByteBuffer filterChunk) {
        Buffers(StoreResources resources) {
            this(resources.createChunk(), resources.disk.allocateBuffer(resources.options.getChunkLength()));
        }
    }

    RunWriter(StoreResources resources, Buffers buffers, RunLayout layout, IndexCursor source) {
        this.resources = resources;
        this.layout = layout;
        this.source = source;
        file = PageFile.create(resources.disk, layout.getFile().name());
        entryChunk = buffers.entryChunk();
        entryChunk.reset(layout.getFilterPageCount());
        entryPage = resources.createPage();
        filterChunk = buffers.filterChunk().clear().order(ByteOrder.LITTLE_ENDIAN);
        filterBlockCount = layout.getFilterBlockCount();
        remainingEntryCount = layout.entryCount();
    }

    /**
     * Writes one chunk of entries or, after the last one, loads one chunk of the filter so that lookups take no page
     * fault. Returns the run, which the caller then owns, or null if steps remain.
     */
    @Nullable
    IndexRun runStep() {
        if (run == null) {
            writeEntryChunk();
            if (remainingEntryCount == 0) {
                writeFilterBlocks(filterBlockCount);
                file.close();
                run = new IndexRun(resources, layout);
            }
            return null;
        }
        run.loadFilterChunk(resources.disk, filterChunk);
        return run.isFilterLoaded() ? run : null;
    }

    String getFileName() {
        return file.name();
    }

    /** Abandons an unfinished run. */
    @Override
    public void close() {
        CloseHelper.close(run == null ? file : run);
    }

    private void writeEntryChunk() {
        while (remainingEntryCount > 0 && !entryChunk.isFull()) {
            entryPage.clear(0);
            for (int count = Math.min(remainingEntryCount, layout.getEntriesPerPage()); count > 0; count--) {
                copyEntry();
            }
            entryChunk.addPage(entryPage);
        }
        entryChunk.writeTo(file);
    }

    private void copyEntry() {
        if (!source.advance()) {
            throw new IllegalStateException(
                    "Input of " + file.name() + " ended with remainingEntryCount=" + remainingEntryCount);
        }
        RunLayout.appendEntry(entryPage, source.hash, source.sequence);
        writeFilterBlocks(IdHash.toBucket(source.hash, filterBlockCount));
        filterBlock.addHash(source.hash);
        remainingEntryCount--;
    }

    /** Completes every block below {@code endBlockIndex}. Blocks follow the order of hashes, so none is revisited. */
    private void writeFilterBlocks(int endBlockIndex) {
        while (filterBlockIndex < endBlockIndex) {
            filterBlock.writeTo(filterChunk, filterBlockIndex++, firstEntryOfBlock, resources.ownerTag);
            firstEntryOfBlock = layout.entryCount() - remainingEntryCount;
            filterBlock.clear();
            if (!filterChunk.hasRemaining() || filterBlockIndex == filterBlockCount) {
                long fileOffset = (long) filterBlockIndex * FilterBlock.LENGTH - filterChunk.position();
                file.handle().write(fileOffset, filterChunk.flip());
                filterChunk.clear();
            }
        }
    }
}
