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
 * @param ownerTag see {@link OwnerTags}
 */
public record EventStoreContext(
        Disk disk, Consumer<String> fileReleaser, NanoClock clock, EventStoreOptions options, short ownerTag) {
    /** Creates the context of a store whose files no group shares. */
    public EventStoreContext(Disk disk, Consumer<String> fileReleaser, NanoClock clock, EventStoreOptions options) {
        this(disk, fileReleaser, clock, options, OwnerTags.NONE);
    }

    public EventStoreContext {
        if (options.pageLength() % disk.getSectorLength() != 0) {
            throw new IllegalArgumentException("pageLength=%d is not a multiple of the sector length %d"
                    .formatted(options.pageLength(), disk.getSectorLength()));
        }
    }
}
