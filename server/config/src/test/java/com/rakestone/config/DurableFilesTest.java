package com.rakestone.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
    @Test
    void secretIsSyncedWithItsDirectoryAndTheNewDirectorysName(@TempDir Path directory) throws IOException {
        Path keyDirectory = directory.resolve("keys");
        Path recordingFile = directory.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            recording.start();
            TextFiles.writeSecret(keyDirectory.resolve("server.tls.key"), "key");
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile).stream().map(event -> event.getString("path")))
                .contains(directory.toString(), keyDirectory.toString())
                .anyMatch(path -> path.endsWith(".tmp"));
    }
}
