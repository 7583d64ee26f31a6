package com.rakestone.peer.harness;

import com.rakestone.storage.disk.DiskInterrupts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import net.openhft.affinity.Affinity;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options and the life cycle of a run. */
@SuppressWarnings("NullAway.Init") // picocli sets the annotated fields.
public abstract class BenchmarkCommand implements Callable<Integer> {
    private static final int MIN_UNRESERVED_CPU_COUNT = 4;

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

    @Option(
            names = "--threading",
            defaultValue = "pinned",
            description = "pinned, unpinned, or shared for a functional test.")
    private Threading threading;

    @Option(
            names = "--sync-cpu",
            defaultValue = "none",
            description = "Pins every thread that syncs to this CPU. auto selects the CPU of the disk's interrupts.")
    private String syncCpu;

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
        LoadSettings load = new LoadSettings(durability, rate, warmupSeconds, durationSeconds, planCpus());
        try (Workspace workspace = new Workspace(load, dataDirectory)) {
            return runBenchmark(load, workspace);
        }
    }

    private CpuPlan planCpus() {
        BitSet allowedCpus = Affinity.getAffinity();
        CpuPlan plan = CpuPlan.create(threading, listThreadGroups(), parseSyncCpu(), allowedCpus);
        requireOption(
                threading != Threading.PINNED || plan.unreservedCpus().size() >= MIN_UNRESERVED_CPU_COUNT,
                "--threading pinned leaves " + plan.unreservedCpus().size() + " of " + allowedCpus.cardinality()
                        + " CPUs unreserved, but needs " + MIN_UNRESERVED_CPU_COUNT + "; use --threading shared");
        return plan;
    }

    private OptionalInt parseSyncCpu() {
        if (syncCpu.equals("none")) {
            return OptionalInt.empty();
        }
        requireOption(
                syncCpu.matches("auto|[0-9]{1,4}"), "--sync-cpu " + syncCpu + " must be none, auto or a CPU index");
        requireOption(threading == Threading.PINNED, "--sync-cpu " + syncCpu + " needs --threading pinned");
        OptionalInt cpuIndex = syncCpu.equals("auto") ? findInterruptCpu() : OptionalInt.of(Integer.parseInt(syncCpu));
        requireOption(cpuIndex.isPresent(), "--sync-cpu auto found no single interrupt CPU for " + dataDirectory);
        return cpuIndex;
    }

    /** Returns the CPU that handles the interrupts of the measured disk, if a single one does. */
    protected final OptionalInt findInterruptCpu() {
        return new DiskInterrupts(Path.of("/")).findCompletionCpu(dataDirectory);
    }

    protected final void printResult(Object result) {
        spec.commandLine().getOut().println(Json.formatValue(result));
    }

    protected final void requireOption(boolean isValid, String message) {
        if (!isValid) {
            throw new ParameterException(spec.commandLine(), message);
        }
    }

    /** Returns the names of the polling threads, without the sync threads. The threads of one group share a CPU. */
    protected abstract List<List<String>> listThreadGroups();

    /** Prints the result and returns the exit code. */
    protected abstract int runBenchmark(LoadSettings load, Workspace workspace)
            throws IOException, InterruptedException;
}
