package com.rakestone.eventstore;

/** Iterates over entries of the secondary index in ascending order of hash. */
abstract class IndexCursor {
    /** The {@link IdHash} of the current entry. */
    long hash;

    /** The sequence of the current entry's outcome event. */
    long sequence;

    /** Moves to the next entry. Returns false after the last one. */
    abstract boolean advance();
}
