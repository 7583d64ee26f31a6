package com.rakestone.cli;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.Layout;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.supervisor.ClusterDirectory;
import com.rakestone.supervisor.FileTrees;
import com.rakestone.supervisor.LoopbackPorts;
import com.rakestone.warmup.WarmUp;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Loads the classes that short commands and a restarting venue need. The launcher runs it once per build to create a class data archive; see
 * journal/command-line.md.
 */
public final class StartupTraining {
    private StartupTraining() {}

    public static void main(String[] arguments) throws IOException {
        WarmUp.start(Duration.ofMillis(500), Layout.SHARED, Set.of(VenueProtocolName.SIMULATED), false, () -> false)
                .join();
        Path directory = Files.createTempDirectory("rakestone-training");
        try {
            Path file = ClusterDirectory.getConfigurationFile(directory);
            ClusterConfiguration configuration = new ClusterBuilder()
                    .strategies(ClusterBuilder.createStrategies(1))
                    .build(1, directory, LoopbackPorts::allocateAddress);
            configuration.write(file);
            new KeyDirectory(configuration).generateKeys(new SecureRandom());
            PrintWriter discarded = new PrintWriter(Writer.nullWriter());
            for (String command :
                    List.of("status", "status --json", "kill --firm", "events --strategy=1", "gateway --help")) {
                Rakestone.execute(
                        Stream.concat(
                                        Stream.of(command.split(" ", -1)),
                                        Stream.of("--timeout=0.05", "--config=" + file))
                                .toArray(String[]::new),
                        discarded,
                        discarded);
            }
        } finally {
            FileTrees.delete(directory);
        }
    }
}
