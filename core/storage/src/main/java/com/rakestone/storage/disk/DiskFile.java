package com.rakestone.storage.disk;

import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;

/** An open file with blocking positional I/O. Every method throws {@link StorageException} on failure. */
public interface DiskFile extends AutoCloseable {
    /** Reads until {@code target} is full or the file ends. Advances its position and returns the byte count. */
    int read(long fileOffset, ByteBuffer target);

    /** Writes all remaining bytes of {@code source} and advances its position. */
    void write(long fileOffset, ByteBuffer source);

    /** Makes the contents and length durable, whichever handle wrote them. */
    void sync();

    /** Shortens the file to {@code length}; does nothing if it is not longer. */
    void truncate(long length);

    long getLength();

    /** Maps bytes that are already written and will not change. The mapping outlives this handle. */
    Mapping map(long fileOffset, int length);

    @Override
    void close();

    /** A read-only mapping. Reading {@code buffer} after {@link #close()} can crash the process. */
    record Mapping(DirectBuffer buffer, Runnable unmapAction) implements AutoCloseable {
        @Override
        public void close() {
            unmapAction.run();
        }
    }
}
