package com.rakestone.audit.trail;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.ReplayEnd;
import com.rakestone.audit.replay.ReplayOptions;
import com.rakestone.config.InvalidInputException;
import com.rakestone.storage.disk.Disk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A trail that is stored, so that a question costs in proportion to its answer. See journal/command-speed.md. */
public final class IndexedTrail implements Trail {
    /**
     * Where an index is, and whether it is brought up to date.
     *
     * @param disk holds the indexes of any groups and selections of days
     * @param partRecordCount the records in one file
     */
    public record Options(Disk disk, boolean isUpdated, int partRecordCount) {
        public static final int DEFAULT_PART_RECORD_COUNT = 1 << 18;
    }

    private final IndexFiles files;
    private final IndexManifest manifest;
    private final ReplayedTrail replayedTrail;

    private IndexedTrail(IndexFiles files, IndexManifest manifest, ReplayedTrail replayedTrail) {
        this.files = files;
        this.manifest = manifest;
        this.replayedTrail = replayedTrail;
    }

    /** Opens the index of the selected days. If {@code indexOptions} allow it, it first builds it or adds the later entries. */
    public static IndexedTrail open(GroupJournal journal, ReplayOptions options, Options indexOptions) {
        IndexFiles files = new IndexFiles(indexOptions.disk(), journal.getGroupId(), options.tradingDay());
        ReplayedTrail replayedTrail = new ReplayedTrail(journal, options);
        Optional<IndexManifest> manifest = readMatchingManifest(files, journal);
        if (indexOptions.isUpdated()
                && manifest.map(stored -> stored.end().isBehind(journal)).orElse(true)) {
            try (Disk.Lock unused = files.disk().lock()) {
                // Another process may have updated the index before the lock was acquired.
                IndexManifest updated = new IndexWriter(files, indexOptions.partRecordCount())
                        .updateIndex(journal, options, readMatchingManifest(files, journal));
                return new IndexedTrail(files, updated, replayedTrail);
            }
        }
        ReplayEnd end = manifest.orElseThrow(() -> new InvalidInputException(files.disk() + " has no "
                        + files.getManifestName() + "; run 'audit index' with the same options"))
                .end();
        options.progress().onRegisteredGroups(journal, end.registeredGroupIds());
        if (end.isBehind(journal)) {
            options.progress().onUnindexedEntries(journal, end.index());
        } else {
            end.reportCompleteness(journal, options);
        }
        return new IndexedTrail(files, manifest.get(), replayedTrail);
    }

    @Override
    public void readRecords(TrailFilter filter, Consumer<TrailRecord> consumer) {
        for (int partIndex = 0; partIndex < manifest.parts().size(); partIndex++) {
            IndexPart part = manifest.parts().get(partIndex);
            if (part.maxTimeNs() >= filter.fromNs() && part.minTimeNs() < filter.toNs()) {
                List<TrailRecord> records =
                        readPart(partIndex, file -> findBlocks(part, file, filter), filter::matchesRecord);
                records.forEach(consumer);
                records.stream().findFirst().ifPresent(this::reportProgress);
            }
        }
    }

    /** It replays the journal if the index lacks a risk figure of the order. */
    @Override
    public List<OrderHistory> findHistories(int strategyId, long clientOrderId) {
        List<TrailRecord> records = findLinkedRecords(strategyId, clientOrderId);
        Deque<StoredRisk> passes = new ArrayDeque<>();
        OrderSearch.Pass pass = consumer -> {
            passes.add(new StoredRisk());
            records.forEach(record -> consumer.accept(record, passes.getLast()));
        };
        List<OrderHistory> histories =
                new OrderSearch(pass, replayedTrail.options().scratchDisk(), clientOrderId).findHistories();
        return passes.getLast().isComplete() ? histories : replayedTrail.findHistories(strategyId, clientOrderId);
    }

    private static Optional<IndexManifest> readMatchingManifest(IndexFiles files, GroupJournal journal) {
        Optional<IndexManifest> manifest = IndexManifest.readManifest(files);
        if (manifest.isPresent() && !manifest.get().end().isInJournal(journal)) {
            throw new InvalidInputException(files.disk() + "/" + files.getManifestName() + " ends at index "
                    + manifest.get().end().index() + ", which " + journal.describeJournal()
                    + " lacks or has from another history; use another directory for the index");
        }
        return manifest;
    }

    /** Returns the takeovers, and the records of every ID that a chain of requests or events links to the given one. */
    private List<TrailRecord> findLinkedRecords(int strategyId, long clientOrderId) {
        Set<Long> ids = new HashSet<>(Set.of(clientOrderId));
        Predicate<TrailRecord> isLinked = record -> record.isOfStrategy()
                ? record.strategyId == strategyId
                        && (ids.contains(record.clientOrderId) || ids.contains(record.origClientOrderId))
                : record.isTakeover();
        Set<Integer> keys =
                new HashSet<>(List.of(IndexKeys.TAKEOVERS, IndexKeys.hashOrderId(strategyId, clientOrderId)));
        List<Set<Integer>> blocksByPart = Stream.<Set<Integer>>generate(TreeSet::new)
                .limit(manifest.parts().size())
                .toList();
        List<TrailRecord> records = new ArrayList<>();
        int searchedIdCount = 0;
        while (searchedIdCount < ids.size()) {
            searchedIdCount = ids.size();
            records.clear();
            for (int partIndex = 0; partIndex < blocksByPart.size(); partIndex++) {
                IndexPart part = manifest.parts().get(partIndex);
                Set<Integer> blockOffsets = blocksByPart.get(partIndex);
                records.addAll(readPart(
                        partIndex,
                        file -> {
                            blockOffsets.addAll(part.findBlocks(file, keys));
                            return Optional.of(blockOffsets);
                        },
                        isLinked));
            }
            keys.clear();
            records.stream()
                    .filter(TrailRecord::isOfStrategy)
                    .flatMapToLong(record -> LongStream.of(record.clientOrderId, record.origClientOrderId))
                    .filter(id -> id != 0 && ids.add(id))
                    .forEach(id -> keys.add(IndexKeys.hashOrderId(strategyId, id)));
        }
        return records;
    }

    /** Returns empty if every block is needed. */
    private static Optional<Set<Integer>> findBlocks(IndexPart part, Blocks.Reader file, TrailFilter filter) {
        return Stream.of(
                        filter.strategyId() == TrailFilter.ALL_STRATEGIES
                                ? Set.<Integer>of()
                                : Set.of(IndexKeys.hashStrategy(filter.strategyId())),
                        filter.accounts().stream().map(IndexKeys::hashAccount).collect(Collectors.toSet()),
                        filter.symbols().stream().map(IndexKeys::hashSymbol).collect(Collectors.toSet()))
                .filter(keys -> !keys.isEmpty())
                .map(keys -> part.findBlocks(file, keys))
                .reduce((blockOffsets, otherOffsets) -> {
                    blockOffsets.retainAll(otherOffsets);
                    return blockOffsets;
                })
                .map(blockOffsets -> {
                    blockOffsets.addAll(part.findBlocks(file, Set.of(IndexKeys.SHARED)));
                    return blockOffsets;
                });
    }

    /** Returns the matching records of the selected blocks, or of all, in journal order. */
    private List<TrailRecord> readPart(
            int partIndex,
            Function<Blocks.Reader, Optional<Set<Integer>>> blockSelector,
            Predicate<TrailRecord> filter) {
        List<TrailRecord> records = new ArrayList<>();
        Consumer<byte[]> decoder = block -> RecordCodec.decodeRecords(block, files.groupId(), record -> {
            if (filter.test(record)) {
                records.add(record);
            }
        });
        try (Blocks.Reader file = new Blocks.Reader(files.disk(), files.getPartName(partIndex))) {
            blockSelector
                    .apply(file)
                    .ifPresentOrElse(
                            offsets -> offsets.forEach(offset -> decoder.accept(file.readBlock(offset))),
                            () -> manifest.parts().get(partIndex).readAllBlocks(file, decoder));
        }
        records.sort(Comparator.comparingInt(record -> record.ordinal));
        return records;
    }

    private void reportProgress(TrailRecord record) {
        replayedTrail.options().progress().onProgress(replayedTrail.journal(), record.journalIndex);
    }
}
