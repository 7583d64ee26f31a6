package com.rakestone.venue.ledger;

import static com.rakestone.protocol.LittleEndian.putLong;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/** Builds one block in the {@link BlockFormat}. It grows on demand, because all rows of a request share a block. */
final class BlockEncoder {
    private static final int MAX_RECORD_LENGTH = (1 + LedgerField.COUNT) * Varints.MAX_LENGTH;

    private static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

    private final long[] previousFields = new long[LedgerField.COUNT];
    private final CRC32C checksum = new CRC32C();
    private byte[] bytes = new byte[1024];
    private ByteBuffer byteBuffer = ByteBuffer.wrap(bytes);
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private int length = BlockFormat.HEADER_LENGTH;

    boolean isEmpty() {
        return length == BlockFormat.HEADER_LENGTH;
    }

    void appendName(int tag, NameTable names, int nameId) {
        ensureRecordCapacity();
        length = Varints.putUnsigned(bytes, length, tag);
        names.putName(nameId, buffer, length);
        length += Names.LENGTH;
    }

    void appendRow(LedgerRow row) {
        ensureRecordCapacity();
        long[] fields = row.fields;
        int mask = 0;
        for (int index = 0; index < LedgerField.COUNT; index++) {
            // The sign bit of (x | -x) is set unless x is 0. A branch here would be mispredicted several times a row.
            long changedBits = fields[index] ^ previousFields[index];
            mask |= (int) ((changedBits | -changedBits) >>> 63) << index;
        }
        int offset = putVarint(bytes, length, mask);
        for (; mask != 0; mask &= mask - 1) {
            int index = Integer.numberOfTrailingZeros(mask);
            long difference = fields[index] - previousFields[index];
            previousFields[index] = fields[index];
            offset = putVarint(bytes, offset, (difference << 1) ^ (difference >> 63));
        }
        length = offset;
    }

    /** Completes the block and starts an empty one. The result is valid until the next append. */
    ByteBuffer sealBlock() {
        int bodyLength = length - BlockFormat.HEADER_LENGTH;
        checksum.reset();
        checksum.update(bytes, BlockFormat.HEADER_LENGTH, bodyLength);
        buffer.putInt(0, bodyLength, LITTLE_ENDIAN);
        buffer.putInt(BlockFormat.LENGTH_COMPLEMENT_OFFSET, ~bodyLength, LITTLE_ENDIAN);
        buffer.putInt(BlockFormat.CHECKSUM_OFFSET, (int) checksum.getValue(), LITTLE_ENDIAN);
        byteBuffer.clear().limit(length);
        length = BlockFormat.HEADER_LENGTH;
        Arrays.fill(previousFields, 0);
        return byteBuffer;
    }

    /** As {@link Varints#putUnsigned}, without a branch for each byte. It may overwrite 8 bytes for a shorter value. */
    static int putVarint(byte[] bytes, int offset, long value) {
        // Spreads the low 56 bits over 8 bytes, 7 bits in each.
        long bits = (value & 0x0FFF_FFFFL) | (value & 0x00FF_FFFF_F000_0000L) << 4;
        bits = (bits & 0x0000_3FFF_0000_3FFFL) | (bits & 0x0FFF_C000_0FFF_C000L) << 2;
        bits = (bits & 0x007F_007F_007F_007FL) | (bits & 0x3F80_3F80_3F80_3F80L) << 1;
        if (value >>> 56 != 0) {
            putLong(bytes, offset, bits | CONTINUATION_BITS);
            return Varints.putUnsigned(bytes, offset + Long.BYTES, value >>> 56);
        }
        int lastByteIndex = (Long.SIZE - 1 - Long.numberOfLeadingZeros(bits | 1)) >>> 3;
        putLong(bytes, offset, bits | (CONTINUATION_BITS & ~(-1L << (lastByteIndex * Byte.SIZE))));
        return offset + lastByteIndex + 1;
    }

    private void ensureRecordCapacity() {
        if (bytes.length - length < MAX_RECORD_LENGTH) {
            bytes = Arrays.copyOf(bytes, Math.multiplyExact(bytes.length, 2));
            byteBuffer = ByteBuffer.wrap(bytes);
            buffer.wrap(bytes);
        }
    }
}
