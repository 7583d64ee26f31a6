package com.rakestone.bench.load;

import com.rakestone.bench.spool.TraceSummary;
import java.nio.file.Path;
import java.util.List;

/**
 * One strategy process, as {@code bench} would start it. This class is in that package to read its plan.
 *
 * @param threads the strategy IDs of each thread
 */
public record StrategyPlacement(List<List<Integer>> threads, boolean spin, List<String> jvmOptions) {
    public static List<StrategyPlacement> planProcesses(ProcessOptions options, TraceSummary trace, int coreCount) {
        return options.planJobs(trace, Path.of(""), coreCount).stream()
                .map(job -> new StrategyPlacement(
                        job.threads().stream().map(StrategyPlacement::listIds).toList(),
                        job.spin(),
                        options.buildJvmOptions(coreCount)))
                .toList();
    }

    private static List<Integer> listIds(List<TraceSummary.Strategy> strategies) {
        return strategies.stream().map(TraceSummary.Strategy::id).toList();
    }
}
