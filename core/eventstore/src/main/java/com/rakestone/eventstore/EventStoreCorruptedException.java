package com.rakestone.eventstore;

import com.rakestone.storage.snapshot.DerivedFileCorruptedException;

/** An event or index file is damaged, short or missing. The replica must be rebuilt. */
public final class EventStoreCorruptedException extends DerivedFileCorruptedException {
    private static final long serialVersionUID = 1;

    EventStoreCorruptedException(String fileName, long fileOffset, String problem) {
        super("Event store file " + fileName + " is corrupted at offset " + fileOffset + ": " + problem);
    }
}
