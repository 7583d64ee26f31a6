package com.rakestone.storage.journal;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;

/** A segment file that is open for synced appends. Each block starts a new sector, so no synced one is rewritten. */
final class SegmentFile implements AutoCloseable {
    private final long number;
    private final DiskFile file;
    private final long capacity;
    private long length;
    private int lastChecksum;

    SegmentFile(Disk disk, long number) {
        this.number = number;
        file = disk.open(SegmentNames.getName(number), OpenMode.WRITE_DIRECT_SYNC);
        capacity = file.getLength();
    }

    /** Continues after the intact blocks, the last of which the previous process may not have synced. */
    void resumeAt(SegmentEnd end) {
        file.sync();
        length = end.length();
        lastChecksum = end.lastChecksum();
    }

    Segment writeHeader(BlockBuilder block, SegmentHeader header) {
        DirectBuffer encoded = header.encode();
        block.append(encoded, 0, encoded.capacity());
        writeBlock(block, header.previous().index());
        return new Segment(number, header, length);
    }

    void writeBlock(BlockBuilder block, long syncedIndex) {
        lastChecksum = block.seal(number, syncedIndex, lastChecksum);
        ByteBuffer bytes = block.takeBytes();
        file.write(length, bytes);
        length += bytes.limit();
    }

    long getLength() {
        return length;
    }

    long getRemainingLength() {
        return capacity - length;
    }

    @Override
    public void close() {
        file.close();
    }
}
