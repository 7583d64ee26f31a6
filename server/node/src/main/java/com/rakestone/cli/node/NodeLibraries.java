package com.rakestone.cli.node;

import com.rakestone.config.GatewaySettings;
import com.rakestone.config.toml.Toml;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** Loads the logging and TOML libraries in the background. Each takes about 0.2 s, and a restart waits for both. */
public final class NodeLibraries {
    private static final CompletableFuture<Void> LOADING = CompletableFuture.allOf(
            CompletableFuture.runAsync(NodeLibraries::startLogging),
            CompletableFuture.runAsync(() -> Toml.createDefaults(GatewaySettings.class)));

    private NodeLibraries() {}

    /** The first call starts the loading. */
    public static CompletableFuture<Void> loadAsync() {
        return LOADING;
    }

    private static void startLogging() {
        System.setProperty("rakestone.log.appender", "ASYNC");
        LoggerFactory.getILoggerFactory();
    }
}
