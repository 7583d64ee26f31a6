package com.rakestone.cli.bench;

import com.rakestone.bench.Bench;
import com.rakestone.bench.RunOptions;
import com.rakestone.bench.fault.Fault;
import com.rakestone.bench.fault.FaultAction;
import com.rakestone.bench.fault.FaultSchedule;
import com.rakestone.bench.fault.FaultTarget;
import com.rakestone.bench.fault.SequentialSchedule;
import com.rakestone.bench.load.ProcessOptions;
import com.rakestone.bench.report.RunReport;
import com.rakestone.bench.workload.TrafficOptions;
import com.rakestone.bench.workload.Workload;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.FixAcceptorName;
import com.rakestone.config.GatewaySettings;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.VenueProtocolName;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone demo}. */
@Command(
        name = "demo",
        description = "Trade on a local cluster, kill one primary, freeze the next, and check the promises.")
public final class DemoCommand extends RunCommand {
    private static final String INTRODUCTION = """
            Rakestone checks each order of a trading strategy against risk limits, and sends it to a venue (an exchange).
            Three gateways replicate every order. One, the primary, trades; if it fails, another takes over.

            For %d s, simulated strategies now trade at simulated venues on this host. Some orders exceed a limit on purpose.
            At %d s the primary is killed (KILL), and at %d s its successor is frozen (PAUSE); each comes back afterwards.
            No order may be lost or sent twice. Open the live page, whose address follows, to watch.
            """;

    private static final int MAX_RATE = 50_000;

    /** The rate is this times the square of the core count, because the nodes' fixed costs use up a small machine. */
    private static final int RATE_PER_SQUARED_CORE = 125;

    /** Even an idle strategy exchanges 120 heartbeats a second with the replicas. */
    private static final int STRATEGIES_PER_CORE = 6;

    private static final int MIN_CORE_COUNT = 2;

    /** With fewer idle cores, the optimizing compilers of nine JVMs would starve a takeover. See journal/warm-up.md. */
    private static final int MIN_CORES_FOR_OPTIMIZING_COMPILER = 8;

    private static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");
    private static final long MIN_MEMORY_DIRECTORY_BYTES = 3L << 30;

    private static final int DURATION_SECONDS = 20;
    private static final long KILL_TIME_US = 4_000_000;
    private static final long KILL_DURATION_US = 1_000_000;

    /** On a slow machine the pause comes later, when the killed gateway has caught up. */
    private static final long PAUSE_TIME_US = 14_000_000;

    private static final long PAUSE_DURATION_US = 2_000_000;

    private final int idleCoreCount = countIdleCores();
    private final boolean isMachineBusy = idleCoreCount < MIN_CORES_FOR_OPTIMIZING_COMPILER;
    private final List<String> jvmOptions = isMachineBusy ? List.of("-XX:TieredStopAtLevel=1") : List.of();

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Requests per second (default: by idle cores, at most 50000).")
    double rate = Math.min(MAX_RATE, RATE_PER_SQUARED_CORE * idleCoreCount * idleCoreCount);

    @Option(names = "--output", paramLabel = "DIRECTORY", description = "Keep the report and the nodes' logs here.")
    @Nullable
    Path outputDirectory;

    @Mixin
    LocalClusterOptions cluster = new LocalClusterOptions().setDefaultProtocol(VenueProtocolName.FIX);

    @Override
    RunOptions createRunOptions() {
        Workload workload = Workload.generate(
                TrafficOptions.createSteady(rate, DURATION_SECONDS, 1),
                Math.min(ClusterBuilder.DEFAULT_STRATEGY_COUNT, STRATEGIES_PER_CORE * idleCoreCount),
                BenchCommand.DEFAULT_SYMBOL_COUNT);
        ProcessOptions processes = new ProcessOptions(0, 0, GatewaySettings.Toggle.AUTO, jvmOptions);
        return new RunOptions(workload, processes, Optional.ofNullable(outputDirectory), false);
    }

    @Override
    RunReport runWorkload(RunOptions options, Consumer<String> progressOutput) {
        progressOutput.accept(INTRODUCTION.formatted(
                DURATION_SECONDS,
                TimeUnit.MICROSECONDS.toSeconds(KILL_TIME_US),
                TimeUnit.MICROSECONDS.toSeconds(PAUSE_TIME_US)));
        // Four cold QuickFIX/J acceptors delay the first orders by over a second on two cores.
        cluster.setDefaultFixAcceptor(FixAcceptorName.LEAN);
        cluster.gatewayJvmOptions.addAll(0, jvmOptions);
        cluster.venueJvmOptions.addAll(0, jvmOptions);
        // The three replicas would share one disk, where another program's writes stall all of them at once.
        if (isMachineBusy && cluster.dataDirectory == null && hasMemoryDirectory()) {
            cluster.dataDirectory = MEMORY_DIRECTORY;
            progressOutput.accept("Few cores are idle, so the journals are kept in " + MEMORY_DIRECTORY
                    + "; --data-dir selects a disk");
        }
        return Bench.run(cluster.createBenchOptions(options, DemoCommand::createSchedule, List.of()), progressOutput);
    }

    @Override
    String formatSummary(RunReport report) {
        return report.formatPlainSummary();
    }

    private static FaultSchedule createSchedule(ClusterConfiguration configuration) {
        SessionConfiguration session = configuration.sessions().get(0);
        FaultTarget primary = new FaultTarget(FaultTarget.TargetRole.PRIMARY, session.venue(), session.group());
        return new SequentialSchedule(List.of(
                new Fault(KILL_TIME_US, FaultAction.KILL, primary, KILL_DURATION_US),
                new Fault(PAUSE_TIME_US, FaultAction.PAUSE, primary, PAUSE_DURATION_US)));
    }

    private static boolean hasMemoryDirectory() {
        return Files.isWritable(MEMORY_DIRECTORY)
                && MEMORY_DIRECTORY.toFile().getUsableSpace() >= MIN_MEMORY_DIRECTORY_BYTES;
    }

    private static int countIdleCores() {
        double busyCoreCount =
                Math.max(0, ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
        return (int) Math.max(MIN_CORE_COUNT, Runtime.getRuntime().availableProcessors() - busyCoreCount);
    }
}
