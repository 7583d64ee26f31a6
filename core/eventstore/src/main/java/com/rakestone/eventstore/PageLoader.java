package com.rakestone.eventstore;

/** Fetches sealed pages from memory or, if that is enabled, from the disk. An instance belongs to one thread. */
final class PageLoader {
    private final PageLog log;
    private final PageLogFiles logFiles;
    private final PageCache cache;
    private final PageChunk readChunk;
    private Mode mode;
    private long diskReadCount;

    /** What happens to a page that is not in memory. */
    enum Mode {
        MEMORY_ONLY,
        READ_AND_CACHE,
        /** Event pages are not cached, so that replays and random IDs do not evict the inner pages. */
        READ_ONCE
    }

    PageLoader(StoreResources resources, PageLog log, PageLogFiles logFiles, Mode mode) {
        this.mode = mode;
        this.log = log;
        this.logFiles = logFiles;
        cache = resources.cache;
        readChunk = new PageChunk(resources, 1);
    }

    void setMode(Mode mode) {
        this.mode = mode;
    }

    long getDiskReadCount() {
        return diskReadCount;
    }

    /** Copies a page of the log into {@code target}. Returns false if the mode forbids the necessary read. */
    boolean loadLogPage(long pageNumber, Page target) {
        if (log.copyPage(pageNumber, target) || cache.copyPage(pageNumber, target)) {
            return true;
        }
        if (mode == Mode.MEMORY_ONLY) {
            return false;
        }
        diskReadCount++;
        logFiles.readPage(pageNumber, readChunk, target);
        if (mode == Mode.READ_AND_CACHE || target.getLevel() > 0) {
            cache.putPage(pageNumber, target);
        }
        return true;
    }

    /** Returns {@link TreeKey#findChild} of an inner page that is in memory; otherwise {@link PageCache#MISS}. */
    long findChildInMemory(long pageNumber, TreeKey key, long maxKey) {
        long childNumber = cache.findChild(pageNumber, key, maxKey);
        return childNumber == PageCache.MISS ? log.findChild(pageNumber, key, maxKey) : childNumber;
    }

    /** Hashes have no locality, so a run's pages are left to the operating system's cache. */
    void readRunPage(IndexRun run, int pageIndex, Page target) {
        diskReadCount++;
        readChunk.readPage(run.cachedFile, pageIndex, target);
    }
}
