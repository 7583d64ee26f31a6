package com.rakestone.audit.trail;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.Replay;
import com.rakestone.audit.replay.ReplayEnd;
import com.rakestone.audit.replay.ReplayOptions;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Replays the entries that an index lacks, and adds their records to it. Other threads compress the parts meanwhile. */
final class IndexWriter {
    /** Each holds its records on the heap: about 80 MB. */
    private static final int MAX_PENDING_PARTS = 3;

    private final IndexFiles files;
    private final int partRecordCount;
    private final List<IndexPart> parts = new ArrayList<>();
    private final Queue<CompletableFuture<IndexPart.Encoded>> pendingParts = new ArrayDeque<>();
    private List<TrailRecord> records = new ArrayList<>();

    IndexWriter(IndexFiles files, int partRecordCount) {
        this.files = files;
        this.partRecordCount = partRecordCount;
    }

    /** Continues {@code previous}, if its state was saved. Otherwise it replaces the whole index. */
    IndexManifest updateIndex(GroupJournal journal, ReplayOptions options, Optional<IndexManifest> previous) {
        try (Replay replay = new Replay(journal, options)) {
            EngineRisk risk = new EngineRisk(replay);
            TrailBuilder builder = new TrailBuilder(replay, TrailFilter.ALL_STRATEGIES, record -> {
                StoredRisk.addFigures(record, risk);
                addRecord(record);
            });
            if (previous.isPresent()
                    && files.disk()
                            .exists(files.getStateName(previous.get().end().index()))) {
                parts.addAll(previous.get().parts());
                previous.get().unansweredRequests().forEach(builder.orderFields::addUnansweredRequest);
                resumeReplay(replay, previous.get().end(), builder);
            } else {
                files.disk().delete(files.getManifestName());
                files.disk().syncDirectory();
                replay.run(builder);
            }
            startPart();
            writePendingParts(0);
            return completeUpdate(replay, builder.orderFields.listUnansweredRequests());
        }
    }

    private void resumeReplay(Replay replay, ReplayEnd end, TrailBuilder builder) {
        Disk disk = files.disk();
        String name = files.getStateName(end.index());
        try (InputStream state =
                new DiskInputStream(disk, name, disk.getFileLength(name), disk.allocateBuffer(disk.getChunkLength()))) {
            replay.getEngine().loadSnapshot(state);
        } catch (IOException cause) {
            throw new UncheckedIOException(
                    "cannot load " + disk + "/" + name + "; delete it to build the index again: " + cause, cause);
        }
        replay.resume(end, builder);
    }

    private IndexManifest completeUpdate(Replay replay, List<TrailRecord> unansweredRequests) {
        IndexManifest manifest = new IndexManifest(replay.getEnd(), parts, unansweredRequests);
        String stateName = files.getStateName(manifest.end().index());
        if (replay.isResumable()) {
            replay.saveState(files.disk(), stateName);
        }
        manifest.writeManifest(files);
        files.listStateNames().stream().filter(name -> !name.equals(stateName)).forEach(files.disk()::delete);
        return manifest;
    }

    private void addRecord(TrailRecord record) {
        records.add(record);
        if (records.size() == partRecordCount) {
            startPart();
            writePendingParts(MAX_PENDING_PARTS);
        }
    }

    private void startPart() {
        List<TrailRecord> partRecords = records;
        if (!partRecords.isEmpty()) {
            pendingParts.add(CompletableFuture.supplyAsync(() -> IndexPart.encodePart(partRecords)));
            records = new ArrayList<>();
        }
    }

    private void writePendingParts(int remainingCount) {
        while (pendingParts.size() > remainingCount) {
            IndexPart.Encoded encoded = pendingParts.remove().join();
            files.writeFile(files.getPartName(parts.size()), encoded.contents());
            parts.add(encoded.part());
        }
    }
}
