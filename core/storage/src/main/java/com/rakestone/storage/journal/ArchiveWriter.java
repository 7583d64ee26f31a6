package com.rakestone.storage.journal;

import com.rakestone.protocol.JournalGenerations;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskOutputStream;
import com.rakestone.storage.disk.IoCalls;
import com.rakestone.storage.disk.StorageException;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.xxhash.XXHashFactory;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Writes one {@link ArchiveSource} file at a time, under a temporary name until it is complete. */
final class ArchiveWriter implements AutoCloseable {

    private static final long UNKNOWN_CONTENT_LENGTH = -1;

    private final Disk disk;
    private final byte[] ownerFrame;
    private final ByteBuffer chunk;
    private final ExpandableArrayBuffer batchBytes = new ExpandableArrayBuffer();
    private @Nullable OpenArchive archive;

    private record OpenArchive(DiskOutputStream file, OutputStream compressor) {}

    /** With a null {@code owner}, the archives name none. */
    ArchiveWriter(Disk disk, @Nullable ArchiveOwner owner) {
        ownerFrame = owner == null ? new byte[0] : owner.encodeFrame();
        this.disk = disk;
        chunk = disk.allocateBuffer(disk.getChunkLength());
    }

    int getChunkLength() {
        return chunk.capacity();
    }

    boolean isOpen() {
        return archive != null;
    }

    void openFile(String temporaryName) {
        archive = IoCalls.call("open", temporaryName, () -> openArchive(temporaryName));
    }

    void append(Batch batch) {
        try {
            batchBytes.putBytes(0, batch.getBuffer(), batch.getOffset(), batch.getLength());
            Objects.requireNonNull(archive).compressor().write(batchBytes.byteArray(), 0, batch.getLength());
        } catch (IOException e) {
            throw new StorageException("Cannot compress the batch at index " + batch.getFirstIndex(), e);
        }
    }

    private OpenArchive openArchive(String name) throws IOException {
        DiskOutputStream file = new DiskOutputStream(disk, name, chunk);
        return new OpenArchive(
                file,
                new LZ4FrameOutputStream(
                        new OwnerAppender(file),
                        LZ4FrameOutputStream.BLOCKSIZE.SIZE_64KB,
                        UNKNOWN_CONTENT_LENGTH,
                        LZ4Factory.fastestInstance().fastCompressor(),
                        XXHashFactory.safeInstance().hash32(),
                        LZ4FrameOutputStream.FLG.Bits.BLOCK_INDEPENDENCE));
    }

    /** Writes the LZ4 blocks that are complete. Each is about 30 KiB. */
    void writeCompressedBlocks() {
        if (archive != null) {
            archive.file().writeFullSectors();
        }
    }

    /** Syncs and closes the open file. */
    void finishFile() {
        IoCalls.run(
                "finish an archive in", disk, Objects.requireNonNull(archive).compressor()::close);
        archive = null;
    }

    /** Durably gives a finished file its final name. */
    void publishFile(String temporaryName, long firstIndex, long lastIndex, long firstEpoch) {
        disk.rename(
                temporaryName, ArchiveSource.getName(firstIndex, lastIndex, JournalGenerations.fromEpoch(firstEpoch)));
        disk.syncDirectory();
    }

    @Override
    public void close() {
        if (archive != null) {
            archive.file().abort();
        }
    }

    /** Ends the file with the owner's frame when the compressor closes it. */
    private final class OwnerAppender extends FilterOutputStream {
        OwnerAppender(OutputStream file) {
            super(file);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            out.write(bytes, offset, length);
        }

        @Override
        public void close() throws IOException {
            out.write(ownerFrame);
            out.close();
        }
    }
}
