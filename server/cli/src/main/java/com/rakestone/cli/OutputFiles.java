package com.rakestone.cli;

import com.rakestone.bench.support.Cleanup;
import com.rakestone.config.DurableFiles;
import com.rakestone.config.InvalidInputException;
import com.rakestone.supervisor.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Writes the files of export commands. */
public final class OutputFiles {
    private OutputFiles() {}

    /** Refuses a directory that holds a file. It may be missing, or hold a directory such as lost+found. */
    public static void requireEmptyDirectory(Path directory) {
        if (!Files.exists(directory)) {
            return;
        }
        try (Stream<Path> entries = Files.list(directory)) {
            entries.filter(Files::isRegularFile).findFirst().ifPresent(file -> {
                throw new InvalidInputException(
                        directory + " is not empty: it holds " + file.getFileName() + "; nothing was changed");
            });
        } catch (IOException cause) {
            throw new InvalidInputException(directory, cause);
        }
    }

    /** Passes a temporary path to {@code writer}, and renames it to {@code file} only if {@code writer} succeeds. */
    public static void replaceFile(Path file, Consumer<Path> writer) {
        if (Files.exists(file) && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
            throw new InvalidInputException("--output " + file + " exists and is not a regular file");
        }
        try (Cleanup cleanup = new Cleanup()) {
            Path partialFile = cleanup.acquire(
                    () -> Path.of(file + "." + ProcessHandle.current().pid() + ".tmp"), FileTrees::delete);
            writer.accept(partialFile);
            DurableFiles.replaceFile(partialFile, file);
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot write " + file, cause);
        }
    }
}
