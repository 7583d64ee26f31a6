package com.rakestone.bench.load;

import com.rakestone.bench.spool.TraceSummary;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.json.JsonMapper;

/**
 * The instructions of one strategy process.
 *
 * @param threads the strategies of each of its threads
 * @param names the dictionary of the request files
 */
record StrategyJob(
        String configurationFile,
        List<List<TraceSummary.Strategy>> threads,
        boolean spin,
        List<String> names,
        long durationUs) {
    private static final JsonMapper MAPPER = new JsonMapper();

    static StrategyJob read(Path file) {
        return MAPPER.readValue(file, StrategyJob.class);
    }

    void write(Path file) {
        MAPPER.writeValue(file, this);
    }

    /** Returns the file to which the process writes its send lag, as its last action. */
    static Path getResultFile(Path jobFile) {
        return Path.of(jobFile + ".result");
    }

    /** Returns the mean number of requests that {@code strategy} sends in a second. */
    long getRate(TraceSummary.Strategy strategy) {
        return strategy.requestCount() / Math.max(1, TimeUnit.MICROSECONDS.toSeconds(durationUs));
    }
}
