package com.rakestone.storage.journal;

/** Receives what {@link OfflineJournalReader} reads. */
@FunctionalInterface
public interface JournalVisitor {
    /** Receives the next batch, which is valid only during the call. Returns false to stop reading. */
    boolean onBatch(Batch batch);

    /** Reports that {@code fileCount} of {@code totalFileCount} segments and archives have been read. */
    default void onProgress(int fileCount, int totalFileCount) {}
}
