package com.rakestone.bench.report;

import com.rakestone.bench.report.SvgChart.Band;
import com.rakestone.bench.report.SvgChart.Line;
import com.rakestone.bench.report.SvgChart.Point;
import com.rakestone.bench.support.LatencyHistogram;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Renders report.html, which has no script and loads nothing. */
final class HtmlReport {
    private static final String PAGE_START = """
            <!DOCTYPE html>
            <html lang="en">
            <meta charset="utf-8">
            <meta name="viewport" content="width=device-width, initial-scale=1">
            <title>Rakestone benchmark report</title>
            <style>
              body { font: 15px system-ui, sans-serif; color: #1f2328; max-width: 960px; margin: 2em auto; padding: 0 1em }
              h2 { font-size: 1.1em; margin: 2em 0 0 }
              pre { background: #f6f8fa; padding: 1em; overflow-x: auto; font-size: 13px }
              .verdict { color: #fff; font-size: 1.2em; font-weight: 600; padding: 0.6em 1em }
              .passed { background: #1a7f37 } .failed { background: #cf222e }
              th, td { text-align: left; padding: 0.2em 1em 0.2em 0 } th + th, td + td { text-align: right }
              .chart { overflow-x: auto } .chart svg { min-width: 800px }
              text { font-size: 12px; fill: #57606a }
              path { stroke: #d8dee4 }
              rect { fill: #cf222e; opacity: 0.15 }
              polyline { fill: none; stroke: currentColor; stroke-width: 2; stroke-linejoin: round }
              .legend { text-align: center; margin: 0 }
              .legend span::before { content: "\\25A0\\A0"; margin-left: 1em }
              .color0 { color: #0072b2 } .color1 { color: #d55e00 } .color2 { color: #009e73 }
            </style>
            <h1>Rakestone benchmark report</h1>
            """;
    private static final int POINTS_PER_DECADE = 20;

    /** The percentile chart ends at 99.999 percent. */
    private static final int DECADE_COUNT = 5;

    private final ReportData report;
    private final Latencies latencies;
    private final StringBuilder page = new StringBuilder(PAGE_START);

    HtmlReport(ReportData report, Latencies latencies) {
        this.report = report;
        this.latencies = latencies;
    }

    String render(String summary) {
        addVerdict();
        page.append("<pre tabindex='0'>").append(SvgChart.escapeText(summary)).append("</pre>\n");
        addDenials();
        addPercentileChart();

        List<Line> waits = List.of(
                createSeriesLine("p50", point -> point.waitUs().p50()),
                createSeriesLine("p99", point -> point.waitUs().p99()),
                createSeriesLine("max", point -> point.waitUs().max()));
        addTimeChart("Latency over time: the wait of the requests due in each second", createLatencyAxis(waits), waits);

        List<Line> rates = List.of(
                createSeriesLine("offered", point -> (double) point.offered()),
                createSeriesLine("completed", point -> (double) point.completed()));
        addTimeChart("Rate over time", Axis.createLinear("requests per second", findMaxY(rates)), rates);

        if (report.resources() != null) {
            List<Line> memory = report.resources().gatewayAnonymousMib().entrySet().stream()
                    .map(gateway -> createTimeLine(gateway.getKey(), gateway.getValue()))
                    .toList();
            addTimeChart("Anonymous memory over time", Axis.createLinear("MiB", findMaxY(memory)), memory);
        }
        return page.append("</html>\n").toString();
    }

    private void addVerdict() {
        boolean isPassed = report.violations().isEmpty();
        String success = report.cluster() == null ? "every request was answered" : "no check found a violation";
        page.append("<p class='verdict %s'>%s</p>%n<p>%s s of load, reported at %s.</p>%n"
                .formatted(
                        isPassed ? "passed" : "failed",
                        isPassed
                                ? "PASSED: " + success
                                : "FAILED: "
                                        + SvgChart.escapeText(
                                                report.violations().get(0)),
                        NumberFormatter.format(report.traffic().durationSeconds()),
                        Instant.now().truncatedTo(ChronoUnit.SECONDS)));
    }

    private void addDenials() {
        if (report.traffic().denied().isEmpty()) {
            return;
        }
        page.append("<h2>Denials</h2>\n<table><tr><th>Reason<th>Requests<th>Share\n");
        report.traffic()
                .denied()
                .forEach((reason, count) -> page.append(String.format(
                        Locale.ROOT,
                        "<tr><td>%s<td>%,d<td>%.3f%%%n",
                        reason,
                        count,
                        100.0 * count / report.traffic().requests())));
        page.append("</table>\n");
    }

    /** The x coordinate is 1 / (1 - percentile), so that each further nine gets the same width. */
    private void addPercentileChart() {
        List<Line> lines = Stream.of(
                        createPercentileLine("to venue", latencies.toVenue()),
                        createPercentileLine("to ack", latencies.toAck()),
                        createPercentileLine("fill to strategy", latencies.fillToStrategy()))
                .filter(line -> !line.points().isEmpty())
                .toList();
        Axis percentiles = Axis.createLogarithmic(
                "percentile", 1, Math.pow(10, DECADE_COUNT), x -> NumberFormatter.round(100 - 100 / x) + "%");
        page.append("<h2>Latency by percentile</h2>\n")
                .append(SvgChart.render(percentiles, createLatencyAxis(lines), lines, List.of()));
    }

    private void addTimeChart(String title, Axis yAxis, List<Line> lines) {
        List<Band> bands = report.faults().stream()
                .map(fault -> new Band(
                        fault.timeUs() / 1e6,
                        (fault.timeUs() + fault.durationUs()) / 1e6,
                        fault.action().name(),
                        fault.action() + " " + fault.target() + ": longest wait " + fault.maxWaitMs() + " ms"))
                .toList();
        page.append("<h2>").append(title).append("</h2>\n");
        page.append(SvgChart.render(Axis.createLinear("seconds", report.series().size()), yAxis, lines, bands));
    }

    private Line createSeriesLine(String name, Function<TimeSeries.Point, Double> figure) {
        return createTimeLine(name, report.series().stream().map(figure).toList());
    }

    private static Line createTimeLine(String name, List<? extends Number> valuesBySecond) {
        return new Line(
                name,
                IntStream.range(0, valuesBySecond.size())
                        .mapToObj(second -> new Point(
                                second + 0.5, valuesBySecond.get(second).doubleValue()))
                        .toList());
    }

    private static Line createPercentileLine(String name, LatencyHistogram histogram) {
        return new Line(
                name,
                IntStream.rangeClosed(0, POINTS_PER_DECADE * DECADE_COUNT)
                        .mapToDouble(index -> Math.pow(10, (double) index / POINTS_PER_DECADE))
                        .filter(x -> x <= histogram.getCount())
                        .mapToObj(x -> new Point(x, histogram.getPercentileUs(100 - 100 / x)))
                        .toList());
    }

    private static Axis createLatencyAxis(List<Line> lines) {
        return Axis.createLogarithmic(
                "microseconds", streamY(lines).min().orElse(1), findMaxY(lines), NumberFormatter::format);
    }

    private static double findMaxY(List<Line> lines) {
        return streamY(lines).max().orElse(1);
    }

    private static DoubleStream streamY(List<Line> lines) {
        return lines.stream().flatMap(line -> line.points().stream()).mapToDouble(Point::y);
    }
}
