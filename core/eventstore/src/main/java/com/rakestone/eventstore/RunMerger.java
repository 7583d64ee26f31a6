package com.rakestone.eventstore;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Size-tiered compaction: {@link #FAN_IN} runs of one tier become one run, so the number of filters that a lookup
 * probes is logarithmic in the number of IDs. Background agent only.
 */
final class RunMerger implements AutoCloseable {
    private static final int FAN_IN = 6;

    private final StoreResources resources;
    private final RunSet runSet;
    private final RunWriter.Buffers writeBuffers;
    private final List<PageChunk> readChunks;
    private List<IndexRun> examinedRuns = List.of();
    private List<IndexRun> inputs = List.of();
    private @Nullable RunWriter writer;

    RunMerger(StoreResources resources, RunSet runSet) {
        this.resources = resources;
        this.runSet = runSet;
        writeBuffers = new RunWriter.Buffers(resources);
        readChunks = Stream.generate(resources::createChunk).limit(FAN_IN).toList();
    }

    /** Advances the current merge or starts one. Returns false if there is nothing to merge. */
    boolean runStep() {
        if (writer == null) {
            return tryStartMerge();
        }
        IndexRun output = writer.runStep();
        if (output != null) {
            writer = null;
            runSet.replaceRuns(inputs, List.of(output));
        }
        return true;
    }

    /** Abandons the current merge and deletes its output. */
    void cancelMerge() {
        if (writer != null) {
            resources.retireFile(writer.getFileName(), writer::close);
            writer = null;
        }
    }

    @Override
    public void close() {
        CloseHelper.close(writer);
        writer = null;
    }

    private boolean tryStartMerge() {
        if (runSet.getRuns().equals(examinedRuns)) {
            return false;
        }
        examinedRuns = runSet.getRuns();
        inputs = selectInputs();
        if (inputs.isEmpty()) {
            return false;
        }
        List<RunCursor> cursors = IntStream.range(0, FAN_IN)
                .mapToObj(i -> new RunCursor(inputs.get(i), readChunks.get(i), resources.createPage()))
                .toList();
        int entryCount =
                inputs.stream().mapToInt(run -> run.layout.entryCount()).sum();
        writer = new RunWriter(resources, writeBuffers, runSet.allocateLayout(entryCount), new MergingCursor(cursors));
        return true;
    }

    /** Returns {@link #FAN_IN} runs of the lowest tier that has so many, or none. */
    private List<IndexRun> selectInputs() {
        Map<Integer, List<IndexRun>> runsByTier = examinedRuns.stream()
                .filter(run -> run.layout.entryCount() <= RunLayout.MAX_ENTRY_COUNT / FAN_IN)
                .collect(Collectors.groupingBy(this::getTier, TreeMap::new, Collectors.toList()));
        return runsByTier.values().stream()
                .filter(tierRuns -> tierRuns.size() >= FAN_IN)
                .map(tierRuns -> tierRuns.subList(0, FAN_IN))
                .findFirst()
                .orElse(List.of());
    }

    private int getTier(IndexRun run) {
        int tier = 0;
        for (long limit = resources.options.memtableSlotCount(); run.layout.entryCount() > limit; limit *= FAN_IN) {
            tier++;
        }
        return tier;
    }
}
