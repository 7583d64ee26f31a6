package com.rakestone.storage.journal;

import java.util.function.Consumer;
import java.util.function.Predicate;

/** A file of batches, as {@link OfflineJournalReader} sees it. */
interface BatchSource {
    long getFirstIndex();

    /** Returns {@link Long#MAX_VALUE} if the file is not sealed. */
    long getLastIndex();

    /** Returns the journal generation of the file's batches. */
    long readGeneration();

    /**
     * Passes batches in order to {@code handler} until it returns false, starting at or before {@code fromIndex}.
     *
     * @return false if a running replica pruned the file meanwhile
     */
    boolean readBatches(long fromIndex, Predicate<Batch> handler, Consumer<String> damageHandler);

    default void verifyFile(long fromIndex, Consumer<String> damageHandler) {
        readBatches(fromIndex, batch -> true, damageHandler);
    }
}
