package com.rakestone.storage.snapshot;

import com.rakestone.storage.disk.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.agrona.concurrent.Agent;

/** The background agent that runs snapshot jobs and deletes the files that nothing needs any more. */
final class SnapshotAgent implements Agent {
    private final Disk disk;
    private final SnapshotCatalog catalog;

    /** Any thread appends; only the agent removes. */
    private final List<SnapshotJob> jobs = new CopyOnWriteArrayList<>();

    private final Consumer<SnapshotJob> jobEndHandler = this::endJob;
    private volatile boolean garbageCollectionRequested;

    SnapshotAgent(Disk disk, SnapshotCatalog catalog) {
        this.disk = disk;
        this.catalog = catalog;
    }

    void addJob(SnapshotJob job) {
        jobs.add(job);
    }

    void requestGarbageCollection() {
        garbageCollectionRequested = true;
    }

    @Override
    public int doWork() {
        int workCount = 0;
        for (int i = jobs.size() - 1; i >= 0; i--) {
            workCount += jobs.get(i).poll(jobEndHandler) ? 1 : 0;
        }
        if (garbageCollectionRequested) {
            garbageCollectionRequested = false;
            collectGarbage();
            workCount++;
        }
        return workCount;
    }

    private void endJob(SnapshotJob job) {
        jobs.remove(job);
        collectGarbage();
    }

    void collectGarbage() {
        // A manifest sorts before its state, so it is deleted before anything that it lists.
        List<String> names = new ArrayList<>(disk.list(SnapshotFiles.PREFIX));
        names.addAll(disk.list(SnapshotFiles.DERIVED_PREFIX));
        List<String> garbage = catalog.takeGarbage(names);
        if (!garbage.isEmpty()) {
            garbage.forEach(this::recycleOrDelete);
            disk.syncDirectory();
        }
    }

    private void recycleOrDelete(String name) {
        if (SnapshotFiles.isStateName(name) && !disk.exists(SnapshotFiles.SPARE_STATE_NAME)) {
            disk.rename(name, SnapshotFiles.SPARE_STATE_NAME);
        } else {
            disk.delete(name);
        }
    }

    void releaseJobs() {
        jobs.forEach(SnapshotJob::releaseResources);
        jobs.clear();
    }

    @Override
    public String roleName() {
        return "snapshot-store";
    }
}
