package com.rakestone.cli.bench;

import com.rakestone.bench.Bench;
import com.rakestone.bench.RunOptions;
import com.rakestone.bench.fault.ChaosSchedule;
import com.rakestone.bench.fault.FaultAction;
import com.rakestone.bench.fault.FaultSchedule;
import com.rakestone.bench.fault.FixedSchedule;
import com.rakestone.bench.report.RunReport;
import com.rakestone.bench.workload.MarketOptions;
import com.rakestone.bench.workload.Workload;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone bench}. */
@Command(name = "bench", description = "Run a workload with faults on a fresh local cluster, check it and report.")
public final class BenchCommand extends RunCommand {
    static final int DEFAULT_SYMBOL_COUNT = 3000;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Where to write report.json, report.html and the nodes' logs.")
    Path outputDirectory = Path.of("");

    @Mixin
    LoadOptions load = new LoadOptions();

    @Option(names = "--strategies", paramLabel = "N", description = "The generated strategies (default: 60).")
    int strategyCount = ClusterBuilder.DEFAULT_STRATEGY_COUNT;

    @Option(names = "--symbols", paramLabel = "N", description = "The generated symbols (default: 3000).")
    int symbolCount = DEFAULT_SYMBOL_COUNT;

    @Option(names = "--venues", paramLabel = "N", description = "The generated venues (default: 4).")
    int venueCount = ClusterBuilder.DEFAULT_VENUES.size();

    @Option(
            names = "--hot-account-percent",
            paramLabel = "N",
            description = "One account, which every strategy trades, has this share of the generated requests.")
    double hotAccountPercent;

    @Option(
            names = "--faults",
            paramLabel = "FILE",
            description = "The faults to inject (default: the workload's faults.csv, if any).")
    @Nullable
    Path faultsFile;

    @Option(
            names = "--chaos",
            description = "Inject random faults, each as soon as the previous one's target has rejoined.")
    boolean isChaos;

    @Option(
            names = "--chaos-actions",
            paramLabel = "ACTION",
            split = ",",
            description = "As --chaos, with these actions only.")
    List<FaultAction> chaosActions = new ArrayList<>();

    @Option(
            names = "--replay-at",
            paramLabel = "SECONDS",
            split = ",",
            description = "At these times, an observer replays the busiest strategy's events from sequence 1.")
    List<Duration> replayTimes = new ArrayList<>();

    @Mixin
    LocalClusterOptions cluster = new LocalClusterOptions();

    @Override
    RunOptions createRunOptions() {
        if (hasChaos() && faultsFile != null) {
            throw new InvalidInputException("--chaos and --faults cannot be combined");
        }
        Workload workload = load.readWorkload()
                .orElseGet(() -> Workload.generate(
                        load.createTraffic(false),
                        new MarketOptions(strategyCount, symbolCount, venueCount, hotAccountPercent)));
        return load.createRunOptions(workload, Optional.of(outputDirectory));
    }

    @Override
    RunReport runWorkload(RunOptions options, Consumer<String> progressOutput) {
        return Bench.run(cluster.createBenchOptions(options, this::createSchedule, replayTimes), progressOutput);
    }

    private boolean hasChaos() {
        return isChaos || !chaosActions.isEmpty();
    }

    private FaultSchedule createSchedule(ClusterConfiguration configuration) {
        if (hasChaos()) {
            return new ChaosSchedule(chaosActions, load.seed, configuration);
        }
        return Optional.ofNullable(faultsFile)
                .or(() -> Optional.ofNullable(load.workloadDirectory)
                        .map(directory -> directory.resolve("faults.csv"))
                        .filter(Files::exists))
                .map(file -> FixedSchedule.read(file, configuration))
                .orElse(FixedSchedule.NONE);
    }
}
