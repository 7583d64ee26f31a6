package com.rakestone.config.toml;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.config.TextFiles;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TomlTest {
    @TempDir
    Path directory;

    @Test
    void updateKeepsCommentsAndOtherLines() {
        Path file = directory.resolve("file.toml");
        TextFiles.write(file, """
                # Desks
                [[strategies]]
                accounts = [
                  'A',
                ]
                generation = 4 # rotated
                [[strategies]]
                id = 2
                """);

        Toml.updateKey(file, "/strategies/0", "generation", 5);
        Toml.updateKey(file, "/strategies/1", "generation", 2);

        assertThat(file).hasContent("""
                # Desks
                [[strategies]]
                accounts = [
                  'A',
                ]
                generation = 5 # rotated
                [[strategies]]
                generation = 2
                id = 2
                """);
    }

    @Test
    void updateOfInlineTableChangesNothing() {
        Path file = directory.resolve("file.toml");
        TextFiles.write(file, "strategies = [{ id = 1 }]\n");

        assertThatThrownBy(() -> Toml.updateKey(file, "/strategies/0", "generation", 2))
                .hasMessageContaining("line 1: cannot edit an inline table");
        assertThat(file).hasContent("strategies = [{ id = 1 }]\n");
    }
}
