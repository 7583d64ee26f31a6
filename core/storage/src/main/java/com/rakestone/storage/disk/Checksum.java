package com.rakestone.storage.disk;

import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Computes CRC32C over buffer ranges without allocating. Not thread-safe. */
public final class Checksum {
    private final CRC32C crc = new CRC32C();

    /** Bytes are copied here because the position and limit of a caller's ByteBuffer must not change. */
    private final byte[] chunk = new byte[1024];

    public int compute(DirectBuffer buffer, int offset, int length) {
        crc.reset();
        for (int done = 0; done < length; done += chunk.length) {
            int chunkLength = Math.min(chunk.length, length - done);
            buffer.getBytes(offset + done, chunk, 0, chunkLength);
            crc.update(chunk, 0, chunkLength);
        }
        return (int) crc.getValue();
    }

    /** Stores in the first four bytes of a record the checksum of its other bytes, and returns that checksum. */
    public int seal(MutableDirectBuffer buffer, int offset, int length) {
        int value = compute(buffer, offset + Integer.BYTES, length - Integer.BYTES);
        buffer.putInt(offset, value, ByteOrder.LITTLE_ENDIAN);
        return value;
    }

    /** Returns whether a record is unchanged since {@link #seal}. */
    public boolean isIntact(DirectBuffer buffer, int offset, int length) {
        return buffer.getInt(offset, ByteOrder.LITTLE_ENDIAN)
                == compute(buffer, offset + Integer.BYTES, length - Integer.BYTES);
    }
}
