package com.rakestone.storage.journal;

import com.rakestone.protocol.sbe.JournalBlockHeaderEncoder;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.disk.Checksum;
import com.rakestone.storage.disk.Disk;
import java.nio.ByteBuffer;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Assembles one block: a header, a payload and zero padding up to a sector boundary. Allocation-free. */
final class BlockBuilder {
    static final int HEADER_LENGTH = JournalBlockHeaderEncoder.BLOCK_LENGTH;

    private final ByteBuffer bytes;
    private final UnsafeBuffer buffer;
    private final int sectorLength;
    private final JournalBlockHeaderEncoder header = new JournalBlockHeaderEncoder();
    private final Checksum checksum = new Checksum();
    private int length = HEADER_LENGTH;

    BlockBuilder(Disk disk, StorageOptions options) {
        bytes = disk.allocateBuffer(4 * options.getMaxBatchLength());
        buffer = new UnsafeBuffer(bytes);
        sectorLength = disk.getSectorLength();
    }

    boolean isEmpty() {
        return length == HEADER_LENGTH;
    }

    /** Returns whether the block stays within its buffer and {@code maxBlockLength} with more payload. */
    boolean hasCapacity(int payloadLength, long maxBlockLength) {
        return payloadLength <= Math.min(buffer.capacity(), maxBlockLength) - length;
    }

    void append(DirectBuffer source, int offset, int payloadLength) {
        buffer.putBytes(length, source, offset, payloadLength);
        length += payloadLength;
    }

    /** Writes the header and returns its checksum, which the next block chains to. */
    int seal(long segmentNumber, long syncedIndex, int previousChecksum) {
        header.wrap(buffer, 0)
                .previousChecksum(previousChecksum)
                .payloadChecksum(checksum.compute(buffer, HEADER_LENGTH, length - HEADER_LENGTH))
                .payloadLength(length - HEADER_LENGTH)
                .segmentNumber(segmentNumber)
                .syncedIndex(syncedIndex);
        return checksum.seal(buffer, 0, HEADER_LENGTH);
    }

    /** Returns the sealed block with its padding, and starts an empty one. */
    ByteBuffer takeBytes() {
        int paddedLength = BitUtil.align(length, sectorLength);
        buffer.setMemory(length, paddedLength - length, (byte) 0);
        length = HEADER_LENGTH;
        return bytes.clear().limit(paddedLength);
    }
}
