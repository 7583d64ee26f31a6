package com.rakestone.supervisor;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** Creates and deletes directory trees. */
public final class FileTrees {
    private FileTrees() {}

    public static void createDirectories(Path directory) {
        try {
            Files.createDirectories(directory);
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot create the directory " + directory, cause);
        }
    }

    static void deleteMatching(Path directory, String glob) {
        if (Files.notExists(directory)) {
            return;
        }
        try (DirectoryStream<Path> matches = Files.newDirectoryStream(directory, glob)) {
            matches.forEach(FileTrees::delete);
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot list " + directory, cause);
        }
    }

    /** Deletes {@code root}, if it exists, with its contents. It does not follow symbolic links. */
    public static void delete(Path root) {
        if (Files.notExists(root)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.deleteIfExists(path);
            }
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot delete " + root, cause);
        }
    }
}
