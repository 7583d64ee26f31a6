package com.rakestone.bench.fault;

import com.rakestone.bench.support.Io;
import com.rakestone.supervisor.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Keeps an earlier copy of data directories, for ROLL_BACK_DISK. Nothing is copied under load, since that would stall
 * the journals: the first copy is made before time 0, and a directory that a fault displaces becomes the next one.
 */
final class DiskCopies {
    private DiskCopies() {}

    /** Copies the directory of an idle gateway, and syncs the copy so that no write-back is left for the run. */
    static void createFirstCopy(Path dataDirectory) {
        copyTree(dataDirectory, getCopyPath(dataDirectory));
    }

    /** Empties the directory of a stopped gateway. */
    static void wipeDirectory(Path dataDirectory) {
        FileTrees.delete(getCopyPath(dataDirectory));
        Io.call(() -> Files.move(dataDirectory, getCopyPath(dataDirectory)));
        FileTrees.createDirectories(dataDirectory);
    }

    /** Exchanges the directory of a stopped gateway with its earlier copy. */
    static void rollBackDirectory(Path dataDirectory) {
        Path displaced = Io.call(() -> Files.move(dataDirectory, Path.of(dataDirectory + ".displaced")));
        Io.call(() -> Files.move(getCopyPath(dataDirectory), dataDirectory));
        Io.call(() -> Files.move(displaced, getCopyPath(dataDirectory)));
    }

    private static Path getCopyPath(Path dataDirectory) {
        return Path.of(dataDirectory + ".earlier");
    }

    private static void copyTree(Path source, Path target) {
        try {
            Files.copy(source, target);
            if (Files.isDirectory(target)) {
                try (Stream<Path> children = Files.list(source)) {
                    children.forEach(child -> copyTree(child, target.resolve(child.getFileName())));
                }
            }
            try (FileChannel channel = FileChannel.open(target)) {
                channel.force(true);
            }
        } catch (NoSuchFileException renamed) {
            // The running gateway renamed or deleted a temporary file after it was listed.
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot copy " + source + " to " + target, cause);
        }
    }
}
