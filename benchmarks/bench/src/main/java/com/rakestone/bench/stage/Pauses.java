package com.rakestone.bench.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The stop-the-world pauses of one JVM. Every collection is also a safepoint. */
public record Pauses(int safepointCount, double maxSafepointMs, int collectionCount, double maxCollectionMs) {
    private static final Pattern LOG_LINE = Pattern.compile("\\[(\\d+)ns\\] Safepoint \"(\\w+)\".* Total: (\\d+) ns");
    private static final Pattern COLLECTION_OPERATION = Pattern.compile("^(G1|Z|Shenandoah)|Collect|GC");

    static String buildLogOption(String fileName) {
        return "-Xlog:safepoint:file=\"" + fileName + "\":timenanos:filecount=0";
    }

    /** Summarizes the pauses in {@code log} that ended between the two times. */
    static Pauses parseLog(String log, long startTimeNs, long endTimeNs) {
        List<Double> safepointsMs = new ArrayList<>();
        List<Double> collectionsMs = new ArrayList<>();
        for (Matcher line = LOG_LINE.matcher(log); line.find(); ) {
            long timeNs = Long.parseLong(line.group(1));
            if (timeNs >= startTimeNs && timeNs <= endTimeNs) {
                double durationMs = Long.parseLong(line.group(3)) / 1e6;
                safepointsMs.add(durationMs);
                if (COLLECTION_OPERATION.matcher(line.group(2)).find()) {
                    collectionsMs.add(durationMs);
                }
            }
        }
        return new Pauses(
                safepointsMs.size(),
                safepointsMs.stream().reduce(0.0, Math::max),
                collectionsMs.size(),
                collectionsMs.stream().reduce(0.0, Math::max));
    }
}
