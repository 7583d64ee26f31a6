package com.rakestone.bench;

import com.rakestone.bench.activity.ActivityPeriod;
import com.rakestone.bench.load.GeneratorStatistics;
import com.rakestone.bench.load.LoadRun;
import com.rakestone.bench.report.Analysis;
import com.rakestone.bench.report.ClusterObservations;
import com.rakestone.bench.report.RunReport;
import com.rakestone.bench.spool.Spool;
import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.stage.CriticalPaths;
import com.rakestone.bench.stage.TraceDirectory;
import com.rakestone.bench.support.Cleanup;
import com.rakestone.checker.csv.HistoryDirectory;
import com.rakestone.checker.history.History;
import com.rakestone.checker.history.RowReader;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.RunMetadata;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Durability;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.supervisor.FileTrees;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The files of one run: its spool, from which the history is read, and its output directory. */
final class RunFiles {
    private static final long CHECKER_BYTES_PER_REQUEST = 140;

    private static final long MIN_REPORTED_DELAY_SECONDS = 5;

    private final RunOptions options;
    private final Spool spool;
    private final TraceSummary trace;

    /** Reads and validates the whole workload, and splits it into a new spool. */
    RunFiles(RunOptions options, Cleanup cleanup) {
        this.options = options;
        requireHeap(options.workload().estimatedRequestCount());
        spool = cleanup.acquire(
                () -> Spool.create(options.workload().estimatedRequestCount(), options.getWorkDirectory()),
                created -> FileTrees.delete(created.directory()));
        trace = spool.splitTrace(options.workload().trace());
    }

    /** Fails before the run, instead of in the check after it. */
    private static void requireHeap(long requestCount) {
        long requiredMib = (requestCount * CHECKER_BYTES_PER_REQUEST) >> 20;
        long heapMib = Runtime.getRuntime().maxMemory() >> 20;
        if (requiredMib > heapMib) {
            throw new InvalidInputException("checking about " + requestCount + " requests needs " + requiredMib
                    + " MiB of heap, but the limit is " + heapMib
                    + " MiB; shorten the run, or set -Xmx in RAKESTONE_JAVA_OPTIONS");
        }
    }

    /** Real venues do not share the gateways' disk, so the simulated ones keep their ledgers in the spool. */
    Path getLedgerDirectory() {
        return spool.directory().toAbsolutePath();
    }

    TraceDirectory getTraceDirectory() {
        return new TraceDirectory(spool.directory().toAbsolutePath());
    }

    /** Returns a notice if the run will be idle for long before its first request. */
    Optional<String> describeInitialDelay() {
        long firstTimeUs = trace.strategies().stream()
                .mapToLong(this::readFirstTimeUs)
                .min()
                .orElseThrow();
        long delaySeconds = TimeUnit.MICROSECONDS.toSeconds(firstTimeUs);
        return delaySeconds < MIN_REPORTED_DELAY_SECONDS
                ? Optional.empty()
                : Optional.of("The first request has time_us=" + firstTimeUs + ", so nothing is sent for "
                        + delaySeconds + " s; time_us counts from the start of the run");
    }

    private long readFirstTimeUs(TraceSummary.Strategy strategy) {
        try (RowReader<TraceRow> requests =
                spool.getRequests(strategy.id(), trace).openReader()) {
            return Objects.requireNonNull(requests.readRow()).timeUs;
        }
    }

    TraceSummary getTrace() {
        return trace;
    }

    /** Starts the strategy processes. It deletes an earlier report first, which could be taken for this run's. */
    LoadRun startLoad(Path configurationFile, Executor launcher) {
        options.outputDirectory().ifPresent(directory -> {
            FileTrees.createDirectories(directory);
            FileTrees.delete(directory.resolve(RunReport.JSON_FILE_NAME));
            FileTrees.delete(directory.resolve(RunReport.HTML_FILE_NAME));
        });
        return new LoadRun(spool, trace, configurationFile, options.processes(), launcher);
    }

    /** Returns the history, with {@code clockOffsetNs} added to the times of its events. */
    History createHistory(List<RowSource<VenueRow>> ledgers, RunMetadata metadata, long clockOffsetNs) {
        return new History(
                trace.strategies().stream()
                        .map(strategy -> spool.getRequests(strategy.id(), trace))
                        .toList(),
                trace.strategies().stream()
                        .map(strategy -> spool.getEvents(strategy.id(), clockOffsetNs))
                        .toList(),
                ledgers,
                options.workload().symbols(),
                options.workload().limits(),
                metadata);
    }

    /** Checks {@code history}, and writes the report and, if requested, the history. */
    RunReport writeResults(History history, GeneratorStatistics generator, Optional<ClusterObservations> observations) {
        List<ActivityPeriod> periods =
                observations.map(ClusterObservations::periods).orElse(List.of());
        CriticalPaths criticalPaths = observations
                .map(seen -> new CriticalPaths(
                        seen.recordings(), seen.configuration().durability()))
                .orElseGet(() -> new CriticalPaths(List.of(), Durability.DISK));
        RunReport report = new RunReport(
                new Analysis(history, trace, options.workload(), periods, spool, criticalPaths),
                generator,
                observations);
        options.outputDirectory().ifPresent(directory -> {
            if (options.writesHistory()) {
                // Ledgers that are added later have the clocks of their own hosts.
                History stored = history.ledgers().isEmpty() ? history.withoutCommonClock() : history;
                HistoryDirectory.writeHistory(directory, stored, Executors.newWorkStealingPool());
            }
            report.writeFiles(directory);
        });
        return report;
    }

    /** Returns the group of each venue that only one group serves. */
    static Map<String, Integer> getGroupByVenue(ClusterConfiguration configuration) {
        Map<String, Integer> groupIds = configuration.sessions().stream()
                .collect(Collectors.toMap(
                        SessionConfiguration::venue,
                        SessionConfiguration::group,
                        (first, second) -> first.equals(second) ? first : 0,
                        HashMap::new));
        groupIds.values().removeIf(groupId -> groupId == 0);
        return groupIds;
    }
}
