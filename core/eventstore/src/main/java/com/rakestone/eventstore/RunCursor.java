package com.rakestone.eventstore;

/** Reads the entries of an {@link IndexRun} sequentially, a chunk at a time. */
final class RunCursor extends IndexCursor {
    private final IndexRun run;
    private final PageChunk chunk;
    private final Page page;
    private int nextPageIndex;
    private int offset = Page.BODY_OFFSET;

    RunCursor(IndexRun run, PageChunk chunk, Page page) {
        this.run = run;
        this.chunk = chunk;
        this.page = page;
        nextPageIndex = run.layout.getFilterPageCount();
        chunk.reset(nextPageIndex);
    }

    @Override
    boolean advance() {
        if (offset == page.getUsedLength()) {
            if (nextPageIndex == run.layout.getPageCount()) {
                return false;
            }
            chunk.readSequentialPage(run.file, nextPageIndex++, run.layout.getPageCount(), page);
            offset = Page.BODY_OFFSET;
        }
        hash = RunLayout.getHash(page, offset);
        sequence = RunLayout.getSequence(page, offset);
        offset += RunLayout.ENTRY_LENGTH;
        return true;
    }
}
