package com.rakestone.gateway.pipeline;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.timing.Probe;
import com.rakestone.transport.FrameHandler;
import com.rakestone.transport.FrameQueue;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * Carries records from one thread to another in chunks, so that a duty cycle costs one handoff instead of one per
 * record. Each chunk is tagged with the epoch in which it was written.
 *
 * <p>{@link #claim} never fails, because the state machine cannot stop in the middle of an entry. Chunks that do not fit
 * the queue overflow into the producer's memory, and the producer takes no new input until {@link #hasCapacity}.
 */
public final class ChunkQueue {
    /** Receives chunks. */
    @FunctionalInterface
    public interface Handler {
        /** Consumes records from {@code offset}, and returns the offset of the first one left for the next poll. */
        int onRecords(long epoch, DirectBuffer buffer, int offset, int endOffset);
    }

    private static final int CHUNK_TYPE = 0;
    private static final int PUBLISH_TIME_OFFSET = Long.BYTES;
    private static final int RECORDS_END_OFFSET = 2 * Long.BYTES;
    private static final int HEADER_LENGTH = 3 * Long.BYTES;
    private static final int CHUNKS_PER_QUEUE = 8;

    private final FrameQueue queue;
    private final Reader reader = new Reader();
    private final UnsafeBuffer openChunk;
    private final RecordTimes recordTimes = new RecordTimes();
    private final RecordBacklog overflow;
    private final RecordBacklog.Handler overflowPublisher;

    /** Written for each record, so it must not share a cache line with the fields that the consumer polls. */
    private final PaddedInt openLength = new PaddedInt(HEADER_LENGTH);

    /** {@code capacity} is a power of two, in bytes. A record must be shorter than an eighth of it. */
    public ChunkQueue(int capacity, Runnable consumerWakeup) {
        queue = new FrameQueue(capacity, consumerWakeup);
        openChunk = new UnsafeBuffer(new byte[capacity / CHUNKS_PER_QUEUE]);
        overflow = new RecordBacklog(capacity / 2);
        overflowPublisher = this::offerChunk;
    }

    /** Sets the epoch of the records that follow. */
    public void setEpoch(long epoch) {
        publish();
        openChunk.putLong(0, epoch);
    }

    public boolean hasCapacity() {
        return overflow.isEmpty();
    }

    /** Appends a record and returns its offset in {@link #getBuffer}. */
    public int claim(int length) {
        if (length + recordTimes.getLength() + RecordTimes.MAX_GROWTH > openChunk.capacity() - openLength.get()) {
            publish();
        }
        int offset = openLength.get();
        openLength.set(offset + length);
        return offset;
    }

    /** Appends a record that is one frame, and returns the offset of its body in {@link #getBuffer}. */
    public int claimFrame(int type, int bodyLength) {
        return Frame.putHeader(openChunk, claim(Frame.HEADER_LENGTH + bodyLength), type, bodyLength);
    }

    /** Appends a frame for a fixed-length message, and wraps {@code encoder} around its body. */
    public <T extends MessageEncoderFlyweight> T claimMessage(T encoder) {
        encoder.wrap(openChunk, claimFrame(encoder.sbeTemplateId(), encoder.sbeBlockLength()));
        return encoder;
    }

    /** Attaches a time to the record that was claimed last, at {@code recordOffset}. */
    public void setRecordTime(int recordOffset, long timeNs) {
        recordTimes.addTime(recordOffset, timeNs);
    }

    public MutableDirectBuffer getBuffer() {
        return openChunk;
    }

    /** Returns the array that {@link #getBuffer} wraps. */
    public byte[] getBytes() {
        return openChunk.byteArray();
    }

    /** Makes the records visible to the consumer. The producer calls this in every duty cycle. */
    public void publish() {
        overflow.consumeRecords(overflowPublisher);
        if (openLength.get() == HEADER_LENGTH) {
            return;
        }
        openChunk.putLong(PUBLISH_TIME_OFFSET, Probe.readClockNs());
        openChunk.putInt(RECORDS_END_OFFSET, openLength.get());
        int length = openLength.get() + recordTimes.moveTo(openChunk, openLength.get());
        boolean isQueued = overflow.isEmpty() && offerChunk(openChunk, 0, length);
        if (!isQueued) {
            overflow.appendRecord(openChunk, 0, length);
        }
        openLength.set(HEADER_LENGTH);
    }

    /** Delivers up to {@code chunkLimit} chunks on the consumer's thread. Returns the number completely consumed. */
    public int poll(Handler handler, int chunkLimit) {
        if (reader.handler != handler) {
            reader.handler = handler;
        }
        return queue.poll(reader, chunkLimit);
    }

    /** Returns when the chunk that was delivered last was published, on the clock of {@link Probe}. */
    public long getPublishTimeNs() {
        return reader.publishTimeNs;
    }

    /** For the chunk that is being delivered in {@code buffer}. Returns {@code defaultTimeNs} if no record has a time. */
    public long getEarliestRecordTime(DirectBuffer buffer, long defaultTimeNs) {
        return reader.trailerOffset == reader.endOffset ? defaultTimeNs : buffer.getLong(reader.trailerOffset);
    }

    /** As {@link #getEarliestRecordTime}, for the record at {@code recordOffset}. */
    public long findRecordTime(DirectBuffer buffer, int recordOffset, long defaultTimeNs) {
        return RecordTimes.findTime(
                buffer, reader.trailerOffset, reader.endOffset, recordOffset - reader.chunkOffset, defaultTimeNs);
    }

    private boolean offerChunk(DirectBuffer buffer, int offset, int length) {
        boolean isQueued = queue.offer(CHUNK_TYPE, buffer, offset, length);
        if (isQueued) {
            queue.wakeConsumer();
        }
        return isQueued;
    }

    private static final class Reader implements FrameHandler {
        private Handler handler = (epoch, buffer, offset, recordsEndOffset) -> offset;
        private long publishTimeNs;
        private int chunkOffset;
        private int trailerOffset;
        private int endOffset;
        private int consumedLength = HEADER_LENGTH;

        @Override
        public boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
            publishTimeNs = buffer.getLong(offset + PUBLISH_TIME_OFFSET);
            chunkOffset = offset;
            trailerOffset = offset + buffer.getInt(offset + RECORDS_END_OFFSET);
            endOffset = offset + length;
            int nextOffset = handler.onRecords(buffer.getLong(offset), buffer, offset + consumedLength, trailerOffset);
            boolean isConsumed = nextOffset == trailerOffset;
            consumedLength = isConsumed ? HEADER_LENGTH : nextOffset - offset;
            return isConsumed;
        }
    }
}
