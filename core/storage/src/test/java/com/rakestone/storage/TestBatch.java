package com.rakestone.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Frame;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.BatchBuilder;
import org.agrona.concurrent.UnsafeBuffer;

/** The contents of a batch whose entry bodies are derived from its position. Equal values mean equal bytes. */
public record TestBatch(long epoch, long firstIndex, int entryCount, int bodyLength) {
    /** Decodes a batch and checks every byte of it. */
    public static TestBatch decode(Batch batch) {
        TestBatch decoded = new TestBatch(
                batch.getEpoch(),
                batch.getFirstIndex(),
                batch.getEntryCount(),
                Frame.getBodyLength(batch.getBuffer(), batch.getEntriesOffset()));
        assertThat(copyBytes(batch)).isEqualTo(copyBytes(decoded.encode()));
        return decoded;
    }

    public static byte[] copyBytes(Batch batch) {
        byte[] bytes = new byte[batch.getLength()];
        batch.getBuffer().getBytes(batch.getOffset(), bytes);
        return bytes;
    }

    public long getLastIndex() {
        return firstIndex + entryCount - 1;
    }

    public long getJournalTimeNs() {
        return 1000 * firstIndex;
    }

    public Batch encode() {
        BatchBuilder builder = new BatchBuilder(Batch.HEADER_LENGTH + entryCount * (Frame.HEADER_LENGTH + bodyLength));
        UnsafeBuffer body = new UnsafeBuffer(new byte[bodyLength]);
        for (int i = 0; i < entryCount; i++) {
            body.setMemory(0, bodyLength, (byte) (31 * epoch + firstIndex + i));
            builder.append(1, body, 0, bodyLength);
        }
        return builder.seal(epoch, firstIndex, getJournalTimeNs(), 7);
    }
}
