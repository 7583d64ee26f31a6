package com.rakestone.storage.disk;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/**
 * Deletes a long file by renaming it and then truncating it in paced steps. A file system that discards freed blocks
 * otherwise stalls the journal's writes for about 0.2 ms per MiB. See journal/file-deletion.md.
 *
 * <p>Any thread may delete. One thread runs the agent.
 */
public final class PacedDeletionDisk extends ForwardingDisk implements Agent {
    private static final String DELETED_PREFIX = "deleted-";

    /** Above the rate at which a replica writes files that it later deletes. */
    private static final long BYTES_PER_SECOND = 64L << 20;

    private final long lowSpaceBytes;
    private final IoRateLimiter rateLimiter;

    /** Bounded by the files in the directory. */
    private final Queue<String> deletedNames;

    private boolean isRenameSynced;

    /** Continues the deletions of an earlier process. With less than {@code lowSpaceBytes} free, none is paced. */
    public PacedDeletionDisk(Disk disk, NanoClock clock, long lowSpaceBytes) {
        super(disk);
        this.lowSpaceBytes = lowSpaceBytes;
        rateLimiter = new IoRateLimiter(clock, BYTES_PER_SECOND);
        deletedNames = new ConcurrentLinkedQueue<>(disk.list(DELETED_PREFIX));
    }

    @Override
    public void delete(String name) {
        String deletedName = DELETED_PREFIX + name;
        if (exists(name) && !exists(deletedName) && needsPacing(name)) {
            rename(name, deletedName);
            deletedNames.add(deletedName);
        } else {
            super.delete(name);
        }
    }

    @Override
    public int doWork() {
        String name = deletedNames.peek();
        if (name == null || !rateLimiter.isReady()) {
            return 0;
        }
        if (exists(name) && needsPacing(name)) {
            truncateStep(name);
        } else {
            super.delete(name);
            deletedNames.remove();
            isRenameSynced = false;
        }
        rateLimiter.recordBytes(getChunkLength());
        return 1;
    }

    @Override
    public String roleName() {
        return "file-deletion";
    }

    /** A file with another link must not be truncated, and deleting one of its names frees no block. */
    private boolean needsPacing(String name) {
        return getLinkCount(name) == 1 && getFileLength(name) > getChunkLength() && getFreeBytes() >= lowSpaceBytes;
    }

    private void truncateStep(String name) {
        if (!isRenameSynced) {
            // Otherwise a power loss could leave the truncated file under its old name.
            syncDirectory();
            isRenameSynced = true;
        }
        try (DiskFile file = open(name, OpenMode.WRITE)) {
            file.truncate((file.getLength() - 1) & -getChunkLength());
        }
    }
}
