package com.rakestone.eventstore;

import com.rakestone.storage.snapshot.DerivedFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The runs of the secondary index, oldest first. The background agent changes the set; any thread may read it. */
final class RunSet implements AutoCloseable {
    private final StoreResources resources;
    private volatile List<IndexRun> runs = new ArrayList<>();

    /** The restored runs, and those merged from one. The {@link SummaryFilter} covers every other run. */
    private volatile List<IndexRun> unsummarizedRuns = new ArrayList<>();

    /** The runs of the retained day. They are not merged further. */
    private volatile List<IndexRun> retainedRuns = new ArrayList<>();

    private long nextRunNumber;

    RunSet(StoreResources resources) {
        this.resources = resources;
    }

    List<IndexRun> getRuns() {
        return runs;
    }

    List<IndexRun> getUnsummarizedRuns() {
        return unsummarizedRuns;
    }

    /** Returns the runs of both days. A run that is being retained can be listed twice, but is never omitted. */
    List<IndexRun> listStoredRuns() {
        List<IndexRun> storedRuns = new ArrayList<>(runs);
        storedRuns.addAll(retainedRuns);
        return storedRuns;
    }

    /** Makes the current runs the retained ones, and retires the former ones. */
    void retainRuns() {
        List<IndexRun> formerRuns = retainedRuns;
        retainedRuns = runs;
        runs = new ArrayList<>();
        unsummarizedRuns = runs;
        retireRuns(formerRuns);
    }

    RunLayout allocateLayout(int entryCount) {
        return new RunLayout(nextRunNumber++, entryCount, resources.options.pageLength());
    }

    /** Publishes {@code added} and retires {@code removed} in one step. */
    void replaceRuns(List<IndexRun> removed, List<IndexRun> added) {
        runs = copyAndReplace(runs, removed, added);
        if (!Collections.disjoint(unsummarizedRuns, removed)) {
            unsummarizedRuns = copyAndReplace(unsummarizedRuns, removed, added);
        }
        retireRuns(removed);
    }

    private void retireRuns(List<IndexRun> removed) {
        removed.forEach(run -> resources.retireFile(run.file.name(), run::close));
    }

    private static List<IndexRun> copyAndReplace(List<IndexRun> source, List<IndexRun> removed, List<IndexRun> added) {
        List<IndexRun> updated = new ArrayList<>(source);
        int index = removed.isEmpty() ? -1 : source.indexOf(removed.get(0));
        updated.addAll(index < 0 ? source.size() : index, added);
        updated.removeAll(removed);
        return updated;
    }

    /** Loads one chunk of a restored run's filter. Returns false if every filter is loaded. */
    boolean loadNextFilterChunk(ByteBuffer readBuffer) {
        for (int i = 0; i < runs.size(); i++) {
            if (!runs.get(i).isFilterLoaded()) {
                runs.get(i).loadFilterChunk(resources.disk, readBuffer);
                return true;
            }
        }
        return false;
    }

    private List<DerivedFile> listFiles() {
        return listStoredRuns().stream().map(run -> run.layout.getFile()).toList();
    }

    EventStoreCapture.Contents captureState() {
        ByteBuffer state = ByteBuffer.allocate((runs.size() + retainedRuns.size() + 2) * (Long.BYTES + Integer.BYTES));
        state.putLong(nextRunNumber);
        for (List<IndexRun> dayRuns : List.of(runs, retainedRuns)) {
            state.putInt(dayRuns.size());
            dayRuns.forEach(run -> state.putLong(run.layout.runNumber()).putInt(run.layout.entryCount()));
        }
        return new EventStoreCapture.Contents(state.flip(), listFiles());
    }

    void restoreState(ByteBuffer state, boolean hasRetainedRuns) {
        nextRunNumber = state.getLong();
        openRuns(state, runs);
        unsummarizedRuns = runs;
        if (hasRetainedRuns) {
            openRuns(state, retainedRuns);
        }
    }

    /** Fills {@code target} run by run, so that {@link #close} closes the earlier ones if a file is missing. */
    private void openRuns(ByteBuffer state, List<IndexRun> target) {
        for (int remaining = state.getInt(); remaining > 0; remaining--) {
            RunLayout layout = new RunLayout(state.getLong(), state.getInt(), resources.options.pageLength());
            target.add(new IndexRun(resources, layout));
        }
    }

    void removeUnlistedFiles() {
        resources.removeUnlistedFiles(RunLayout.NAME_PREFIX, listFiles(), RunLayout.formatNamePrefix(nextRunNumber));
    }

    @Override
    public void close() {
        List<IndexRun> closedRuns = listStoredRuns();
        retainedRuns = List.of();
        runs = List.of();
        unsummarizedRuns = List.of();
        // Deferred, because unmapping a filter under a late reader would crash the process.
        resources.readers.deferAction(() -> closedRuns.forEach(IndexRun::close));
    }
}
