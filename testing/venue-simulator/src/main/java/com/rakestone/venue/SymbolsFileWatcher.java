package com.rakestone.venue;

import com.rakestone.config.InvalidInputException;
import com.rakestone.config.SymbolsFile;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.transport.IntervalTimer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the symbols file at the start and after each change. An invalid new version is logged and changes nothing. */
public final class SymbolsFileWatcher implements Agent {
    private static final Logger LOG = LoggerFactory.getLogger(SymbolsFileWatcher.class);
    private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Both are 0 for a missing file. */
    private record FileVersion(long modificationTimeMs, long length) {}

    private final Path file;
    private final NanoClock clock;
    private final Consumer<List<SymbolDefinition>> consumer;
    private final IntervalTimer checkTimer;
    private FileVersion loadedVersion;
    private FileVersion observedVersion;

    public SymbolsFileWatcher(Path file, NanoClock clock, Consumer<List<SymbolDefinition>> consumer) {
        this.file = file;
        this.clock = clock;
        this.consumer = consumer;
        loadedVersion = readVersion(file);
        observedVersion = loadedVersion;
        checkTimer = new IntervalTimer(CHECK_INTERVAL_NS, clock.nanoTime());
        consumer.accept(SymbolsFile.read(file));
    }

    @Override
    public int doWork() {
        if (checkTimer.pollTick(clock.nanoTime())) {
            FileVersion version = readVersion(file);
            // A version is read once two checks have seen it, so that a file is not read while it is being written.
            if (version.equals(observedVersion) && !version.equals(loadedVersion)) {
                loadedVersion = version;
                reloadSymbols();
            }
            observedVersion = version;
        }
        return 0;
    }

    @Override
    public String roleName() {
        return "symbols-file-watcher";
    }

    private void reloadSymbols() {
        try {
            List<SymbolDefinition> symbols = SymbolsFile.read(file);
            consumer.accept(symbols);
            LOG.info("Loaded {} symbols from {}", symbols.size(), file);
        } catch (InvalidInputException error) {
            LOG.error("Keeping the previous symbols: {}", error.getMessage());
        }
    }

    private static FileVersion readVersion(Path file) {
        return new FileVersion(file.toFile().lastModified(), file.toFile().length());
    }
}
