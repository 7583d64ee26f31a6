package com.rakestone.gateway.monitoring;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.rakestone.engine.api.ExposureReport;
import com.rakestone.gateway.metrics.Sample;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Reads this replica's state through its stages. Results complete on {@code executor}, never on a stage. Thread-safe. */
final class Sampler {
    private static final Duration MAX_SAMPLE_AGE = Duration.ofMillis(500);
    private static final Duration MIN_SCAN_INTERVAL = Duration.ofMillis(900);

    /** A busy engine can take seconds to scan its positions. After this wait, the previous scan's report is used. */
    private static final Duration MAX_SCAN_WAIT = Duration.ofMillis(300);

    private static final Duration MAX_REPORT_AGE = Duration.ofSeconds(90);

    private record TimedReport(ExposureReport report, long timeNs) {}

    private final MonitoringOptions options;
    private final Executor executor;
    private final ResultCache<Sample> samples;
    private final ResultCache<ExposureReport> scans =
            new ResultCache<>(System::nanoTime, MIN_SCAN_INTERVAL, MAX_REPORT_AGE);
    private volatile Optional<TimedReport> lastReport = Optional.empty();

    Sampler(MonitoringOptions options, Executor executor) {
        this.options = options;
        this.executor = executor;
        samples = new ResultCache<>(System::nanoTime, MAX_SAMPLE_AGE, options.sampleTimeout());
    }

    /** Fails with a TimeoutException if a stage does not answer within {@code sampleTimeout}. */
    CompletableFuture<Sample> requestSample() {
        return samples.getResult(
                "sample", () -> options.sampleCollector().get().thenApplyAsync(Function.identity(), executor));
    }

    CompletableFuture<ReplicaView> requestView(boolean includesExposures) {
        return requestSample().thenCompose(sample -> {
            if (sample.status().findCurrentEngine().isEmpty()) {
                lastReport = Optional.empty();
            } else if (includesExposures) {
                return requestExposures().thenApply(exposures -> new ReplicaView(sample, exposures));
            }
            return completedFuture(new ReplicaView(sample, Optional.empty()));
        });
    }

    private CompletableFuture<Optional<ExposureReport>> requestExposures() {
        Optional<ExposureReport> previousReport = lastReport
                .filter(timed -> System.nanoTime() - timed.timeNs() < MAX_REPORT_AGE.toNanos())
                .map(TimedReport::report);
        return scans.getResult(
                        "scan", () -> options.exposureCollector().get().thenApplyAsync(this::recordReport, executor))
                .thenApply(Optional::of)
                .completeOnTimeout(previousReport, MAX_SCAN_WAIT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private ExposureReport recordReport(ExposureReport report) {
        lastReport = Optional.of(new TimedReport(report, System.nanoTime()));
        return report;
    }
}
