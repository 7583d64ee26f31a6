package com.rakestone.storage.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Set;

/** An advisory file lock, which the kernel releases when the process ends. */
final class DirectoryLock implements Disk.Lock {
    /** Closing any descriptor of a file releases the process's POSIX locks on it, so it is never opened twice. */
    private static final Set<Path> LOCKED_DIRECTORIES = new HashSet<>();

    private final Path directory;
    private final FileChannel channel;

    private DirectoryLock(Path directory, FileChannel channel) {
        this.directory = directory;
        this.channel = channel;
    }

    static DirectoryLock acquire(Path directory) throws IOException {
        synchronized (LOCKED_DIRECTORIES) {
            if (LOCKED_DIRECTORIES.contains(directory)) {
                throw new StorageException("Data directory " + directory + " is in use by this process");
            }
            FileChannel channel =
                    FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (channel.tryLock() == null) {
                channel.close();
                throw new StorageException("Data directory " + directory + " is in use by another process");
            }
            LOCKED_DIRECTORIES.add(directory);
            return new DirectoryLock(directory, channel);
        }
    }

    @Override
    public void close() {
        synchronized (LOCKED_DIRECTORIES) {
            if (channel.isOpen()) {
                LOCKED_DIRECTORIES.remove(directory);
                IoCalls.run("unlock", directory, channel::close);
            }
        }
    }
}
