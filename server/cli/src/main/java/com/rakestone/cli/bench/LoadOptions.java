package com.rakestone.cli.bench;

import com.rakestone.bench.RunOptions;
import com.rakestone.bench.load.ProcessOptions;
import com.rakestone.bench.support.Io;
import com.rakestone.bench.workload.TrafficOptions;
import com.rakestone.bench.workload.Workload;
import com.rakestone.config.GatewaySettings;
import com.rakestone.config.InvalidInputException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that {@code bench} and {@code load} share: the workload and the processes that send it. */
final class LoadOptions {
    private static final List<String> GENERATOR_OPTIONS = List.of(
            "--rate",
            "--duration",
            "--strategies",
            "--symbols",
            "--venues",
            "--hot-account-percent",
            "--microbursts",
            "--random-ids",
            "--working-orders",
            "--flood-rate",
            "--old-retry-rate",
            "--replace-percent");

    @Spec(Spec.Target.MIXEE)
    @Nullable
    CommandSpec command;

    @Option(
            names = "--workload",
            paramLabel = "DIRECTORY",
            description = "Replay trace.csv, with symbols.csv and limits.csv, instead of generating requests.")
    @Nullable
    Path workloadDirectory;

    @Option(names = "--rate", paramLabel = "N", description = "Mean requests per second (default: 10000).")
    double rate = 10_000;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "How long to generate requests (default: 10).")
    double durationSeconds = 10;

    @Option(names = "--seed", paramLabel = "N", description = "The seed of everything random (default: 1).")
    long seed = 1;

    @Option(names = "--microbursts", description = "Add bursts of 1 ms at eight times the mean rate.")
    boolean hasMicrobursts;

    @Option(names = "--random-ids", description = "Use random 63-bit client order IDs instead of increasing ones.")
    boolean hasRandomIds;

    @Option(
            names = "--working-orders",
            paramLabel = "N",
            description = "Build up this many working orders (default: rate / 10, at most 50000).")
    int workingOrderCount;

    @Option(
            names = "--flood-rate",
            paramLabel = "N",
            description = "The last strategy sends N more requests per second. The others are also reported alone.")
    double floodRate;

    @Option(
            names = "--old-retry-rate",
            paramLabel = "N",
            description = "N of the requests per second are retries of earlier requests of any age.")
    double oldRetryRate;

    @Option(
            names = "--replace-percent",
            paramLabel = "N",
            description = "The share of replaces among the requests (default: ${DEFAULT-VALUE}).")
    double replacePercent = TrafficOptions.DEFAULT_REPLACE_PERCENT;

    @Option(names = "--history", description = "Also write the history as CSV into the output directory.")
    boolean writesHistory;

    @Option(
            names = "--strategy-processes",
            paramLabel = "N",
            description = "The processes that run the strategies (default: one per 16 cores).")
    int processCount;

    @Option(
            names = "--strategy-threads",
            paramLabel = "N",
            description = "The threads of each strategy process (default: one per 5 cores, over all processes).")
    int threadsPerProcess;

    @Option(
            names = "--strategy-spin",
            paramLabel = "MODE",
            description = "Whether strategy threads busy-wait: auto (default), on or off.")
    GatewaySettings.Toggle spin = GatewaySettings.Toggle.AUTO;

    @Option(
            names = "--strategy-jvm-option",
            paramLabel = "OPTION",
            description = "A JVM option of the strategy processes.")
    List<String> jvmOptions = new ArrayList<>();

    @Option(
            names = "--lean-initiator",
            description = "FIX strategies use an initiator without threads or recovery instead of QuickFIX/J.")
    boolean hasLeanInitiator;

    TrafficOptions createTraffic(boolean cancelsAtEnd) {
        return new TrafficOptions(
                rate,
                durationSeconds,
                seed,
                hasMicrobursts,
                hasRandomIds,
                workingOrderCount,
                floodRate,
                oldRetryRate,
                replacePercent,
                cancelsAtEnd);
    }

    /** Returns the workload of {@code --workload}, if that option is given. */
    Optional<Workload> readWorkload() {
        if (workloadDirectory == null) {
            return Optional.empty();
        }
        for (String option : GENERATOR_OPTIONS) {
            if (Objects.requireNonNull(command).commandLine().getParseResult().hasMatchedOption(option)) {
                throw new InvalidInputException(option + " applies to a generated workload, not to --workload");
            }
        }
        return Optional.of(Workload.read(workloadDirectory));
    }

    RunOptions createRunOptions(Workload workload, Optional<Path> outputDirectory) {
        if (writesHistory) {
            Path directory = outputDirectory.orElseThrow(() -> new InvalidInputException("--history needs --output"));
            if (workloadDirectory != null
                    && Files.exists(directory)
                    && Io.call(() -> Files.isSameFile(directory, workloadDirectory))) {
                throw new InvalidInputException(
                        "--history would overwrite the workload in " + directory + "; use another --output");
            }
        }
        List<String> allJvmOptions = new ArrayList<>(jvmOptions);
        if (hasLeanInitiator) {
            allJvmOptions.add("-D" + ProcessOptions.LEAN_INITIATOR_PROPERTY + "=true");
        }
        return new RunOptions(
                workload,
                new ProcessOptions(processCount, threadsPerProcess, spin, allJvmOptions),
                outputDirectory,
                writesHistory);
    }
}
