package com.rakestone.eventstore;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.snapshot.DerivedFile;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** What the page log, the secondary index and their readers share. */
final class StoreResources {
    final Disk disk;
    final EventStoreOptions options;
    final PageCache cache;
    final short ownerTag;

    /** Each read and lookup is one section. Protects file handles, mappings and memtables. */
    final EpochReclaimer readers = new EpochReclaimer();

    /** Each open {@link EventStoreCapture} is one section. Protects files that no snapshot lists yet. */
    final EpochReclaimer captures = new EpochReclaimer();

    private final Consumer<String> fileReleaser;

    StoreResources(EventStoreContext context) {
        disk = context.disk();
        options = context.options();
        ownerTag = context.ownerTag();
        fileReleaser = context.fileReleaser();
        cache = new PageCache(options.pageLength(), options.cachePageCount());
    }

    Page createPage() {
        return new Page(options.pageLength());
    }

    PageChunk createChunk() {
        return new PageChunk(this, options.chunkPageCount());
    }

    /** Closes a file after the current reads, and releases it after the open captures. Background agent only. */
    void retireFile(String name, Runnable closeAction) {
        readers.deferAction(() -> {
            closeAction.run();
            captures.deferAction(() -> fileReleaser.accept(name));
        });
    }

    /**
     * Disposes of the files with {@code prefix} that a restored state does not list. Names from {@code nextName} on
     * will be created again, so they are deleted now; earlier ones may belong to an older snapshot.
     */
    void removeUnlistedFiles(String prefix, List<DerivedFile> listedFiles, String nextName) {
        Set<String> unlistedNames = new TreeSet<>(disk.list(prefix));
        listedFiles.forEach(file -> unlistedNames.remove(file.name()));
        for (String name : unlistedNames) {
            if (name.compareTo(nextName) >= 0) {
                disk.delete(name);
            } else {
                fileReleaser.accept(name);
            }
        }
    }
}
