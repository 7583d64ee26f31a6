package com.rakestone.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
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

    /** Only a direct channel refuses an unaligned read. */
    private static boolean opensDirectly(Disk disk, String name) {
        try (DiskFile file = disk.open(name, OpenMode.READ_DIRECT)) {
            return catchThrowable(() -> file.read(1, ByteBuffer.allocate(1))) != null;
        }
    }
}
