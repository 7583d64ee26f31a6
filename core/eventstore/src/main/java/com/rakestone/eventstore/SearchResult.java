package com.rakestone.eventstore;

/** The result of a search that may be forbidden to read the disk. */
public enum SearchResult {
    FOUND,
    ABSENT,
    NOT_IN_MEMORY
}
