package com.rakestone.bench;

import com.rakestone.bench.activity.ActivityPeriod;
import com.rakestone.bench.cluster.BenchCluster;
import com.rakestone.bench.cluster.CapacityPlan;
import com.rakestone.bench.cluster.ClusterOptions;
import com.rakestone.bench.cluster.GatewayHeap;
import com.rakestone.bench.cluster.GatewayNode;
import com.rakestone.bench.fault.FaultInjector;
import com.rakestone.bench.fault.FaultRecord;
import com.rakestone.bench.fault.FaultRunner;
import com.rakestone.bench.fault.FaultSchedule;
import com.rakestone.bench.fault.Outages;
import com.rakestone.bench.load.Counter;
import com.rakestone.bench.load.GeneratorStatistics;
import com.rakestone.bench.load.LoadRun;
import com.rakestone.bench.load.StrategyAffinity;
import com.rakestone.bench.report.ClusterObservations;
import com.rakestone.bench.report.ResourceMonitor;
import com.rakestone.bench.report.RunReport;
import com.rakestone.bench.stage.GatewayRecording;
import com.rakestone.bench.support.Cleanup;
import com.rakestone.bench.support.DaemonThreads;
import com.rakestone.bench.support.Io;
import com.rakestone.bench.support.Ranges;
import com.rakestone.bench.workload.Workload;
import com.rakestone.checker.history.LedgerSource;
import com.rakestone.checker.history.RunMetadata;
import com.rakestone.config.Layout;
import com.rakestone.protocol.TradingDays;
import com.rakestone.storage.disk.DiskInterrupts;
import com.rakestone.supervisor.FileTrees;
import com.rakestone.supervisor.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One benchmark: starts a fresh cluster, runs a workload with faults, drains, checks, reports and cleans up. */
public final class Bench {
    /** Twice this is shorter than the second after which a gateway reports the stopped venues' sessions as down. */
    private static final Duration EVENT_SILENCE = Duration.ofMillis(300);

    /** A lighter run may share its host with another, which would choose the same CPUs. */
    private static final long MIN_PINNED_RATE = 100_000;

    private static final String LOG_DIRECTORY_NAME = "logs";

    private final BenchOptions options;
    private final Cleanup cleanup;
    private final Consumer<String> output;
    private final RunFiles files;
    private final Optional<NodeAffinity> nodeAffinity;
    private final BenchCluster cluster;
    private final FaultSchedule schedule;
    private final FaultInjector injector;
    private final List<String> failures = new ArrayList<>();

    private Bench(BenchOptions options, Cleanup cleanup, Consumer<String> output) {
        this.options = options;
        this.cleanup = cleanup;
        this.output = output;
        files = new RunFiles(options.run(), cleanup);
        files.describeInitialDelay().ifPresent(output);
        options.replayTimes()
                .forEach(time -> Ranges.requireInRange(
                        "--replay-at",
                        time.toMillis() / 1e3,
                        0,
                        files.getTrace().countSeconds()));
        boolean isRateHigh = files.getTrace().countRequests()
                >= MIN_PINNED_RATE * files.getTrace().countSeconds();
        nodeAffinity = options.nodeAffinity().resolve(isRateHigh)
                        && options.cluster().layout() == Layout.SHARED
                ? NodeAffinity.planCpus(
                        findJournalCpu(),
                        options.cluster().usesQuickFix()
                                ? 0
                                : ClusterOptions.selectVenues(options.run().workload(), files.getTrace())
                                        .size())
                : Optional.empty();
        cluster = createCluster(options.cluster()
                .withDefaults(nodeAffinity.stream()
                        .map(NodeAffinity::formatGatewaySetting)
                        .toList())
                .withDefaults(planCapacities()));
        sizeGatewayHeap();
        cluster.getGateways().stream()
                .map(GatewayNode::getNode)
                .forEach(node -> node.addJvmOptions(files.getTraceDirectory()
                        .buildJvmOptions(node.getName(), files.getTrace().countRequests())));
        // A restarted gateway inherits the reduced affinity of this process, which must not change its tuning.
        nodeAffinity.ifPresent(affinity -> cluster.getGateways()
                .forEach(gateway -> gateway.getNode()
                        .addJvmOptions(List.of("-XX:ActiveProcessorCount="
                                + affinity.allowedCpus().cardinality()))));
        schedule = options.scheduleFactory().apply(cluster.getConfiguration());
        injector = cleanup.acquire(() -> new FaultInjector(cluster, schedule));
    }

    /** Runs the benchmark. {@code output} receives lines of progress, from several threads. */
    public static RunReport run(BenchOptions options, Consumer<String> output) {
        try (Cleanup cleanup = new Cleanup()) {
            output.accept("Preparing the workload");
            return new Bench(options, cleanup, output).runWorkload();
        }
    }

    private List<String> planCapacities() {
        List<String> assignments = CapacityPlan.listOverrides(options.run().workload(), files.getTrace());
        if (!assignments.isEmpty()) {
            output.accept("The workload's default capacities: " + String.join(" ", assignments));
        }
        return assignments;
    }

    private void sizeGatewayHeap() {
        List<String> heapOptions = GatewayHeap.buildJvmOptions(
                options.heapEstimator().applyAsLong(cluster.getConfiguration()),
                options.cluster().gatewayJvmOptions());
        if (!heapOptions.isEmpty()) {
            output.accept("The gateways' heap: " + String.join(" ", heapOptions));
        }
        cluster.getGateways().forEach(gateway -> gateway.getNode().addJvmOptions(heapOptions));
    }

    private Path createDataDirectory() {
        return Io.call(() -> Files.createDirectories(options.dataDirectory()));
    }

    private OptionalInt findJournalCpu() {
        return new DiskInterrupts(Path.of("/")).findCompletionCpu(createDataDirectory());
    }

    private BenchCluster createCluster(ClusterOptions clusterOptions) {
        Path directory = cleanup.acquire(
                () -> Io.call(() -> Files.createTempDirectory(createDataDirectory(), "rakestone-cluster-")),
                FileTrees::delete);
        Workload workload = options.run().workload();
        return cleanup.acquire(
                () -> new BenchCluster(
                        directory, clusterOptions, files.getTrace(), workload, files.getLedgerDirectory()),
                created -> {
                    try (created) {
                        options.run()
                                .outputDirectory()
                                .ifPresent(parent -> created.copyLogs(parent.resolve(LOG_DIRECTORY_NAME)));
                    }
                });
    }

    private RunReport runWorkload() {
        LoadRun load = startProcesses();
        ResourceMonitor resources = new ResourceMonitor(cluster, load.getProcesses());
        long initialEpochSum = cluster.sumEpochs();
        long startTimeNs = load.startSending();
        ActivityRecorder activities = new ActivityRecorder(cluster, files.getTrace(), startTimeNs);
        activities.watchSnapshots();
        options.replayTimes().forEach(time -> activities.scheduleReplay(time, this::printIndented));
        FaultRunner runner =
                new FaultRunner(cluster, injector, startTimeNs, files.getTrace().durationUs(), this::printIndented);
        CompletableFuture<List<FaultRecord>> runningFaults =
                DaemonThreads.submit("faults", () -> schedule.runFaults(runner));
        load.followProgress(progress -> {
            resources.addSamples();
            output.accept(progress.toString());
        });
        List<FaultRecord> faults = runningFaults.join();
        faults.forEach(fault -> fault.describeFailure().ifPresent(failures::add));

        List<ActivityPeriod> periods = activities.collectPeriods(faults);
        output.accept("Waiting for the last answers");
        RunMetadata metadata = drainCluster(load, RunMetadata.builder(startTimeNs))
                .exemptions(Outages.findExemptions(faults, cluster.getConfiguration()))
                .ouchVenues(cluster.getConfiguration().listOuchVenueNames())
                .groupByVenue(RunFiles.getGroupByVenue(cluster.getConfiguration()))
                .build();
        long epochIncrease = cluster.sumEpochs() - initialEpochSum;
        GeneratorStatistics generator = load.stop();
        cluster.stopNodes();

        nodeAffinity.ifPresent(NodeAffinity::restoreOwnAffinity);
        output.accept("Checking the history");
        return files.writeResults(
                files.createHistory(
                        LedgerSource.openAll(cluster.getConfiguration().venues(), TradingDays.ALL), metadata, 0),
                generator,
                Optional.of(new ClusterObservations(
                        cluster.getConfiguration(),
                        metadata,
                        epochIncrease,
                        faults,
                        periods,
                        resources,
                        readRecordings(startTimeNs),
                        failures)));
    }

    private List<GatewayRecording> readRecordings(long startTimeNs) {
        long endTimeNs = startTimeNs + files.getTrace().toDurationNs();
        return cluster.getGateways().parallelStream()
                .map(gateway -> files.getTraceDirectory()
                        .readRecording(gateway.getNode().getName(), gateway.getGroupId(), startTimeNs, endTimeNs))
                .toList();
    }

    private void printIndented(String line) {
        output.accept("        " + line);
    }

    private LoadRun startProcesses() {
        output.accept("Starting " + cluster.getGateways().size() + " gateways and "
                + cluster.getVenues().size() + " venues: " + cluster.getConfigurationFile());
        cleanup.runUnlessClosed(cluster::startNodes);
        cluster.awaitTrading();
        output.accept("Live page: "
                + cluster.getConfiguration()
                        .getPageUrl(cluster.getConfiguration().groups().get(0).id(), 0));
        output.accept("Starting " + files.getTrace().strategies().size() + " strategies");
        LoadRun load = cleanup.acquire(this::startLoad);
        load.awaitReady();
        // Only now, so that the strategies do not inherit the reduced affinity.
        nodeAffinity.ifPresent(affinity -> {
            affinity.applyAffinity(
                    cluster.getVenues().stream().map(LocalNode::getPid).toList());
            output.accept(
                    "The order path has CPUs " + affinity.orderPathCpus() + ", and the venues " + affinity.venueCpus());
        });
        injector.copyDisks();
        // A collection of the workload's garbage during the run would stall the proxies.
        System.gc();
        return load;
    }

    private LoadRun startLoad() {
        boolean isOversubscribed =
                options.run().processes().isOversubscribed(Runtime.getRuntime().availableProcessors());
        Executor launcher = options.strategyAffinity().resolve(isOversubscribed)
                ? new StrategyAffinity(findJournalCpu())
                : Runnable::run;
        return files.startLoad(cluster.getConfigurationFile(), launcher);
    }

    /**
     * Makes a consistent cut. Background orders keep filling resting ones, so the venues are stopped once every request
     * is answered. After that the ledgers are final, and the events and the gateways' exposure must converge on them.
     */
    private RunMetadata.Builder drainCluster(LoadRun load, RunMetadata.Builder metadata) {
        if (load.awaitAnswers()) {
            cluster.awaitVenueAnswers();
        }
        cluster.findCrashedNodes().forEach(node -> failures.add(node.describeExit()));
        metadata.endTimeNs(System.nanoTime());
        cluster.stopVenues();
        load.awaitSilence(EVENT_SILENCE, Counter.ORDER_EVENTS, Counter.FILLS);
        cluster.queryExposure()
                .ifPresentOrElse(
                        metadata::gatewayExposure, () -> failures.add("a group did not report its final exposure"));
        // The query was journaled after the last report. If the journal had stalled, events are only now on their way.
        load.awaitSilence(EVENT_SILENCE, Counter.ORDER_EVENTS, Counter.FILLS);
        return metadata;
    }
}
