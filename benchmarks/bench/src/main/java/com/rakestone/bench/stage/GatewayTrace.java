package com.rakestone.bench.stage;

import com.rakestone.bench.support.LatencyHistogram;
import com.rakestone.protocol.timing.Probe;
import com.rakestone.protocol.timing.ProbeSpan;
import com.rakestone.protocol.timing.ProbeTimes;
import com.rakestone.protocol.timing.ProbeTrace;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Long2ObjectHashMap;

/** The {@link ProbeTrace} files of one gateway, across its restarts. */
public final class GatewayTrace {
    /** The times at which one entry passed the probes of this gateway. */
    static final class EntryTimes {
        private final long[] timesNs = new long[Probe.values().length];

        @SuppressWarnings("EnumOrdinal") // A trace never outlives the build that wrote it.
        long getTimeNs(Probe probe) {
            return timesNs[probe.ordinal()];
        }

        boolean hasTime(Probe probe) {
            return getTimeNs(probe) != ProbeTimes.NO_TIME;
        }
    }

    private record WorkSample(long timeNs, long workingTimeNs) {}

    final Long2ObjectHashMap<EntryTimes> entriesByIndex = new Long2ObjectHashMap<>();

    private final Map<String, Double> dutyByThread = new TreeMap<>();
    private final long startTimeNs;
    private final long endTimeNs;

    /** Thread duty is computed between {@code startTimeNs} and {@code endTimeNs}. */
    GatewayTrace(List<Path> files, long startTimeNs, long endTimeNs) {
        this.startTimeNs = startTimeNs;
        this.endTimeNs = endTimeNs;
        files.forEach(this::readFile);
    }

    /** Returns the share of the time that each thread spent in duty cycles that did work. */
    public Map<String, Double> getDutyByThread() {
        return dutyByThread;
    }

    public Map<String, LatencyHistogram.Percentiles> summarizeSpans() {
        Map<String, LatencyHistogram.Percentiles> percentilesBySpan = new LinkedHashMap<>();
        for (ProbeSpan span : ProbeSpan.values()) {
            LatencyHistogram histogram = new LatencyHistogram();
            for (EntryTimes entry : entriesByIndex.values()) {
                if (entry.hasTime(span.start)
                        && entry.hasTime(span.end)
                        && entry.getTimeNs(span.start) >= startTimeNs) {
                    histogram.recordNs(entry.getTimeNs(span.end) - entry.getTimeNs(span.start));
                }
            }
            percentilesBySpan.put(span.label, histogram.toPercentiles());
        }
        return percentilesBySpan;
    }

    private void readFile(Path file) {
        Map<String, WorkSample> firstSamples = new HashMap<>();
        try (DataInputStream input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            for (int tag = input.read(); tag >= 0; tag = input.read()) {
                if (tag == ProbeTrace.ENTRY_TAG) {
                    readEntry(input);
                } else {
                    readThread(input, firstSamples);
                }
            }
        } catch (EOFException partialRecord) {
            // The gateway was killed between two writes.
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot read " + file, cause);
        }
    }

    /** An entry that a restarted gateway replays keeps its original times. */
    private void readEntry(DataInputStream input) throws IOException {
        long index = input.readLong();
        EntryTimes entry = new EntryTimes();
        for (int probeIndex = 0; probeIndex < entry.timesNs.length; probeIndex++) {
            entry.timesNs[probeIndex] = input.readLong();
        }
        if (entry.hasTime(Probe.APPENDED)) {
            entriesByIndex.put(index, entry);
        }
    }

    private void readThread(DataInputStream input, Map<String, WorkSample> firstSamples) throws IOException {
        long timeNs = input.readLong();
        String name = input.readUTF();
        long workingTimeNs = input.readLong();
        if (timeNs >= startTimeNs && timeNs <= endTimeNs) {
            WorkSample first = firstSamples.putIfAbsent(name, new WorkSample(timeNs, workingTimeNs));
            if (first != null) {
                dutyByThread.put(name, (double) (workingTimeNs - first.workingTimeNs()) / (timeNs - first.timeNs()));
            }
        }
    }
}
