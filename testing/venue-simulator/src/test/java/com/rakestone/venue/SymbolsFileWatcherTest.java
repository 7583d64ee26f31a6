package com.rakestone.venue;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.SymbolsFile;
import com.rakestone.protocol.reference.SymbolDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SymbolsFileWatcherTest {
    private final CachedNanoClock clock = new CachedNanoClock();

    @Test
    void loadsEachValidVersionOnceAndIgnoresInvalidOnes(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("symbols.csv");
        List<SymbolDefinition> firstVersion = List.of(VenueFixture.SYMBOL);
        List<SymbolDefinition> secondVersion =
                List.of(VenueFixture.SYMBOL, new SymbolDefinition("XYZ", 500, 1, 10, 250));
        List<List<SymbolDefinition>> loadedVersions = new ArrayList<>();
        SymbolsFile.write(file, firstVersion);
        SymbolsFileWatcher watcher = new SymbolsFileWatcher(file, clock, loadedVersions::add);

        Files.writeString(file, "symbol,reference_price,tick_size,lot_size\nABC,invalid,1,1\n");
        runChecks(watcher);
        Files.delete(file);
        runChecks(watcher);
        SymbolsFile.write(file, secondVersion);
        runChecks(watcher);

        assertThat(loadedVersions).containsExactly(firstVersion, secondVersion);
    }

    private void runChecks(SymbolsFileWatcher watcher) {
        for (int check = 0; check < 4; check++) {
            clock.advance(TimeUnit.SECONDS.toNanos(1));
            watcher.doWork();
        }
    }
}
