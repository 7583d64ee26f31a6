package com.rakestone.storage.journal;

import com.rakestone.storage.FormatVersion;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4FrameInputStream;
import net.jpountz.xxhash.XXHashFactory;
import org.agrona.ExpandableArrayBuffer;

/** An archive: consecutive committed batches in one standard LZ4 frame. Its name states the range, the journal generation of its first batch unless that is 0, and the version. */
record ArchiveSource(Disk disk, String name, long firstIndex, long lastIndex, long generation) implements BatchSource {
    private static final Pattern NAME_PATTERN =
            Pattern.compile("archive-(\\d{18})-(\\d{18})(?:-g(\\d{1,18}))?\\.v(\\d{1,9})\\.lz4");

    static String getName(long firstIndex, long lastIndex, long generation) {
        return String.format(
                Locale.ROOT,
                "archive-%018d-%018d%s.v%d.lz4",
                firstIndex,
                lastIndex,
                generation == 0 ? "" : "-g" + generation,
                FormatVersion.CURRENT);
    }

    static List<ArchiveSource> listArchives(Disk disk) {
        List<ArchiveSource> archives = new ArrayList<>();
        for (String name : disk.list("archive-")) {
            Matcher matcher = NAME_PATTERN.matcher(name);
            if (matcher.matches()) {
                FormatVersion.require(name, Integer.parseInt(matcher.group(4)));
                archives.add(new ArchiveSource(
                        disk,
                        name,
                        Long.parseLong(matcher.group(1)),
                        Long.parseLong(matcher.group(2)),
                        Long.parseLong(Objects.requireNonNullElse(matcher.group(3), "0"))));
            }
        }
        return archives;
    }

    @Override
    public long getFirstIndex() {
        return firstIndex;
    }

    @Override
    public long getLastIndex() {
        return lastIndex;
    }

    @Override
    public long readGeneration() {
        return generation;
    }

    @Override
    public boolean readBatches(long fromIndex, Predicate<Batch> handler, Consumer<String> damageHandler) {
        readFile(handler, damageHandler, false);
        return true;
    }

    @Override
    public void verifyFile(long fromIndex, Consumer<String> damageHandler) {
        readFile(batch -> true, damageHandler, true);
    }

    private void readFile(Predicate<Batch> handler, Consumer<String> damageHandler, boolean checksOwner) {
        ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        Batch batch = new Batch();
        long nextIndex = firstIndex;
        try (InputStream file = new DiskInputStream(
                        disk, name, disk.getFileLength(name), disk.allocateBuffer(disk.getChunkLength()));
                InputStream input = new LZ4FrameInputStream(
                        file,
                        LZ4Factory.safeInstance().safeDecompressor(),
                        XXHashFactory.safeInstance().hash32(),
                        /* readSingleFrame= */ true)) {
            do {
                if (!readBatch(input, buffer, batch) || batch.getFirstIndex() != nextIndex) {
                    throw new IOException("invalid batch");
                }
                nextIndex = batch.getLastIndex() + 1;
                if (!handler.test(batch)) {
                    return;
                }
            } while (nextIndex <= lastIndex);
            if (input.read() >= 0) {
                throw new IOException("it continues after the last index of its name");
            }
            if (checksOwner && file.read() >= 0 && ArchiveOwner.findInArchive(disk, name) == null) {
                throw new IOException("its last frame names no group");
            }
        } catch (IOException e) {
            damageHandler.accept("%s is damaged after index %d: %s".formatted(name, nextIndex - 1, e.getMessage()));
        }
    }

    private static boolean readBatch(InputStream input, ExpandableArrayBuffer buffer, Batch batch) throws IOException {
        int length = input.readNBytes(buffer.byteArray(), 0, Batch.HEADER_LENGTH);
        int batchLength = batch.wrap(buffer, 0).getLength();
        if (batchLength > length && batchLength <= Batch.MAX_LENGTH) {
            buffer.checkLimit(batchLength);
            length += input.readNBytes(buffer.byteArray(), length, batchLength - length);
        }
        return batch.wrapAndValidate(buffer, 0, length);
    }
}
