package com.rakestone.bench.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.rakestone.bench.load.GeneratorStatistics;
import com.rakestone.bench.stage.CriticalPaths;
import com.rakestone.checker.history.Exemption;
import com.rakestone.checker.result.Check;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The contents of report.json. benchmarks/bench/README.md defines each key.
 *
 * @param cluster null, like {@code resources}, if the run did not start the cluster
 */
record ReportData(
        int version,
        Verdict verdict,
        @JsonUnwrapped @Nullable ClusterReport cluster,
        @JsonUnwrapped TrafficReport traffic,
        @JsonUnwrapped GeneratorStatistics generator,
        CriticalPaths.Summary stageLatency,
        List<FaultReport> faults,
        List<Exemption> exemptions,
        List<String> violations,
        Map<Check, Long> violationCounts,
        Set<Check> skippedChecks,
        @JsonUnwrapped @Nullable ResourceReport resources,
        List<TimeSeries.Point> series) {
    static final int FORMAT_VERSION = 1;
}
