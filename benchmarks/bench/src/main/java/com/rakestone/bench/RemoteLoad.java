package com.rakestone.bench;

import com.rakestone.bench.load.Counter;
import com.rakestone.bench.load.GeneratorStatistics;
import com.rakestone.bench.load.LoadRun;
import com.rakestone.bench.report.RunReport;
import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.support.Cleanup;
import com.rakestone.bench.support.Waits;
import com.rakestone.checker.history.History;
import com.rakestone.checker.history.RunMetadata;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.StrategyClients;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Runs a workload against a cluster that is already running, on this host or on others. */
public final class RemoteLoad {
    /** Longer than any failover, so that silence means the venues have answered every request. */
    private static final Duration EVENT_SILENCE = Duration.ofMillis(1500);

    private RemoteLoad() {}

    /**
     * Runs the load, and checks what can be checked without the venues' ledgers.
     * @param startTime the wall-clock time of time 0; if empty, the load starts when the strategies are ready
     * @param linger how long to keep recording fills after the last request is answered
     */
    public static RunReport run(
            Path configurationFile,
            RunOptions options,
            Optional<Instant> startTime,
            Duration linger,
            Consumer<String> output) {
        ClusterConfiguration configuration = ClusterConfiguration.read(configurationFile);
        try (Cleanup cleanup = new Cleanup()) {
            RunFiles files = new RunFiles(options, cleanup);
            files.describeInitialDelay().ifPresent(output);
            requireRoutes(files.getTrace(), configuration);
            LoadRun load = cleanup.acquire(() -> files.startLoad(configurationFile, Runnable::run));
            load.awaitReady();
            long startTimeNs = startTime.map(load::startSendingAt).orElseGet(load::startSending);
            load.followProgress(progress -> output.accept(progress.toString()));
            load.awaitAnswers();
            load.awaitSilence(EVENT_SILENCE, Counter.ORDER_EVENTS);
            if (!linger.isZero()) {
                output.accept("Recording events for another " + linger.toSeconds() + " s");
                Waits.sleepFor(linger);
            }
            // Times are relative to time 0, so that the parts that several hosts record share one history.json.
            RunMetadata metadata = RunMetadata.builder(0)
                    .endTimeNs(System.nanoTime() - startTimeNs)
                    .partialDay(load.hasEarlierEvents())
                    .ouchVenues(configuration.listOuchVenueNames())
                    .groupByVenue(RunFiles.getGroupByVenue(configuration))
                    .build();
            GeneratorStatistics generator = load.stop();
            History history = files.createHistory(List.of(), metadata, -startTimeNs);
            // This host's clock orders the firm-wide exposure only if it timed every event of the day.
            boolean hasAllEvents = !metadata.partialDay()
                    && files.getTrace().strategies().size()
                            == configuration.strategies().size();
            return files.writeResults(
                    hasAllEvents ? history : history.withoutCommonClock(), generator, Optional.empty());
        }
    }

    /** Fails before any request is sent if a strategy, its key or a venue of the trace is missing. */
    private static void requireRoutes(TraceSummary trace, ClusterConfiguration configuration) {
        trace.getVenueNames().forEach(configuration::getVenue);
        trace.strategies().forEach(strategy -> StrategyClients.buildOptions(configuration, strategy.id()));
    }
}
