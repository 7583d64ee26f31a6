package com.rakestone.cli.bench;

import com.rakestone.bench.RemoteLoad;
import com.rakestone.bench.RunOptions;
import com.rakestone.bench.report.RunReport;
import com.rakestone.bench.workload.Market;
import com.rakestone.bench.workload.Workload;
import com.rakestone.cli.ConfigurationOption;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.ReferenceFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone load}. */
@Command(name = "load", description = "Send an open-loop workload to a running cluster.")
public final class LoadCommand extends RunCommand {
    @Mixin
    ConfigurationOption configuration = new ConfigurationOption();

    @Option(names = "--output", paramLabel = "DIRECTORY", description = "Where to write report.json and report.html.")
    @Nullable
    Path outputDirectory;

    @Mixin
    LoadOptions load = new LoadOptions();

    @Option(
            names = "--first-strategy",
            paramLabel = "ID",
            description = "Send only the requests of strategies from this ID.")
    int firstStrategyId = 1;

    @Option(
            names = "--last-strategy",
            paramLabel = "ID",
            description = "Send only the requests of strategies up to this ID.")
    int lastStrategyId = ClusterConfiguration.MAX_ID;

    @Option(
            names = "--id-offset",
            paramLabel = "N",
            description = "Added to every client order ID (default: Unix time in ns, so that runs do not repeat IDs).")
    long idOffset = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());

    @Option(
            names = "--linger",
            paramLabel = "SECONDS",
            description = "Keep recording events after the last answer (default: 0).")
    Duration linger = Duration.ZERO;

    @Option(
            names = "--start-at",
            paramLabel = "INSTANT",
            description =
                    "Start sending at this time, such as 2027-01-08T14:30:00Z, so that several hosts start together.")
    @Nullable
    Instant startTime;

    @Override
    RunOptions createRunOptions() {
        if (idOffset < 0) {
            throw new InvalidInputException("--id-offset " + idOffset + " must not be negative");
        }
        Workload workload = load.readWorkload()
                .orElseGet(this::generateWorkload)
                .filterStrategies(id -> id >= firstStrategyId && id <= lastStrategyId)
                .shiftIds(idOffset);
        return load.createRunOptions(workload, Optional.ofNullable(outputDirectory));
    }

    @Override
    RunReport runWorkload(RunOptions options, Consumer<String> progressOutput) {
        return RemoteLoad.run(configuration.getFile(), options, Optional.ofNullable(startTime), linger, progressOutput);
    }

    private Workload generateWorkload() {
        return Workload.generate(
                load.createTraffic(true),
                Market.fromConfiguration(configuration.get()),
                ReferenceFiles.read(configuration.get()).limits());
    }
}
