package com.rakestone.cli.node;

import com.rakestone.config.GatewaySettings;
import com.rakestone.config.toml.Toml;
import com.rakestone.storage.snapshot.FileDigest;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** Prepares logging, TOML and SHA-256 in the background. Each takes up to 0.2 s, and a restart waits for all three. */
public final class NodeLibraries {
    private static final int HASHED_SECTOR_COUNT = 2048;
    private static final int SECTOR_LENGTH = 4096;
    private static final CompletableFuture<Void> LOADING = CompletableFuture.allOf(
            CompletableFuture.runAsync(NodeLibraries::startLogging),
            CompletableFuture.runAsync(NodeLibraries::warmUpSha256),
            CompletableFuture.runAsync(() -> Toml.createDefaults(GatewaySettings.class)));

    private NodeLibraries() {}

    /** The first call starts the loading. */
    public static CompletableFuture<Void> loadAsync() {
        return LOADING;
    }

    /**
     * A start hashes up to 256 MiB of event files. Only C2's code uses the CPU's SHA instructions, and by then C2's queue
     * is full of the engine's methods. See journal/restart-time.md.
     */
    private static void warmUpSha256() {
        MessageDigest sha256 = FileDigest.createHashFunction();
        byte[] sector = new byte[SECTOR_LENGTH];
        for (int count = 0; count < HASHED_SECTOR_COUNT; count++) {
            sha256.update(sector);
        }
    }

    private static void startLogging() {
        System.setProperty("rakestone.log.appender", "ASYNC");
        LoggerFactory.getILoggerFactory();
    }
}
