package com.rakestone.audit.replay;

import com.rakestone.engine.upgrade.VersionedEngine;
import com.rakestone.storage.snapshot.SnapshotFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.function.Supplier;

/** The states from which a group was restored. Each replaces the journal before it, for the later trading days. */
record AuditBases(GroupJournal journal, Supplier<VersionedEngine> idleEngines) {
    private record Base(SnapshotFiles files, long index) {}

    /** Loads the latest base that is ahead of {@code engine} and precedes {@code tradingDay}, if there is one. */
    void loadLatest(VersionedEngine engine, int tradingDay) {
        journal.listArchiveDisks().stream()
                .map(SnapshotFiles::new)
                .flatMap(files -> files.listAuditBaseIndexes().stream().map(index -> new Base(files, index)))
                .filter(base -> base.index() > engine.getAppliedIndex())
                .sorted(Comparator.comparingLong(Base::index).reversed())
                .filter(base -> precedesDay(loadBase(idleEngines.get(), base), tradingDay))
                .filter(this::isContinued)
                .findFirst()
                .ifPresent(base -> loadBase(engine, base));
    }

    /** A mistyped later date can have ended before the base's day opened. */
    private static boolean precedesDay(VersionedEngine base, int tradingDay) {
        return base.getTradingDay() < tradingDay && !base.isDayUsed(tradingDay);
    }

    /** A later restore from an earlier backup has lost the base too. */
    private boolean isContinued(Base base) {
        return journal.testBatch(base.index() + 1, batch -> GroupJournal.startsEpochAt(batch, base.index() + 1));
    }

    private static VersionedEngine loadBase(VersionedEngine engine, Base base) {
        try (InputStream input = base.files().openAuditBase(base.index())) {
            engine.loadSnapshot(input);
            return engine;
        } catch (IOException cause) {
            throw new UncheckedIOException(
                    "cannot load the archive-base file of index " + base.index() + ": " + cause, cause);
        }
    }
}
