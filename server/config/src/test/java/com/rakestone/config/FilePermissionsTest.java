package com.rakestone.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FilePermissionsTest {
    @ParameterizedTest
    @ValueSource(strings = {"rw-------", "rw-rw----"})
    void replacedFileKeepsItsPermissions(String mode, @TempDir Path directory) throws IOException {
        Path file = directory.resolve("cluster.toml");
        TextFiles.write(file, "old");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));

        TextFiles.write(file, "new");

        assertThat(file).hasContent("new");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo(mode);
    }
}
