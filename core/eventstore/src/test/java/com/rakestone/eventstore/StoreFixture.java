package com.rakestone.eventstore;

import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.storage.snapshot.DerivedFile;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.CachedNanoClock;

/** A store with small sizes on a {@link MemoryDisk}, its model, and a snapshot store that keeps two snapshots. */
final class StoreFixture {
    static final int FIRST_DAY = 20_270_108;
    private static final long CLUSTER_ID = 7;

    final RandomGenerator random;
    final Deque<SavedSnapshot> snapshots = new ArrayDeque<>();
    final MemoryDisk disk = new MemoryDisk();
    int groupId = 1;
    EventStore store;
    HistoryModel model;
    private final Set<String> releasedNames = new TreeSet<>();
    private final CachedNanoClock clock = new CachedNanoClock();

    record SavedSnapshot(ByteBuffer state, List<DerivedFile> files, HistoryModel model) {}

    StoreFixture(long seed) {
        random = new SplittableRandom(seed);
        store = EventStore.openEmpty(createContext());
        startDay(FIRST_DAY);
    }

    EventStoreContext createContext() {
        return new EventStoreContext(
                disk, this::releaseFile, clock, EventStoreOptions.small(), OwnerTags.computeTag(CLUSTER_ID, groupId));
    }

    void startDay(int tradingDay) {
        store.startDay(tradingDay);
        model = new HistoryModel(tradingDay);
    }

    /** Appends events while the agent runs at random moments. */
    void appendEvents(int eventCount) {
        for (int i = 0; i < eventCount; i++) {
            model.appendRandomEvent(store, random);
            while (!store.hasCapacity() || random.nextInt(5) == 0) {
                runAgentStep();
            }
        }
    }

    int runAgentStep() {
        clock.advance(2_000_000);
        return store.getAgent().doWork();
    }

    void runAgentUntilIdle() {
        while (runAgentStep() > 0) {}
    }

    SavedSnapshot takeSnapshot() {
        return takeSnapshot(() -> {});
    }

    /** Runs {@code concurrentWork} between the capture and the completion of the snapshot. */
    SavedSnapshot takeSnapshot(Runnable concurrentWork) {
        HistoryModel capturedModel = model.copy();
        try (EventStoreCapture capture = store.capture()) {
            concurrentWork.run();
            while (!capture.isWritten()) {
                runAgentStep();
            }
            for (DerivedFile file : capture.getFiles()) {
                try (DiskFile handle = disk.open(file.name(), OpenMode.READ)) {
                    handle.sync();
                }
            }
            disk.syncDirectory();
            snapshots.add(new SavedSnapshot(ByteBuffer.wrap(capture.getState()), capture.getFiles(), capturedModel));
        }
        if (snapshots.size() > 2) {
            snapshots.remove();
            List.copyOf(releasedNames).forEach(this::releaseFile);
        }
        return snapshots.getLast();
    }

    void restoreSnapshot(SavedSnapshot snapshot) {
        releasedNames.clear();
        store = EventStore.open(createContext(), snapshot.state().array());
        model = snapshot.model().copy();
    }

    private void releaseFile(String name) {
        releasedNames.add(name);
        if (snapshots.stream()
                .flatMap(snapshot -> snapshot.files().stream())
                .noneMatch(file -> file.name().equals(name))) {
            disk.delete(name);
            releasedNames.remove(name);
        }
    }
}
