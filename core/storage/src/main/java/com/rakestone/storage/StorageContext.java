package com.rakestone.storage;

import com.rakestone.storage.disk.Disk;
import org.agrona.concurrent.NanoClock;

/** The environment of a replica's storage. {@code archiveDisk} may be {@code disk}; replicas never share either. */
public record StorageContext(Disk disk, Disk archiveDisk, NanoClock clock, Wakeups wakeups) {
    public static StorageContext of(Disk disk, NanoClock clock) {
        return new StorageContext(disk, disk, clock, Wakeups.NONE);
    }
}
