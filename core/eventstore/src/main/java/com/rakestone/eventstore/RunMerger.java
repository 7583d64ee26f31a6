package com.rakestone.eventstore;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Merges the runs that {@link MergePolicy} selects. Background agent only. */
final class RunMerger implements AutoCloseable {

    private final StoreResources resources;
    private final RunSet runSet;
    private final MergePolicy policy;
    private final RunWriter.Buffers writeBuffers;
    private final List<PageChunk> readChunks;
    private List<IndexRun> examinedRuns = List.of();
    private List<IndexRun> inputs = List.of();
    private @Nullable RunWriter writer;

    RunMerger(StoreResources resources, RunSet runSet, MergePolicy policy) {
        this.policy = policy;
        this.resources = resources;
        this.runSet = runSet;
        writeBuffers = new RunWriter.Buffers(resources);
        readChunks = Stream.generate(resources::createChunk)
                .limit(MergePolicy.FAN_IN)
                .toList();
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
        inputs = policy.selectInputs(examinedRuns);
        if (inputs.isEmpty()) {
            return false;
        }
        List<RunCursor> cursors = IntStream.range(0, inputs.size())
                .mapToObj(i -> new RunCursor(inputs.get(i), readChunks.get(i), resources.createPage()))
                .toList();
        int entryCount =
                inputs.stream().mapToInt(run -> run.layout.entryCount()).sum();
        writer = new RunWriter(resources, writeBuffers, runSet.allocateLayout(entryCount), new MergingCursor(cursors));
        return true;
    }
}
