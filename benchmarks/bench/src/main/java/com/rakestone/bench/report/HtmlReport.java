package com.rakestone.bench.report;

import com.rakestone.bench.report.Chart.Axis;
import com.rakestone.bench.report.Chart.Band;
import com.rakestone.bench.report.Chart.Line;
import com.rakestone.bench.report.Chart.Scale;
import com.rakestone.bench.support.LatencyHistogram;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.webjars.WebJarVersionLocator;
import tools.jackson.databind.json.JsonMapper;

/** Renders report.html. It embeds its styles and scripts, so it loads nothing. */
final class HtmlReport {
    private static final String PAGE_TEMPLATE = """
            <!DOCTYPE html>
            <html lang="en">
            <meta charset="utf-8">
            <meta name="viewport" content="width=device-width, initial-scale=1">
            <title>Rakestone benchmark report</title>
            <style>%s</style>
            <h1>Rakestone benchmark report</h1>
            %s
            <noscript>The charts need JavaScript.</noscript>
            <script>%s</script>
            </html>
            """;
    private static final Axis LATENCY_AXIS = new Axis("microseconds", Scale.LOGARITHMIC);
    private static final int POINTS_PER_DECADE = 20;

    /** The percentile chart ends at 99.999 percent. */
    private static final int DECADE_COUNT = 5;

    private final ReportData report;
    private final Latencies latencies;
    private final StringBuilder body = new StringBuilder();

    HtmlReport(ReportData report, Latencies latencies) {
        this.report = report;
        this.latencies = latencies;
    }

    /** {@code promiseLines} is empty if the promises were not checked. */
    String render(List<String> promiseLines) {
        addVerdict();
        promiseLines.forEach(
                line -> body.append("<div>").append(escapeText(line)).append("</div>\n"));
        FigureSummary.listSections(report).forEach(this::addTable);
        addDenials();
        addFaults();
        addPercentileChart();
        addTimeCharts();
        return PAGE_TEMPLATE.formatted(
                readLibraryFile("uPlot.min.css") + readResource("report.css"),
                body,
                readLibraryFile("uPlot.iife.min.js") + readResource("report.js"));
    }

    /** The result is safe in an element and in an attribute with single quotes. */
    static String escapeText(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("'", "&#39;");
    }

    private void addVerdict() {
        body.append("<p class='verdict %s'>%s</p>%n<p>%s s of load, reported at %s.</p>%n"
                .formatted(
                        report.verdict().result().name().toLowerCase(Locale.ROOT),
                        escapeText(report.verdict().formatLine()),
                        NumberFormatter.format(report.traffic().durationSeconds()),
                        Instant.now().truncatedTo(ChronoUnit.SECONDS)));
    }

    private void addTable(FigureSummary.Section section) {
        body.append(section.headings().isEmpty() ? "<table>\n" : "<table class='figures'>\n");
        addRow("<th>", section.headings());
        section.rows().forEach(row -> addRow("<td>", row));
        body.append("</table>\n");
    }

    private void addRow(String cellTag, List<String> cells) {
        if (!cells.isEmpty()) {
            body.append("<tr>");
            cells.forEach(cell -> body.append(cellTag).append(escapeText(cell)));
            body.append('\n');
        }
    }

    private void addDenials() {
        List<List<String>> rows = report.traffic().denied().entrySet().stream()
                .map(denial -> List.of(
                        denial.getKey().name(),
                        NumberFormatter.format(denial.getValue()),
                        String.format(
                                Locale.ROOT,
                                "%.3f%%",
                                100.0 * denial.getValue() / report.traffic().requests())))
                .toList();
        addTitledTable("Denials", List.of("Reason", "Requests", "Share"), rows);
    }

    private void addFaults() {
        List<List<String>> rows = report.faults().stream()
                .map(fault -> List.of(
                        fault.action() + " " + fault.target(),
                        NumberFormatter.format(fault.timeUs() / 1e6),
                        NumberFormatter.format(fault.durationUs() / 1e3),
                        NumberFormatter.format(fault.findMaxWaitMs().orElse(null))))
                .toList();
        addTitledTable("Faults", List.of("Fault", "Start (s)", "Duration (ms)", "Longest wait (ms)"), rows);
    }

    private void addTitledTable(String title, List<String> headings, List<List<String>> rows) {
        if (!rows.isEmpty()) {
            body.append("<h2>").append(title).append("</h2>\n");
            addTable(new FigureSummary.Section(headings, rows));
        }
    }

    private void addPercentileChart() {
        List<Line> lines = new ArrayList<>(List.of(
                createPercentileLine("to venue", latencies.toVenue()),
                createPercentileLine("to ack", latencies.toAck()),
                createPercentileLine("fill to strategy", latencies.fillToStrategy())));
        lines.removeIf(line -> line.x().isEmpty());
        addChart(
                "Latency by percentile",
                new Chart(new Axis("percentile", Scale.PERCENTILE), LATENCY_AXIS, lines, List.of()));
    }

    private void addTimeCharts() {
        addTimeChart(
                "Latency over time: the wait of the requests due in each second",
                LATENCY_AXIS,
                List.of(
                        createSeriesLine("p50", point -> point.waitUs().p50()),
                        createSeriesLine("p99", point -> point.waitUs().p99()),
                        createSeriesLine("max", point -> point.waitUs().max())));
        addTimeChart(
                "Rate over time",
                new Axis("requests per second", Scale.LINEAR),
                List.of(
                        createSeriesLine("offered", TimeSeries.Point::offered),
                        createSeriesLine("completed", TimeSeries.Point::completed)));
        if (report.resources() != null) {
            List<Line> memory = report.resources().gatewayAnonymousMib().entrySet().stream()
                    .map(gateway -> createTimeLine(gateway.getKey(), gateway.getValue()))
                    .toList();
            addTimeChart("Anonymous memory over time", new Axis("MiB", Scale.LINEAR), memory);
        }
    }

    private void addTimeChart(String title, Axis yAxis, List<Line> lines) {
        List<Band> bands = report.faults().stream()
                .map(fault -> new Band(
                        fault.timeUs() / 1e6,
                        (fault.timeUs() + fault.durationUs()) / 1e6,
                        fault.action().name()))
                .toList();
        addChart(title, new Chart(new Axis("seconds", Scale.LINEAR), yAxis, lines, bands));
    }

    private void addChart(String title, Chart chart) {
        if (!chart.lines().isEmpty()) {
            body.append("<h2>%s</h2>%n<div data-chart='%s'></div>%n"
                    .formatted(title, escapeText(JsonMapper.shared().writeValueAsString(chart))));
        }
    }

    private Line createSeriesLine(String name, Function<TimeSeries.Point, Number> figure) {
        return createTimeLine(name, report.series().stream().map(figure).toList());
    }

    private static Line createTimeLine(String name, List<? extends Number> valuesBySecond) {
        List<Double> times = IntStream.range(0, valuesBySecond.size())
                .mapToObj(second -> second + 0.5)
                .toList();
        return new Line(name, times, valuesBySecond);
    }

    private static Line createPercentileLine(String name, LatencyHistogram histogram) {
        List<Double> coordinates = IntStream.rangeClosed(0, POINTS_PER_DECADE * DECADE_COUNT)
                .mapToObj(index -> Math.pow(10, (double) index / POINTS_PER_DECADE))
                .filter(x -> x <= histogram.getCount())
                .toList();
        return new Line(
                name,
                coordinates,
                coordinates.stream()
                        .map(x -> histogram.getPercentileUs(100 - 100 / x))
                        .toList());
    }

    private static String readLibraryFile(String name) {
        return readResource("/" + new WebJarVersionLocator().fullPath("uplot", "dist/" + name));
    }

    private static String readResource(String name) {
        try (InputStream input = Objects.requireNonNull(HtmlReport.class.getResourceAsStream(name), name)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot read the resource " + name, cause);
        }
    }
}
