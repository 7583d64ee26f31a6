package com.rakestone.eventstore;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.snapshot.DerivedFile;

/** An open file of the store. Any thread may read it. */
record PageFile(String name, DiskFile handle) implements AutoCloseable {
    static PageFile create(Disk disk, String name) {
        return new PageFile(name, disk.open(name, OpenMode.WRITE_DIRECT));
    }

    /** Opens a file for reads through the operating system's page cache. See journal/retries.md. */
    static PageFile openCached(Disk disk, String name) {
        return new PageFile(name, disk.open(name, OpenMode.READ));
    }

    /** Opens a file that a snapshot lists. */
    static PageFile openExisting(Disk disk, DerivedFile file, OpenMode mode) {
        long length = disk.exists(file.name()) ? disk.getFileLength(file.name()) : 0;
        if (length < file.length()) {
            throw new EventStoreCorruptedException(
                    file.name(), length, "missing or shorter than the expected " + file.length() + " bytes");
        }
        return new PageFile(file.name(), disk.open(file.name(), mode));
    }

    @Override
    public void close() {
        handle.close();
    }
}
