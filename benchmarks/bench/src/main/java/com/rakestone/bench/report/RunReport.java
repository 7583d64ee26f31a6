package com.rakestone.bench.report;

import com.rakestone.bench.load.GeneratorStatistics;
import com.rakestone.checker.result.Check;
import com.rakestone.checker.result.CheckResult;
import com.rakestone.config.TextFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The result of a run, as JSON, HTML and text. */
public final class RunReport {
    public static final String JSON_FILE_NAME = "report.json";
    public static final String HTML_FILE_NAME = "report.html";
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .build();

    private final Analysis analysis;
    private final ReportData data;

    /** @param observations empty if the run did not start the cluster */
    public RunReport(Analysis analysis, GeneratorStatistics generator, Optional<ClusterObservations> observations) {
        this.analysis = analysis;
        CheckResult result = observations.isPresent() ? analysis.getResult() : retainAnswerCheck(analysis.getResult());
        List<String> violations =
                new ArrayList<>(observations.map(ClusterObservations::failures).orElse(List.of()));
        result.violations().forEach(violation -> violations.add(violation.toString()));
        TrafficReport traffic = TrafficReport.create(analysis);
        data = new ReportData(
                ReportData.FORMAT_VERSION,
                Verdict.evaluate(violations, traffic.acked(), traffic.countDenied(), observations.isPresent()),
                observations
                        .map(seen -> ClusterReport.create(seen, result.sessions()))
                        .orElse(null),
                traffic,
                generator,
                analysis.criticalPaths.summarize(),
                observations
                        .map(seen -> FaultReport.createAll(seen.faults(), analysis))
                        .orElse(List.of()),
                observations.map(seen -> seen.run().exemptions()).orElse(List.of()),
                violations,
                result.violationCounts(),
                result.skippedChecks(),
                observations
                        .map(seen ->
                                seen.resources().createReport(result.counts().requests(), seen.recordings()))
                        .orElse(null),
                analysis.series.toPoints());
    }

    public boolean isFailed() {
        return data.verdict().result() == Verdict.Result.FAILED;
    }

    public void writeFiles(Path directory) {
        TextFiles.write(
                directory.resolve(HTML_FILE_NAME),
                new HtmlReport(data, analysis.latencies)
                        .render(formatPromises().lines().toList()));
        writeJson(directory.resolve(JSON_FILE_NAME), data);
    }

    static void writeJson(Path file, Object value) {
        TextFiles.write(file, MAPPER.writeValueAsString(value) + "\n");
    }

    public String formatSummary() {
        return appendResults(FigureSummary.formatText(data));
    }

    /** Returns a short summary for a reader who does not know the report's terms. */
    public String formatPlainSummary() {
        return appendResults(PlainSummary.formatSummary(data)
                + "\n\nA checker compared what the strategies sent and received with the venues' own records:");
    }

    private String appendResults(String figures) {
        return Stream.of(figures, formatPromises(), data.verdict().formatLine())
                .filter(text -> !text.isEmpty())
                .collect(Collectors.joining("\n\n"));
    }

    private String formatPromises() {
        return data.cluster() == null ? "" : PromiseSummary.format(analysis.getResult(), data.violations());
    }

    /** The other checks need the whole day's history and limits, which a run on an existing cluster may lack. */
    private static CheckResult retainAnswerCheck(CheckResult result) {
        long unansweredCount = result.counts().unanswered();
        return new CheckResult(
                result.violations().stream()
                        .filter(violation -> violation.check() == Check.UNANSWERED)
                        .toList(),
                unansweredCount == 0 ? Map.of() : Map.of(Check.UNANSWERED, unansweredCount),
                EnumSet.complementOf(EnumSet.of(Check.UNANSWERED)),
                result.counts(),
                result.sessions(),
                result.falseDenials());
    }
}
