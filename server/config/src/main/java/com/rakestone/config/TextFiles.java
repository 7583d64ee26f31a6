package com.rakestone.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Reads and atomically replaces small UTF-8 files. */
public final class TextFiles {
    private TextFiles() {}

    /** Returns the text of {@code file} without a byte-order mark. */
    public static String read(Path file) {
        try {
            return Files.readString(file).replaceFirst("^\uFEFF", "");
        } catch (IOException cause) {
            throw new InvalidInputException(file, cause);
        }
    }

    public static void write(Path file, String text) {
        replace(file, text, "rw-r--r--");
    }

    /** Writes a file that only its owner can read, from the moment it exists. */
    public static void writeSecret(Path file, String text) {
        replace(file, text, "rw-------");
    }

    private static void replace(Path file, String text, String permissions) {
        try {
            Path directory =
                    DurableFiles.createDirectories(file.toAbsolutePath().resolveSibling(""));
            Path temporaryFile = Files.createTempFile(
                    directory,
                    ".",
                    ".tmp",
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
            Files.writeString(temporaryFile, text);
            DurableFiles.replaceFile(temporaryFile, file);
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot write " + file, cause);
        }
    }
}
