package com.rakestone.storage.disk;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory of the local file system. Thread-safe. */
public final class FileSystemDisk implements Disk {
    private static final Logger LOG = LoggerFactory.getLogger(FileSystemDisk.class);

    /** Constant, so that a data directory can be copied to another file system. */
    private static final int SECTOR_LENGTH = 4096;

    /** At an equal byte rate, 64 KiB chunks delay journal writes more. See journal/file-deletion.md. */
    private static final int CHUNK_LENGTH = 256 * 1024;

    private final Path directory;
    private final FileStore fileStore;
    private final boolean directIoSupported;
    private final AtomicBoolean isFallbackLogged = new AtomicBoolean();

    /** Opens an existing directory without writing to it. */
    public FileSystemDisk(Path directory) {
        if (!Files.isDirectory(directory)) {
            throw new StorageException("Data directory " + directory + " does not exist");
        }
        this.directory = directory;
        fileStore = IoCalls.call("inspect", directory, () -> Files.getFileStore(directory));
        // The JDK aligns direct I/O to the file system's block size.
        directIoSupported = SECTOR_LENGTH % IoCalls.call("inspect", directory, fileStore::getBlockSize) == 0;
    }

    /** Opens {@code directory}, durably creating it and its parents if they are missing. */
    public static FileSystemDisk create(Path directory) {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            FileSystemDisk parentDisk = create(parent);
            IoCalls.run("create", directory, () -> Files.createDirectories(directory));
            parentDisk.syncDirectory();
        }
        return new FileSystemDisk(directory);
    }

    @Override
    public DiskFile open(String name, OpenMode mode) {
        Path path = directory.resolve(name);
        return new FileSystemFile(path, IoCalls.call("open", path, () -> openChannel(path, mode)));
    }

    private FileChannel openChannel(Path path, OpenMode mode) throws IOException {
        if (!mode.isDirect() || !directIoSupported) {
            return FileChannel.open(path, getOpenOptions(mode, false));
        }
        try {
            return FileChannel.open(path, getOpenOptions(mode, true));
        } catch (IOException | UnsupportedOperationException e) {
            // The JDK hides errno, so the cause may be temporary, and the next open tries O_DIRECT again.
            FileChannel channel = FileChannel.open(path, getOpenOptions(mode, false));
            if (!isFallbackLogged.getAndSet(true)) {
                LOG.warn("O_DIRECT is unavailable for {}; using the page cache: {}", path, e.toString());
            }
            return channel;
        }
    }

    private static Set<OpenOption> getOpenOptions(OpenMode mode, boolean direct) {
        Set<OpenOption> options = new HashSet<>(Set.of(StandardOpenOption.READ));
        if (mode.isWritable()) {
            options.addAll(Set.of(StandardOpenOption.WRITE, StandardOpenOption.CREATE));
        }
        if (mode == OpenMode.WRITE_DIRECT_SYNC) {
            options.add(StandardOpenOption.DSYNC);
        }
        if (direct) {
            options.add(ExtendedOpenOption.DIRECT);
        }
        return options;
    }

    @Override
    public boolean exists(String name) {
        return Files.exists(directory.resolve(name));
    }

    @Override
    public List<String> list(String prefix) {
        return IoCalls.call("list", directory, () -> {
            try (Stream<Path> paths = Files.list(directory)) {
                return paths.map(path -> String.valueOf(path.getFileName()))
                        .filter(name -> name.startsWith(prefix))
                        .sorted()
                        .toList();
            }
        });
    }

    @Override
    public void rename(String sourceName, String targetName) {
        Path source = directory.resolve(sourceName);
        IoCalls.run(
                "rename",
                source,
                () -> Files.move(source, directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public void createLink(String existingName, String linkName) {
        Path existing = directory.resolve(existingName);
        IoCalls.run("create a hard link to", existing, () -> Files.createLink(directory.resolve(linkName), existing));
    }

    @Override
    public int getLinkCount(String name) {
        Path path = directory.resolve(name);
        return IoCalls.call("inspect", path, () -> (Integer) Files.getAttribute(path, "unix:nlink"));
    }

    @Override
    public void delete(String name) {
        Path path = directory.resolve(name);
        IoCalls.run("delete", path, () -> Files.deleteIfExists(path));
    }

    @Override
    public void syncDirectory() {
        IoCalls.run("sync", directory, () -> {
            try (FileChannel channel = FileChannel.open(directory)) {
                channel.force(true);
            }
        });
    }

    @Override
    public long getFreeBytes() {
        return IoCalls.call("read the free space of", directory, fileStore::getUsableSpace);
    }

    @Override
    public int getSectorLength() {
        return SECTOR_LENGTH;
    }

    @Override
    public int getChunkLength() {
        return CHUNK_LENGTH;
    }

    @Override
    public ByteBuffer allocateBuffer(int capacity) {
        return BufferUtil.allocateDirectAligned(BitUtil.align(capacity, SECTOR_LENGTH), SECTOR_LENGTH);
    }

    @Override
    public Lock lock() {
        return IoCalls.call("lock", directory, () -> DirectoryLock.acquire(directory.toRealPath()));
    }

    @Override
    public String toString() {
        return directory.toString();
    }
}
