package com.rakestone.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Set;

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

    /** An existing file keeps its permissions. */
    public static void write(Path file, String text) {
        replace(file, text, false);
    }

    /** Writes a file that only its owner can read, from the moment it exists. */
    public static void writeSecret(Path file, String text) {
        replace(file, text, true);
    }

    private static void replace(Path file, String text, boolean isSecret) {
        boolean isNew = Files.notExists(file);
        String permissions = isSecret || !isNew ? "rw-------" : "rw-r--r--";
        try {
            Path directory =
                    DurableFiles.createDirectories(file.toAbsolutePath().resolveSibling(""));
            Path temporaryFile = Files.createTempFile(
                    directory,
                    ".",
                    ".tmp",
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
            Files.writeString(temporaryFile, text);
            if (!isNew) {
                copyAttributes(file, temporaryFile, isSecret);
            }
            DurableFiles.replaceFile(temporaryFile, file);
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot write " + file, cause);
        }
    }

    /** Only root can give a file away. For anyone else, the permissions of another group would apply to their own. */
    private static void copyAttributes(Path source, Path target, boolean isSecret) throws IOException {
        PosixFileAttributes attributes = Files.readAttributes(source, PosixFileAttributes.class);
        PosixFileAttributeView view = Files.getFileAttributeView(target, PosixFileAttributeView.class);
        Set<PosixFilePermission> permissions =
                new HashSet<>(isSecret ? view.readAttributes().permissions() : attributes.permissions());
        try {
            view.setGroup(attributes.group());
            view.setOwner(attributes.owner());
        } catch (FileSystemException notPermitted) {
            if (!view.readAttributes().group().equals(attributes.group())) {
                permissions.removeAll(PosixFilePermissions.fromString("---rwx---"));
            }
        }
        view.setPermissions(permissions);
    }
}
