package com.rakestone.legacy.v4.engine.api;

/** The journal has an entry or a version that this build does not know. A replica that continued would diverge. */
public final class UnsupportedJournalException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public UnsupportedJournalException(long journalIndex, String problem) {
        super("cannot continue at journal index " + journalIndex + ": " + problem
                + ". Use the build that wrote the journal, or a later one; see docs/upgrading.md");
    }
}
