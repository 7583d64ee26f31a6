package com.rakestone.storage.disk;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * One flat data directory. Every method may block and throws {@link StorageException} on failure.
 *
 * <p>File contents survive a power loss after {@link DiskFile#sync()}. Creations, links, renames and deletions survive it
 * after {@link #syncDirectory()}.
 */
public interface Disk {
    /** Opens a file. A writable {@code mode} creates it if it is missing. */
    DiskFile open(String name, OpenMode mode);

    boolean exists(String name);

    /** Returns the names that start with {@code prefix}, sorted. */
    List<String> list(String prefix);

    /** Renames atomically, replacing {@code targetName} if it exists. */
    void rename(String sourceName, String targetName);

    /** Creates the hard link {@code linkName}, which must not exist, to the file {@code existingName}. */
    void createLink(String existingName, String linkName);

    /** Returns how many names an existing file has. */
    int getLinkCount(String name);

    /**
     * Returns whether the file {@code name} was written, renamed or linked no earlier than the last write of {@code
     * referenceName}. A copy that preserves timestamps counts as a write too.
     */
    boolean hasChangedSince(String name, String referenceName);

    /** Deletes a file if it exists. Reads through its open handles may then find it shorter. */
    void delete(String name);

    void syncDirectory();

    long getFreeBytes();

    /** Returns the power of two that the offset and length of every direct read and write are multiples of. */
    int getSectorLength();

    /** Allocates a zeroed buffer that is usable for direct I/O, with {@code capacity} rounded up to whole sectors. */
    ByteBuffer allocateBuffer(int capacity);

    /** Takes exclusive ownership of the directory until the lock is closed or the process ends. */
    Lock lock();

    /** Returns the length of one background read or write: a power of two, and a multiple of the sector length. */
    int getChunkLength();

    default long getFileLength(String name) {
        try (DiskFile file = open(name, OpenMode.READ)) {
            return file.getLength();
        }
    }

    /** Ownership of a data directory. */
    interface Lock extends AutoCloseable {
        @Override
        void close();
    }
}
