package com.rakestone.supervisor;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.ReferenceFiles;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.spi.ToolProvider;

/** Creates the files of a new local cluster. */
public final class ClusterDirectory {
    /** JSON parsers that use doubles keep integers below this bound exact. */
    private static final long CLUSTER_ID_BOUND = 1L << 53;

    private ClusterDirectory() {}

    public static Path getConfigurationFile(Path directory) {
        return directory.toAbsolutePath().normalize().resolve("cluster.toml");
    }

    /** Writes a configuration with free loopback ports, and the reference data, and formats every replica. */
    static void create(Path directory, ClusterBuilder builder, ReferenceData referenceData) {
        long clusterId = new SecureRandom().nextLong(1, CLUSTER_ID_BOUND);
        ClusterConfiguration configuration =
                builder.build(clusterId, directory.toAbsolutePath().normalize(), LoopbackPorts::allocateAddress);
        Path configurationFile = getConfigurationFile(directory);
        for (Path file : List.of(
                configurationFile,
                configuration.symbolsFile(),
                configuration.limitsFile(),
                configuration.keyDirectory())) {
            if (Files.exists(file)) {
                throw new InvalidInputException(file + " already exists; a new cluster would overwrite it");
            }
        }
        // The configuration file appears last, so that an interrupted creation is never resumed as a cluster.
        Path draftFile = configurationFile.resolveSibling("cluster.toml.new");
        configuration.write(draftFile);
        new ReferenceFiles(referenceData.symbols(), referenceData.limits())
                .write(configuration.symbolsFile(), configuration.limitsFile());
        try {
            runFormat(draftFile);
        } catch (AdminException refusal) {
            List.of(draftFile, configuration.symbolsFile(), configuration.limitsFile())
                    .forEach(FileTrees::delete);
            throw refusal;
        }
        configuration.write(configurationFile);
        FileTrees.delete(draftFile);
    }

    private static void runFormat(Path configurationFile) {
        StringWriter errors = new StringWriter();
        int exitCode = ToolProvider.findFirst("rakestone")
                .orElseThrow(() -> new IllegalStateException("the cli module is not on the class path"))
                .run(
                        new PrintWriter(Writer.nullWriter()),
                        new PrintWriter(errors),
                        "format",
                        "--config=" + configurationFile);
        if (exitCode != 0) {
            throw new AdminException(
                    Outcome.REFUSED, "format failed: " + errors.toString().strip());
        }
    }
}
