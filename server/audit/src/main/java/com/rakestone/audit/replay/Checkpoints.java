package com.rakestone.audit.replay;

import com.rakestone.engine.Engine;
import com.rakestone.engine.table.SnapshotCursor;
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
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The engine's state just after a trading day opens. The event history is empty then, so a checkpoint replaces the
 * whole journal before it. A file is the format version (4 bytes), the wall-clock time of the batch that opened the day
 * (8), which ties it to its journal, and an engine snapshot, which has its own checksums.
 */
record Checkpoints(Disk disk, GroupJournal journal) {
    private static final int VERSION = 1;
    private static final int HEADER_LENGTH = Integer.BYTES + Long.BYTES;

    void saveIfAbsent(Engine engine, long wallClockNs) {
        String name = getFileName(engine.getTradingDay());
        if (disk.exists(name)) {
            return;
        }
        String temporaryName = name + ".tmp";
        disk.delete(temporaryName);
        UnsafeBuffer chunk = new UnsafeBuffer(new byte[disk.getChunkLength()]);
        try (DiskFile file = disk.open(temporaryName, OpenMode.WRITE);
                SnapshotCursor cursor = engine.startSnapshot()) {
            file.write(
                    0,
                    ByteBuffer.allocate(HEADER_LENGTH)
                            .putInt(VERSION)
                            .putLong(wallClockNs)
                            .flip());
            long fileOffset = HEADER_LENGTH;
            while (!cursor.isComplete()) {
                int length = cursor.read(chunk, 0, chunk.capacity());
                file.write(fileOffset, ByteBuffer.wrap(chunk.byteArray(), 0, length));
                fileOffset += length;
            }
            file.sync();
        }
        disk.rename(temporaryName, name);
        disk.syncDirectory();
    }

    /** Loads the latest checkpoint that is not after {@code tradingDay}, if there is one. */
    void loadLatest(Engine engine, int tradingDay) {
        disk.list(getPrefix()).stream()
                .filter(name -> name.endsWith(".bin") && name.compareTo(getFileName(tradingDay)) <= 0)
                .max(Comparator.naturalOrder())
                .ifPresent(name -> loadFile(engine, name));
    }

    private void loadFile(Engine engine, String name) {
        try (InputStream file =
                new DiskInputStream(disk, name, disk.getFileLength(name), disk.allocateBuffer(disk.getChunkLength()))) {
            DataInputStream input = new DataInputStream(file);
            int version = input.readInt();
            if (version != VERSION) {
                throw new IOException("format version " + version + " is not supported; expected " + VERSION);
            }
            long wallClockNs = input.readLong();
            engine.loadSnapshot(input);
            if (!hasBatch(engine.getAppliedIndex(), wallClockNs)) {
                throw new IOException(
                        "it does not match index " + engine.getAppliedIndex() + " of " + journal.describeJournal());
            }
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot load the checkpoint " + disk + "/" + name + ": " + cause, cause);
        }
    }

    private boolean hasBatch(long index, long wallClockNs) {
        AtomicBoolean isFound = new AtomicBoolean();
        journal.readBatches(index, batch -> {
            isFound.set(batch.getWallClockTimeNs() == wallClockNs);
            return false;
        });
        return isFound.get();
    }

    private String getFileName(int tradingDay) {
        return getPrefix() + tradingDay + ".bin";
    }

    private String getPrefix() {
        return "checkpoint-" + journal.getGroupId() + "-";
    }
}
