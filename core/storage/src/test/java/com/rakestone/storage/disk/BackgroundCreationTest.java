package com.rakestone.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackgroundCreationTest {
    @TempDir
    Path parent;

    @Test
    void stalledVolumeIsUsableOnceItAnswers() {
        List<Runnable> stalledTasks = new ArrayList<>();
        Disk disk = FileSystemDisk.createInBackground(parent.resolve("archive"), Duration.ZERO, stalledTasks::add);
        assertThat(disk.allocateBuffer(1).capacity()).isEqualTo(disk.getSectorLength());
        assertThat(parent).isEmptyDirectory();

        stalledTasks.forEach(Runnable::run);

        assertThat(disk.list("")).isEmpty();
    }

    @Test
    void failureWithinTheTimeoutIsThrownAtOnce() throws IOException {
        Path file = Files.createFile(parent.resolve("archive"));

        assertThatThrownBy(() -> FileSystemDisk.createInBackground(file, Duration.ofSeconds(1), Runnable::run))
                .isInstanceOf(StorageException.class)
                .hasMessageContaining(file.toString());
    }
}
