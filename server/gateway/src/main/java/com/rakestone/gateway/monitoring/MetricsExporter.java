package com.rakestone.gateway.monitoring;

import com.rakestone.gateway.metrics.Activity;
import com.rakestone.gateway.metrics.ActivityMetrics;
import com.rakestone.gateway.metrics.MetricSet;
import com.rakestone.gateway.metrics.ProbeCollector;
import com.rakestone.gateway.metrics.ReplicationMetrics;
import com.rakestone.gateway.metrics.TradingMetrics;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.util.stream.Stream;

/** Writes a sample and the JVM's own metrics in the Prometheus text format. Thread-safe. */
final class MetricsExporter {
    private final PrometheusRegistry jvmRegistry = new PrometheusRegistry();
    private final PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    private final MonitoringOptions options;
    private final Labels commonLabels;
    private final ProbeCollector probes;

    MetricsExporter(MonitoringOptions options, ProbeCollector probes) {
        this.probes = probes;
        this.options = options;
        commonLabels = Labels.of(
                "group", Integer.toString(options.groupId()), "replica", Integer.toString(options.replicaId()));
        // JvmThreadsMetrics is omitted: its deadlock detection stops every thread at a safepoint.
        JvmGarbageCollectorMetrics.builder().register(jvmRegistry);
        JvmMemoryMetrics.builder().register(jvmRegistry);
        JvmBufferPoolMetrics.builder().register(jvmRegistry);
        ProcessMetrics.builder().register(jvmRegistry);
    }

    Response exportMetrics(ReplicaView view, Activity activity, boolean hasViewKey) {
        MetricSet metrics = new MetricSet(commonLabels);
        ReplicationMetrics.addMetrics(metrics, view.sample());
        TradingMetrics.addMetrics(metrics, view.getStatus(), options.groupId());
        ActivityMetrics.addMetrics(
                metrics, activity, view.getStatus().findCurrentEngine().isPresent());
        if (hasViewKey) {
            view.exposures().ifPresent(report -> AccountMetrics.addMetrics(metrics, report.accounts()));
        }
        probes.addMetrics(metrics);
        options.certificates().addMetrics(metrics);
        LimitMetrics.addMetrics(metrics, view, options.pseudonymizer());
        MetricSnapshots snapshots =
                new MetricSnapshots(Stream.concat(metrics.buildSnapshots(), jvmRegistry.scrape().stream())
                        .toList());
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            writer.write(output, snapshots);
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot format the metrics", cause);
        }
        return new Response(HttpURLConnection.HTTP_OK, writer.getContentType(), output.toByteArray());
    }
}
