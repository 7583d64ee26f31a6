package com.rakestone.bench.stage;

import com.rakestone.bench.support.Io;
import com.rakestone.config.TextFiles;
import com.rakestone.protocol.timing.ProbeTimes;
import com.rakestone.protocol.timing.ProbeTrace;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The directory to which the gateways of a run write their probe traces and safepoint logs. */
public record TraceDirectory(Path directory) {
    /** Bounds the traces of a long run. */
    private static final long MAX_SAMPLED_REQUESTS = 200_000;

    public List<String> buildJvmOptions(String gatewayName, long requestCount) {
        long interval =
                ProbeTimes.SAMPLE_INTERVAL * (1 + requestCount / ProbeTimes.SAMPLE_INTERVAL / MAX_SAMPLED_REQUESTS);
        return List.of(
                "-D" + ProbeTrace.PREFIX_PROPERTY + "=" + getPrefix(gatewayName, "probes"),
                "-D" + ProbeTrace.INTERVAL_PROPERTY + "=" + interval,
                Pauses.buildLogOption(getPrefix(gatewayName, "safepoints") + "%p"));
    }

    /** Reads the files of a stopped gateway. The two times bound the load. */
    public GatewayRecording readRecording(String gatewayName, int groupId, long startTimeNs, long endTimeNs) {
        String log = listFiles(getPrefix(gatewayName, "safepoints")).stream()
                .map(TextFiles::read)
                .collect(Collectors.joining("\n"));
        return new GatewayRecording(
                gatewayName,
                groupId,
                new GatewayTrace(listFiles(getPrefix(gatewayName, "probes")), startTimeNs, endTimeNs),
                Pauses.parseLog(log, startTimeNs, endTimeNs));
    }

    private String getPrefix(String gatewayName, String kind) {
        return directory.resolve(gatewayName + "." + kind + ".").toString();
    }

    /** Returns the oldest file first. */
    private List<Path> listFiles(String prefix) {
        return Io.call(() -> {
            try (Stream<Path> files = Files.list(directory)) {
                return files.filter(file -> file.toString().startsWith(prefix))
                        .sorted(Comparator.comparingLong(file -> file.toFile().lastModified()))
                        .toList();
            }
        });
    }
}
