package com.rakestone.storage.disk;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads a file's first bytes in direct chunks. An {@link IOException} means damage, not a failed disk operation. */
public final class DiskInputStream extends InputStream {
    private final String name;
    private final DiskFile file;
    private final long length;
    private final ByteBuffer chunk;
    private final ChunkVerifier verifier;
    private long nextChunkOffset;

    /** Reads {@code length} bytes. {@code chunk} is from {@link Disk#allocateBuffer}, borrowed until closed. */
    public DiskInputStream(Disk disk, String name, long length, ByteBuffer chunk) {
        this(disk, name, length, chunk, ChunkVerifier.NONE);
    }

    /** Also passes each chunk to {@code verifier} before any of its bytes is returned. */
    public DiskInputStream(Disk disk, String name, long length, ByteBuffer chunk, ChunkVerifier verifier) {
        this.verifier = verifier;
        this.name = name;
        this.length = length;
        this.chunk = chunk.limit(0);
        file = disk.open(name, OpenMode.READ_DIRECT);
    }

    @Override
    public int read() throws IOException {
        return fillChunk() ? Byte.toUnsignedInt(chunk.get()) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int maxLength) throws IOException {
        if (maxLength > 0 && !fillChunk()) {
            return -1;
        }
        int readLength = Math.min(maxLength, chunk.remaining());
        chunk.get(target, offset, readLength);
        return readLength;
    }

    private boolean fillChunk() throws IOException {
        if (!chunk.hasRemaining() && nextChunkOffset < length) {
            int expectedLength = (int) Math.min(chunk.capacity(), length - nextChunkOffset);
            if (file.read(nextChunkOffset, chunk.clear()) < expectedLength) {
                throw new EOFException("%s has length %d; expected %d".formatted(name, file.getLength(), length));
            }
            chunk.position(0).limit(expectedLength);
            verifier.verifyChunk(nextChunkOffset, new UnsafeBuffer(chunk, 0, expectedLength));
            nextChunkOffset += expectedLength;
        }
        return chunk.hasRemaining();
    }

    @Override
    public void close() {
        file.close();
    }
}
