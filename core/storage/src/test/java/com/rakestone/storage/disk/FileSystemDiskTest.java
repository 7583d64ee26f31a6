package com.rakestone.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSystemDiskTest {
    @TempDir
    Path directory;

    @Test
    void failedDirectOpenAffectsOnlyItsFile() throws IOException {
        Files.write(directory.resolve("regular"), new byte[8]);
        // This device refuses O_DIRECT.
        Files.createSymbolicLink(directory.resolve("device"), Path.of("/dev/null"));
        Disk disk = new FileSystemDisk(directory);
        assumeTrue(opensDirectly(disk, "regular"), "the file system has no direct I/O");

        assertThat(opensDirectly(disk, "device")).isFalse();
        assertThat(opensDirectly(disk, "regular")).isTrue();
    }

    @Test
    void copyThatPreservesTheModificationTimeIsAChange() throws IOException {
        Path file = Files.write(directory.resolve("file"), new byte[8]);
        Path reference = Files.write(directory.resolve("reference"), new byte[8]);
        Instant now = Instant.now();
        Disk disk = new FileSystemDisk(directory);
        Files.setLastModifiedTime(file, FileTime.from(now.minusSeconds(7200)));

        Files.setLastModifiedTime(reference, FileTime.from(now.minusSeconds(3600)));
        assertThat(disk.hasChangedSince("file", "reference")).isTrue();

        Files.setLastModifiedTime(reference, FileTime.from(now.plusSeconds(3600)));
        assertThat(disk.hasChangedSince("file", "reference")).isFalse();
    }

    /** Only a direct channel refuses an unaligned read. */
    private static boolean opensDirectly(Disk disk, String name) {
        try (DiskFile file = disk.open(name, OpenMode.READ_DIRECT)) {
            return catchThrowable(() -> file.read(1, ByteBuffer.allocate(1))) != null;
        }
    }
}
