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
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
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
    private final CompletableFuture<Volume> volume;
    private final AtomicBoolean isFallbackLogged = new AtomicBoolean();

    private record Volume(FileStore fileStore, boolean isDirectIoSupported) {}

    /** Opens an existing directory without writing to it. */
    public FileSystemDisk(Path directory) {
        this(directory, CompletableFuture.completedFuture(inspectVolume(directory)));
    }

    private FileSystemDisk(Path directory, CompletableFuture<Volume> volume) {
        this.directory = directory;
        this.volume = volume;
    }

    private static Volume inspectVolume(Path directory) {
        if (!Files.isDirectory(directory)) {
            throw new StorageException("Data directory " + directory + " does not exist");
        }
        FileStore fileStore = IoCalls.call("inspect", directory, () -> Files.getFileStore(directory));
        // The JDK aligns direct I/O to the file system's block size.
        return new Volume(fileStore, SECTOR_LENGTH % IoCalls.call("inspect", directory, fileStore::getBlockSize) == 0);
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

    /**
     * As {@link #create}, but waits at most {@code timeout} for the volume. After that, the disk's operations wait for it,
     * and throw a failure to create the directory.
     */
    public static FileSystemDisk createInBackground(Path directory, Duration timeout, Executor executor) {
        CompletableFuture<Volume> volume =
                CompletableFuture.supplyAsync(() -> create(directory).awaitVolume(), executor);
        FileSystemDisk disk = new FileSystemDisk(directory, volume);
        if (volume.handle((result, failure) -> true)
                .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .join()) {
            disk.awaitVolume();
        } else {
            LOG.warn("{} has not answered within {} ms; continuing without it", directory, timeout.toMillis());
        }
        return disk;
    }

    private Volume awaitVolume() {
        try {
            return volume.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof StorageException cause ? cause : failure;
        }
    }

    private Path resolvePath(String name) {
        awaitVolume();
        return directory.resolve(name);
    }

    @Override
    public DiskFile open(String name, OpenMode mode) {
        Path path = resolvePath(name);
        return new FileSystemFile(path, IoCalls.call("open", path, () -> openChannel(path, mode)));
    }

    private FileChannel openChannel(Path path, OpenMode mode) throws IOException {
        if (!mode.isDirect() || !awaitVolume().isDirectIoSupported()) {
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
        return Files.exists(resolvePath(name));
    }

    @Override
    public List<String> list(String prefix) {
        return IoCalls.call("list", directory, () -> {
            try (Stream<Path> paths = Files.list(resolvePath(""))) {
                return paths.map(path -> String.valueOf(path.getFileName()))
                        .filter(name -> name.startsWith(prefix))
                        .sorted()
                        .toList();
            }
        });
    }

    @Override
    public void rename(String sourceName, String targetName) {
        Path source = resolvePath(sourceName);
        IoCalls.run(
                "rename", source, () -> Files.move(source, resolvePath(targetName), StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public void createLink(String existingName, String linkName) {
        Path existing = resolvePath(existingName);
        IoCalls.run("create a hard link to", existing, () -> Files.createLink(resolvePath(linkName), existing));
    }

    @Override
    public int getLinkCount(String name) {
        Path path = resolvePath(name);
        return IoCalls.call("inspect", path, () -> (Integer) Files.getAttribute(path, "unix:nlink"));
    }

    @Override
    public boolean hasChangedSince(String name, String referenceName) {
        return readFileTime(name, "unix:ctime").compareTo(readFileTime(referenceName, "lastModifiedTime")) >= 0;
    }

    private FileTime readFileTime(String name, String attribute) {
        Path path = resolvePath(name);
        return IoCalls.call("inspect", path, () -> (FileTime) Files.getAttribute(path, attribute));
    }

    @Override
    public void delete(String name) {
        Path path = resolvePath(name);
        IoCalls.run("delete", path, () -> Files.deleteIfExists(path));
    }

    @Override
    public void syncDirectory() {
        IoCalls.run("sync", directory, () -> {
            try (FileChannel channel = FileChannel.open(resolvePath(""))) {
                channel.force(true);
            }
        });
    }

    @Override
    public long getFreeBytes() {
        return IoCalls.call("read the free space of", directory, awaitVolume().fileStore()::getUsableSpace);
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
        return IoCalls.call(
                "lock", directory, () -> DirectoryLock.acquire(resolvePath("").toRealPath()));
    }

    @Override
    public String toString() {
        return directory.toString();
    }
}
