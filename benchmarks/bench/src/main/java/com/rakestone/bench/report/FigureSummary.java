package com.rakestone.bench.report;

import com.rakestone.bench.activity.Activity;
import com.rakestone.bench.load.GeneratorStatistics;
import com.rakestone.bench.stage.StageBreakdown;
import com.rakestone.bench.support.LatencyHistogram;
import com.rakestone.checker.history.Exemption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The main figures of a report, as sections for a terminal or for report.html. */
final class FigureSummary {
    private static final double MIN_LISTED_CPU_CORES = 0.05;

    record Section(List<String> headings, List<List<String>> rows) {
        String formatText() {
            String template = headings.isEmpty() ? "%-8s  %s" : "%-24s %11s %11s %11s %11s";
            return Stream.concat(Stream.of(headings), rows.stream())
                    .filter(cells -> !cells.isEmpty())
                    .map(cells -> template.formatted(cells.toArray()))
                    .collect(Collectors.joining("\n"));
        }
    }

    private final List<Section> sections = new ArrayList<>();

    private FigureSummary() {}

    static String formatText(ReportData report) {
        return listSections(report).stream().map(Section::formatText).collect(Collectors.joining("\n\n"));
    }

    static List<Section> listSections(ReportData report) {
        FigureSummary summary = new FigureSummary();
        summary.addSection();
        if (report.cluster() != null && report.resources() != null) {
            summary.addCluster(report.cluster(), report.resources());
        }
        summary.addTraffic(report.traffic(), report.generator());
        summary.addLatencies(report.traffic(), report.generator());
        summary.addStages(report.stageLatency().toVenue().stages());
        if (report.resources() != null) {
            summary.addGateways(report.resources().gateways());
        }
        if (!report.faults().isEmpty()) {
            summary.addFaults(report.faults());
        }
        if (!report.exemptions().isEmpty()) {
            summary.addSection();
            summary.addLine(
                    "Exempt",
                    "A majority of the voters was out of service, which suspends the one-second limit, during: %s",
                    report.exemptions().stream()
                            .map(Exemption::cause)
                            .distinct()
                            .collect(Collectors.joining("; ")));
        }
        return summary.sections;
    }

    private void addCluster(ClusterReport cluster, ResourceReport resources) {
        addLine(
                "Cluster",
                "layout %s, durability %s on %s, %s cores; %s epoch changes, %s fenced messages",
                cluster.layout(),
                cluster.durability(),
                cluster.fileSystem(),
                cluster.cores(),
                cluster.epochChanges(),
                cluster.fencedMessages());
        addLine(
                "Gateways",
                "busiest %s cores, peak RSS %s MiB; %s bytes written per request",
                resources.gatewayCpuCores(),
                resources.gatewayPeakRssMib(),
                resources.bytesWrittenPerRequest().get("gateways"));
    }

    private void addTraffic(TrafficReport traffic, GeneratorStatistics generator) {
        addLine(
                "Load",
                "%s requests/s offered, %s achieved, from %s strategies in %s processes",
                traffic.offeredRate(),
                traffic.achievedRate(),
                generator.strategies(),
                generator.strategyProcesses());
        addLine(
                "Requests",
                "%s: %s acked, %s retries, %s unanswered; %s fills",
                traffic.requests(),
                traffic.acked(),
                traffic.retries(),
                traffic.unanswered(),
                traffic.fills());

        addLine(
                "Denied",
                "%s; %s false denials, %s of new orders",
                traffic.denied(),
                traffic.falseDenials(),
                String.format(Locale.ROOT, "%.3f%%", 100 * traffic.falseDenialShare()));
        if (traffic.reachedVenueShare() != null) {
            addLine("Venues", "reached by %s%% of the requests", 100 * traffic.reachedVenueShare());
        }
    }

    private void addLatencies(TrafficReport traffic, GeneratorStatistics generator) {
        addSection("Latency (us)", "p50", "p99", "p99.9", "max");
        addLatency("to venue", traffic.latencyUs().toVenue());
        addLatency("to ack", traffic.latencyUs().toAck());
        addLatency("fill to strategy", traffic.latencyUs().fillToStrategy());
        if (traffic.latencyUsWithoutFlood() != null) {
            addLatency(
                    "to venue, without flood", traffic.latencyUsWithoutFlood().toVenue());
            addLatency("to ack, without flood", traffic.latencyUsWithoutFlood().toAck());
        }
        if (traffic.groupLatencyUs().size() > 1) {
            traffic.groupLatencyUs().forEach(group -> addLatency("to venue, group " + group.group(), group.toVenue()));
        }
        if (traffic.activities().size() > 1) {
            traffic.activities().forEach(report -> addLatency(describeActivity(report.activity()), report.toVenueUs()));
        }
        addLatency("generator's send lag", generator.sendLagUs());
    }

    private void addStages(List<StageBreakdown.Row> stages) {
        if (!stages.isEmpty()) {
            addSection("Stages to venue (us)", "mean", "p50", "p99", "slowest 1%");
            stages.forEach(row -> addRow(row.stage(), row.meanUs(), row.p50Us(), row.p99Us(), row.slowestMeanUs()));
        }
    }

    private void addGateways(List<GatewayReport> gateways) {
        addSection();
        for (GatewayReport gateway : gateways) {
            addLine(
                    gateway.name(),
                    "longest safepoint %s ms; duty/CPU %%: %s",
                    gateway.pauses().maxSafepointMs(),
                    gateway.threads().stream()
                            .filter(thread -> thread.cpuCores() >= MIN_LISTED_CPU_CORES)
                            .map(FigureSummary::describeThread)
                            .collect(Collectors.joining(", ")));
        }
    }

    private static String describeThread(GatewayReport.ThreadUsage thread) {
        Double duty = thread.duty();
        return thread.name() + " " + NumberFormatter.format(duty == null ? null : Math.round(100 * duty)) + "/"
                + Math.round(100 * thread.cpuCores());
    }

    private static String describeActivity(Activity activity) {
        return "to venue, "
                + (activity == Activity.NONE
                        ? "undisturbed"
                        : "in " + activity.name().toLowerCase(Locale.ROOT));
    }

    private void addFaults(List<FaultReport> faults) {
        addSection("Faults (ms)", "count", "median wait", "max wait", "max rejoin");
        faults.stream()
                .collect(Collectors.groupingBy(FaultReport::action, LinkedHashMap::new, Collectors.toList()))
                .forEach((action, reports) -> {
                    double[] waitsMs = reports.stream()
                            .mapToDouble(FaultReport::maxWaitMs)
                            .sorted()
                            .toArray();
                    Double rejoinMs = reports.stream()
                            .map(FaultReport::rejoinMs)
                            .filter(Objects::nonNull)
                            .max(Comparator.naturalOrder())
                            .orElse(null);
                    addRow(action, waitsMs.length, waitsMs[waitsMs.length / 2], waitsMs[waitsMs.length - 1], rejoinMs);
                });
    }

    private void addLatency(String label, LatencyHistogram.Percentiles latency) {
        if (latency.count() > 0) {
            addRow(label, latency.p50(), latency.p99(), latency.p999(), latency.max());
        }
    }

    /** Starts a section. Without {@code headings}, each of its rows is a label and a text. */
    private void addSection(String... headings) {
        sections.add(new Section(List.of(headings), new ArrayList<>()));
    }

    private void addRow(@Nullable Object... cells) {
        sections.get(sections.size() - 1).rows().add(formatValues(cells));
    }

    @SuppressWarnings("AnnotateFormatMethod") // Numbers are converted to text before they are formatted.
    private void addLine(String label, String template, @Nullable Object... values) {
        addRow(label, template.formatted(formatValues(values).toArray()));
    }

    private static List<String> formatValues(@Nullable Object... values) {
        return Arrays.stream(values)
                .map(value -> value == null || value instanceof Number
                        ? NumberFormatter.format((Number) value)
                        : value.toString())
                .toList();
    }
}
