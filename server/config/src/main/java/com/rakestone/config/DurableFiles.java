package com.rakestone.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** File operations whose results survive a power loss once they return. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Creates {@code directory} and its missing parents, and returns it. */
    public static Path createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            syncPath(parent);
        }
        return directory;
    }

    /** Atomically gives the complete {@code temporaryFile} the name {@code file}, which is in the same directory. */
    public static void replaceFile(Path temporaryFile, Path file) throws IOException {
        syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        syncParent(file);
    }

    /** Syncs a file that was written in place, and its name. */
    public static void syncFile(Path file) {
        try {
            syncPath(file);
            syncParent(file);
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot sync " + file, cause);
        }
    }

    private static void syncParent(Path file) throws IOException {
        syncPath(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
