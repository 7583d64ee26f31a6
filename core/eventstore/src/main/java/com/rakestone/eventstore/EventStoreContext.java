package com.rakestone.eventstore;

import com.rakestone.storage.disk.Disk;
import java.util.function.Consumer;
import org.agrona.concurrent.NanoClock;

/**
 * The dependencies of an {@link EventStore}.
 *
 * @param disk holds the store's files and no others
 * @param fileReleaser takes the name of a file that the store no longer needs, and deletes the file once no snapshot
 *     lists it
 */
public record EventStoreContext(Disk disk, Consumer<String> fileReleaser, NanoClock clock, EventStoreOptions options) {
    public EventStoreContext {
        if (options.pageLength() % disk.getSectorLength() != 0) {
            throw new IllegalArgumentException("pageLength=%d is not a multiple of the sector length %d"
                    .formatted(options.pageLength(), disk.getSectorLength()));
        }
    }
}
