package com.rakestone.storage.journal;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.BatchHeaderEncoder;
import com.rakestone.storage.disk.Checksum;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Collects entries and seals them into a {@link Batch}. Reusable and allocation-free. */
public final class BatchBuilder {
    private final UnsafeBuffer buffer;
    private final BatchHeaderEncoder header = new BatchHeaderEncoder();
    private final Checksum checksum = new Checksum();
    private final Batch batch = new Batch();
    private int length = Batch.HEADER_LENGTH;
    private int entryCount;

    public BatchBuilder(int maxBatchLength) {
        if (maxBatchLength > Batch.MAX_LENGTH) {
            throw new IllegalArgumentException("maxBatchLength " + maxBatchLength + " exceeds " + Batch.MAX_LENGTH);
        }
        buffer = new UnsafeBuffer(new byte[maxBatchLength]);
    }

    public boolean hasCapacity(int bodyLength) {
        return bodyLength <= buffer.capacity() - length - Frame.HEADER_LENGTH;
    }

    public void append(int type, DirectBuffer body, int bodyOffset, int bodyLength) {
        if (bodyLength < 0 || bodyLength > Batch.MAX_ENTRY_BODY_LENGTH || !hasCapacity(bodyLength)) {
            throw new IllegalArgumentException(
                    "Entry of type %d with bodyLength %d does not fit: batch length %d, capacity %d"
                            .formatted(type, bodyLength, length, buffer.capacity()));
        }
        int offset = Frame.putHeader(buffer, length, type, bodyLength);
        buffer.putBytes(offset, body, bodyOffset, bodyLength);
        length = offset + bodyLength;
        entryCount++;
    }

    /**
     * Copies the first frames from {@code startOffset}, as many as fit and at most {@code maxEntryCount}. Returns the
     * offset after them.
     */
    public int appendFrames(DirectBuffer frames, int startOffset, int endOffset, long maxEntryCount) {
        int limitOffset = startOffset + buffer.capacity() - length;
        int offset = startOffset;
        int frameCount = 0;
        while (offset < endOffset && frameCount < maxEntryCount) {
            int nextOffset = offset + Frame.getFrameLength(frames, offset);
            if (nextOffset > limitOffset) {
                break;
            }
            offset = nextOffset;
            frameCount++;
        }
        buffer.putBytes(length, frames, startOffset, offset - startOffset);
        length += offset - startOffset;
        entryCount += frameCount;
        return offset;
    }

    /** Returns the length that the batch would have if it were sealed now. */
    public int getLength() {
        return length;
    }

    public int getEntryCount() {
        return entryCount;
    }

    public boolean isEmpty() {
        return entryCount == 0;
    }

    /** Writes the header. The entries stay until {@link #reset()}, so a refused batch can be sealed again. */
    public Batch seal(long epoch, long firstIndex, long journalTimeNs, long wallClockTimeNs) {
        if (isEmpty()) {
            throw new IllegalStateException("The batch at firstIndex " + firstIndex + " has no entry");
        }
        header.wrap(buffer, 0)
                .batchLength(length)
                .epoch(epoch)
                .firstIndex(firstIndex)
                .journalTimeNs(journalTimeNs)
                .wallClockTimeNs(wallClockTimeNs)
                .entryCount(entryCount);
        checksum.seal(buffer, 0, length);
        return batch.wrap(buffer, 0);
    }

    public void reset() {
        length = Batch.HEADER_LENGTH;
        entryCount = 0;
    }
}
