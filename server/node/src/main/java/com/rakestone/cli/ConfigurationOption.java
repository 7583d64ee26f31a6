package com.rakestone.cli;

import com.rakestone.config.ClusterConfiguration;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --config} option. */
public final class ConfigurationOption {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "The cluster configuration. RAKESTONE_CONFIG sets the default.")
    Path file = Path.of(System.getenv().getOrDefault("RAKESTONE_CONFIG", "cluster.toml"));

    private @Nullable ClusterConfiguration configuration;

    public Path getFile() {
        return file;
    }

    /** Returns the configuration, which is read at the first call. */
    public ClusterConfiguration get() {
        if (configuration == null) {
            configuration = ClusterConfiguration.read(file);
        }
        return configuration;
    }
}
