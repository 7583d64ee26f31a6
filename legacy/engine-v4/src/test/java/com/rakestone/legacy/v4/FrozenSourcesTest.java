package com.rakestone.legacy.v4;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrozenSourcesTest {
    private static final String SOURCES_SHA_256 = "659eff94b04ffcfcd09369f2e0466a2ae121870f1f92d78abb6d66154bbbf7a9";

    /** Any edit can change what a stored journal means, in a case that no golden journal has. */
    @Test
    void sourcesAreUnchanged() throws IOException, NoSuchAlgorithmException {
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        try (Stream<Path> paths = Files.walk(Path.of("src/main"))) {
            for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
                digest.update(path.toString().getBytes(UTF_8));
                digest.update(Files.readAllBytes(path));
            }
        }

        assertThat(HexFormat.of().formatHex(digest.digest()))
                .as("the checksum of src/main; revert the edit, and change the live engine or its conversion instead")
                .isEqualTo(SOURCES_SHA_256);
    }
}
