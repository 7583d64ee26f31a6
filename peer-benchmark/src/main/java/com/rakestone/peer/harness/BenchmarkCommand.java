package com.rakestone.peer.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options and the life cycle of a run. */
@SuppressWarnings("NullAway.Init") // picocli sets the annotated fields.
public abstract class BenchmarkCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--durability", defaultValue = "disk", description = "disk or memory.")
    private LoadSettings.Durability durability;

    @Option(names = "--rate", defaultValue = "200000", description = "Messages per second.")
    private int rate;

    @Option(names = "--warmup", defaultValue = "4", description = "Seconds of unmeasured load.")
    private int warmupSeconds;

    @Option(names = "--duration", defaultValue = "8", description = "Seconds of measured load.")
    private int durationSeconds;

    @Option(names = "--threading", defaultValue = "pinned", description = "pinned, or shared for a functional test.")
    private Threading threading;

    @Option(
            names = "--sync-cpu",
            defaultValue = "-1",
            description = "Run every thread that syncs on this CPU, which should handle the disk's interrupts.")
    private int syncCpu;

    @Option(
            names = "--data-dir",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "An existing directory on the disk to measure.")
    private Path dataDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        requireOption(rate >= 1 && rate <= 10_000_000, "--rate " + rate + " must be from 1 to 10000000");
        requireOption(warmupSeconds >= 0 && warmupSeconds <= 60, "--warmup " + warmupSeconds + " must be from 0 to 60");
        requireOption(
                durationSeconds >= 1 && durationSeconds <= 600,
                "--duration " + durationSeconds + " must be from 1 to 600");
        requireOption(Files.isDirectory(dataDirectory), "--data-dir " + dataDirectory + " is not a directory");
        int cpuCount = Threading.FIRST_PINNED_CPU + getPollingThreadCount();
        requireOption(
                threading != Threading.PINNED || Runtime.getRuntime().availableProcessors() >= cpuCount,
                "--threading pinned needs " + cpuCount + " CPUs; use --threading shared");
        LoadSettings load = new LoadSettings(durability, rate, warmupSeconds, durationSeconds, threading, syncCpu);
        try (Workspace workspace = new Workspace(load)) {
            Object result = runBenchmark(load, workspace, workspace.createDirectory(dataDirectory));
            spec.commandLine().getOut().println(Json.formatValue(result));
        }
        return 0;
    }

    protected final void requireOption(boolean isValid, String message) {
        if (!isValid) {
            throw new ParameterException(spec.commandLine(), message);
        }
    }

    protected abstract int getPollingThreadCount();

    /** Returns the result to print as JSON. {@code directory} is empty, and is deleted after the run. */
    protected abstract Object runBenchmark(LoadSettings load, Workspace workspace, Path directory)
            throws IOException, InterruptedException;
}
