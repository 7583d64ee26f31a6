package com.rakestone.audit.replay;

import com.rakestone.config.InvalidInputException;
import com.rakestone.engine.upgrade.VersionedEngine;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.DiskInputStream;
import com.rakestone.storage.disk.OpenMode;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.agrona.collections.MutableLong;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The engine's state just after a trading day opens. The event history is empty then, so a checkpoint replaces the
 * whole journal before it. A file is the format version (4 bytes), the wall-clock time of the batch that opened the day
 * (8), which ties it to its journal, and an engine snapshot, which has its own checksums.
 */
record Checkpoints(Disk disk, GroupJournal journal, Supplier<VersionedEngine> idleEngines) {
    private static final int VERSION = 1;
    private static final int HEADER_LENGTH = Integer.BYTES + Long.BYTES;

    void saveIfAbsent(VersionedEngine engine, long wallClockNs) {
        String name = getFileName(engine.getTradingDay(), engine.getJournalGeneration());
        if (!disk.exists(name)) {
            ByteBuffer header =
                    ByteBuffer.allocate(HEADER_LENGTH).putInt(VERSION).putLong(wallClockNs);
            writeState(disk, name, header.flip(), engine);
        }
    }

    /** Durably writes {@code header} and a snapshot. The file gets its name only when it is complete. */
    static void writeState(Disk disk, String name, ByteBuffer header, VersionedEngine engine) {
        String temporaryName = name + ".tmp";
        disk.delete(temporaryName);
        UnsafeBuffer chunk = new UnsafeBuffer(new byte[disk.getChunkLength()]);
        try (DiskFile file = disk.open(temporaryName, OpenMode.WRITE)) {
            MutableLong fileOffset = new MutableLong(header.remaining());
            file.write(0, header);
            engine.writeSnapshot(
                    chunk,
                    length -> file.write(fileOffset.getAndAdd(length), ByteBuffer.wrap(chunk.byteArray(), 0, length)));
            file.sync();
        }
        disk.rename(temporaryName, name);
        disk.syncDirectory();
    }

    /** Loads the latest checkpoint that is not after {@code tradingDay}, if there is one. */
    void loadLatest(VersionedEngine engine, int tradingDay) {
        List<String> names = disk.list(getPrefix()).stream()
                .filter(name -> name.endsWith(".bin") && name.compareTo(getFileName(tradingDay, 0)) <= 0)
                .sorted(Comparator.reverseOrder())
                .toList();
        InvalidInputException firstGap = null;
        for (String name : names) {
            try {
                if (journal.getGeneration() == 0 || !isOfLostHistory(name)) {
                    loadMatchingFile(engine, name);
                    return;
                }
            } catch (InvalidInputException gap) {
                // A mistyped date's checkpoint is older than those of earlier dates, whose archives may remain.
                firstGap = Objects.requireNonNullElse(firstGap, gap);
            }
        }
        if (firstGap != null) {
            throw firstGap;
        }
    }

    private void loadMatchingFile(VersionedEngine engine, String name) {
        if (!loadFile(engine, name)) {
            throw createLoadError(
                    name,
                    new IOException("it does not match index " + engine.getAppliedIndex() + " of "
                            + journal.describeJournal()));
        }
    }

    private boolean isOfLostHistory(String name) {
        VersionedEngine engine = idleEngines.get();
        return !loadFile(engine, name) && engine.getJournalGeneration() < journal.getGeneration();
    }

    /** Returns whether the checkpoint is of this journal. */
    private boolean loadFile(VersionedEngine engine, String name) {
        try (InputStream file =
                new DiskInputStream(disk, name, disk.getFileLength(name), disk.allocateBuffer(disk.getChunkLength()))) {
            DataInputStream input = new DataInputStream(file);
            int version = input.readInt();
            if (version != VERSION) {
                throw new IOException("format version " + version + " is not supported; expected " + VERSION);
            }
            long wallClockNs = input.readLong();
            engine.loadSnapshot(input);
            return journal.testBatch(engine.getAppliedIndex(), batch -> batch.getWallClockTimeNs() == wallClockNs);
        } catch (IOException cause) {
            throw createLoadError(name, cause);
        }
    }

    private UncheckedIOException createLoadError(String name, IOException cause) {
        return new UncheckedIOException("cannot load the checkpoint " + disk + "/" + name + ": " + cause, cause);
    }

    /** A name with a generation sorts before that of the same day without one. */
    private String getFileName(int tradingDay, long generation) {
        return getPrefix() + tradingDay + (generation == 0 ? "" : "-g" + generation) + ".bin";
    }

    private String getPrefix() {
        return "checkpoint-" + journal.getGroupId() + "-";
    }
}
