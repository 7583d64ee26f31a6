package com.rakestone.bench.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.rakestone.bench.stage.GatewayRecording;
import com.rakestone.bench.stage.Pauses;
import com.rakestone.bench.support.LatencyHistogram;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One gateway's pauses, threads and stages while the load ran. */
record GatewayReport(
        String name,
        @JsonUnwrapped Pauses pauses,
        List<ThreadUsage> threads,
        Map<String, LatencyHistogram.Percentiles> stageLatencyUs) {
    private static final double MIN_CPU_CORES = 0.001;

    /**
     * The threads of one name.
     *
     * @param runQueueShare the share of the time in which they were runnable but had no CPU
     * @param duty the share of the time in duty cycles that did work; null for a thread that runs no stage
     */
    record ThreadUsage(
            String name,
            double cpuCores,
            double runQueueShare,
            @Nullable Double duty) {}

    static GatewayReport create(GatewayRecording recording, NodeUsage usage, double elapsedNs) {
        List<ThreadUsage> threads = new ArrayList<>();
        usage.threadTimes.getTotalsByName().forEach((name, times) -> {
            Double duty = recording.trace().getDutyByThread().get(name);
            threads.add(new ThreadUsage(
                    name,
                    NumberFormatter.round(times.cpuTimeNs() / elapsedNs),
                    NumberFormatter.round(times.runQueueTimeNs() / elapsedNs),
                    duty == null ? null : NumberFormatter.round(duty)));
        });
        threads.removeIf(thread -> thread.cpuCores() < MIN_CPU_CORES);
        return new GatewayReport(
                recording.name(), recording.pauses(), threads, recording.trace().summarizeSpans());
    }
}
