package com.rakestone.bench.spool;

import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.InvalidInputException;
import java.io.OutputStream;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.MutableLong;
import org.agrona.collections.Object2LongHashMap;

/** Splits a trace into one request file per strategy in a single pass. */
public final class TraceSplitter implements AutoCloseable {
    private final IntFunction<OutputStream> fileCreator;
    private final Int2ObjectHashMap<StrategyOutput> outputs = new Int2ObjectHashMap<>();
    private final Map<String, Integer> nameIndexes = new LinkedHashMap<>();
    private final Map<String, VenueCounts> venues = new HashMap<>();
    private final TracePeaks peaks = new TracePeaks();
    private long lastTimeUs;

    private TraceSplitter(IntFunction<OutputStream> fileCreator) {
        this.fileCreator = fileCreator;
    }

    /** Writes each strategy's requests to the stream that {@code fileCreator} returns for its ID. */
    public static TraceSummary splitTrace(RowSource<TraceRow> trace, IntFunction<OutputStream> fileCreator) {
        try (TraceSplitter splitter = new TraceSplitter(fileCreator)) {
            trace.forEachRow(splitter::addRow);
            if (splitter.outputs.isEmpty()) {
                throw new InvalidInputException("the workload has no requests");
            }
            return splitter.createSummary();
        }
    }

    private void addRow(TraceRow row) {
        StrategyOutput output = outputs.computeIfAbsent(row.strategyId, (int id) -> createOutput(id));
        output.writer().writeRow(row);
        output.requestCount().increment();
        VenueCounts venue = venues.computeIfAbsent(
                row.venue, name -> new VenueCounts(name, new MutableLong(), new Object2LongHashMap<>(0)));
        venue.requestCount().increment();
        if (!row.account.isEmpty()) {
            output.accounts().add(row.account);
            venue.orderCounts().put(row.account, venue.orderCounts().getValue(row.account) + 1);
        }
        peaks.addRow(row);
        lastTimeUs = Math.max(lastTimeUs, row.timeUs);
    }

    private TraceSummary createSummary() {
        List<TraceSummary.Strategy> strategies = outputs.values().stream()
                .map(output -> new TraceSummary.Strategy(
                        output.strategyId(),
                        output.requestCount().get(),
                        output.accounts().stream().sorted().toList()))
                .sorted(Comparator.comparingInt(TraceSummary.Strategy::id))
                .toList();
        List<TraceSummary.Venue> venueSummaries = venues.values().stream()
                .map(venue -> new TraceSummary.Venue(
                        venue.name(), venue.requestCount().get(), new HashMap<>(venue.orderCounts())))
                .sorted(Comparator.comparing(TraceSummary.Venue::name))
                .toList();
        return new TraceSummary(strategies, venueSummaries, List.copyOf(nameIndexes.keySet()), lastTimeUs, peaks);
    }

    @Override
    public void close() {
        outputs.values().forEach(output -> output.writer().close());
    }

    private StrategyOutput createOutput(int strategyId) {
        RequestWriter writer = new RequestWriter(fileCreator.apply(strategyId), this::internName);
        return new StrategyOutput(strategyId, writer, new MutableLong(), new HashSet<>());
    }

    private long internName(String name) {
        Integer index = nameIndexes.get(name);
        if (index == null) {
            index = nameIndexes.size();
            nameIndexes.put(name, index);
        }
        return index;
    }

    private record VenueCounts(String name, MutableLong requestCount, Object2LongHashMap<String> orderCounts) {}

    private record StrategyOutput(
            int strategyId, RequestWriter writer, MutableLong requestCount, Set<String> accounts) {}
}
