package com.rakestone.storage.disk;

import java.io.OutputStream;
import java.nio.ByteBuffer;

/** Writes a file in direct chunks. The file is complete and durable only after {@link #close()}. */
public final class DiskOutputStream extends OutputStream {
    private final DiskFile file;
    private final ByteBuffer chunk;
    private final int sectorLength;
    private long chunkOffset;
    private boolean isClosed;

    /** Overwrites any file called {@code name}. {@code chunk} is from {@link Disk#allocateBuffer}, borrowed until closed. */
    public DiskOutputStream(Disk disk, String name, ByteBuffer chunk) {
        file = disk.open(name, OpenMode.WRITE_DIRECT);
        this.chunk = chunk.clear();
        sectorLength = disk.getSectorLength();
    }

    @Override
    public void write(int value) {
        chunk.put((byte) value);
        writeChunkIfFull();
    }

    @Override
    public void write(byte[] source, int offset, int length) {
        int done = 0;
        while (done < length) {
            int partLength = Math.min(length - done, chunk.remaining());
            chunk.put(source, offset + done, partLength);
            done += partLength;
            writeChunkIfFull();
        }
    }

    private void writeChunkIfFull() {
        if (!chunk.hasRemaining()) {
            writeFullSectors();
        }
    }

    /** Writes the buffered sectors that are complete, without waiting for a whole chunk. */
    public void writeFullSectors() {
        int bufferedLength = chunk.position();
        int length = bufferedLength & -sectorLength;
        if (length > 0) {
            file.write(chunkOffset, chunk.flip().limit(length));
            chunkOffset += length;
            chunk.limit(bufferedLength).compact();
        }
    }

    /** Writes the last partial chunk, syncs the file and closes it. */
    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            try (file) {
                writeLastChunk();
                file.sync();
            }
        }
    }

    private void writeLastChunk() {
        long length = chunkOffset + chunk.position();
        if (chunk.position() > 0) {
            while (chunk.position() % sectorLength != 0) {
                chunk.put((byte) 0);
            }
            file.write(chunkOffset, chunk.flip());
        }
        file.truncate(length);
    }

    /** Closes the incomplete file without writing. */
    public void abort() {
        isClosed = true;
        file.close();
    }
}
