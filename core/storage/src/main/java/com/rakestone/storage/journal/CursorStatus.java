package com.rakestone.storage.journal;

/** What a {@link JournalCursor} has at its index. */
public enum CursorStatus {
    /** The batch is available. */
    READY,
    /** The index is beyond the last entry. */
    END,
    /** A background agent is reading the batch from the disk. */
    LOADING,
    /** Only a snapshot covers the index. */
    PRUNED,
    /** The batch is unreadable; see {@link Journal#getDamage()}. */
    DAMAGED
}
