package com.rakestone.gateway.adapters.simulated;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.gateway.session.RequestStream;
import com.rakestone.gateway.session.SessionContext;
import com.rakestone.gateway.session.SessionJournal;
import com.rakestone.gateway.session.Throttle;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.VenueRequestCodec;
import com.rakestone.transport.Connection;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Sends a session's requests in order, each at most once on its connection, and paces them to the venue's throttle. A
 * request never waits in the send buffer, so it is checked just before its write.
 */
final class RequestSender {

    /** Each cancel behind a throttle makes the engine stage check the whole stream, so it holds only 20 ms of requests. */
    private static final int STREAM_FILLS_PER_SECOND = 50;

    private static final int MAX_WRITE_LENGTH = 64 * 1024;

    private final Connection connection;
    private final SessionJournal journal;
    private final EpochNanoClock wallClock;
    private final WithheldOrders withheldOrders;
    private final RequestStream stream;
    private final UnsafeBuffer frames;
    private final int batchCapacity;
    private final Throttle throttle;
    private ReferenceSnapshot referenceData = ReferenceSnapshot.EMPTY;
    private VenueRequestCodec codec = new VenueRequestCodec(referenceData.accounts(), referenceData.symbols());

    /** Shrinks to what a full socket takes, so that a backlog is not encoded again in every duty cycle. */
    private int maxBatchSize;

    RequestSender(
            SessionContext context,
            Connection connection,
            SessionJournal journal,
            long lastReceivedNumber,
            int maxRequestsPerSecond) {
        this.connection = connection;
        this.journal = journal;
        wallClock = context.wallClock();
        withheldOrders = new WithheldOrders(journal, connection.getProtocolVersion());
        int sendCapacity = context.bufferSizes().sendCapacity();
        frames = new UnsafeBuffer(new byte[Math.min(MAX_WRITE_LENGTH, sendCapacity)]);
        batchCapacity = frames.capacity() / VenueRequestCodec.ORDER_FRAME_LENGTH;
        maxBatchSize = batchCapacity;
        boolean hasThrottle = maxRequestsPerSecond > 0;
        stream = journal.openRequestStream(
                lastReceivedNumber,
                hasThrottle
                        ? maxRequestsPerSecond / STREAM_FILLS_PER_SECOND
                        : sendCapacity / VenueRequestCodec.ORDER_FRAME_LENGTH);
        throttle =
                new Throttle(maxRequestsPerSecond, context.transport().clock().nanoTime());
    }

    /** Returns the number of requests written to the socket or withheld. */
    int sendRequests(long nowNs) {
        long tail = stream.getTail();
        if (stream.getHead() == tail) {
            return 0;
        }
        connection.flush();
        long wallClockNs = wallClock.nanoTime();
        int withheldCount = skipWithheldRequests(tail, wallClockNs);
        if (connection.getUnsentByteCount() > 0 || !connection.isOpen()) {
            return withheldCount;
        }
        long allowance = Math.min(maxBatchSize, throttle.pollAllowance(nowNs));
        updateCodec();
        int sentCount = appendRequests(Math.min(tail - stream.getHead(), allowance), wallClockNs);
        int writtenLength = connection.flush();
        if (connection.getUnsentByteCount() > 0) {
            sentCount = retractUnwrittenRequests(writtenLength);
            maxBatchSize = Math.max(1, sentCount);
        } else if (sentCount == maxBatchSize) {
            maxBatchSize = Math.min(batchCapacity, 2 * maxBatchSize);
        }
        stream.setHead(stream.getHead() + sentCount);
        throttle.recordRequests(sentCount);
        return withheldCount + sentCount;
    }

    long getSendDelayNs(long nowNs) {
        return stream.getHead() == stream.getTail() ? Long.MAX_VALUE : throttle.getDelayNs(nowNs);
    }

    @SuppressWarnings("ReferenceEquality") // Each change publishes a new instance.
    private void updateCodec() {
        if (referenceData != journal.getReferenceData()) {
            referenceData = journal.getReferenceData();
            codec = new VenueRequestCodec(referenceData.accounts(), referenceData.symbols());
        }
    }

    /** Every earlier request is written at this point, so no retraction can return to a withheld one. */
    private int skipWithheldRequests(long tail, long wallClockNs) {
        long head = stream.getHead();
        long position = head;
        while (position < tail
                && withheldOrders.isWithheld(stream.getWords(), stream.getOffset(position), wallClockNs)
                && journal.hasCapacity()) {
            withheldOrders.recordOmission(stream.getWords(), stream.getOffset(position));
            stream.setHead(++position);
        }
        return (int) (position - head);
    }

    /** The send buffer is empty, so it takes all the frames. */
    private int appendRequests(long maxCount, long wallClockNs) {
        long[] words = stream.getWords();
        byte[] bytes = frames.byteArray();
        long head = stream.getHead();
        int length = 0;
        int requestCount = 0;
        for (; requestCount < maxCount; requestCount++) {
            int record = stream.getOffset(head + requestCount);
            if (length + VenueRequestCodec.MAX_FRAME_LENGTH > bytes.length
                    || withheldOrders.isWithheld(words, record, wallClockNs)) {
                break;
            }
            withheldOrders.recordSend(words, record);
            length += codec.encodeFrame(words, record, bytes, length);
        }
        connection.offerFrames(frames, 0, length);
        return requestCount;
    }

    /** Keeps only the rest of a partly written frame in the send buffer. Returns the number of requests that stay sent. */
    private int retractUnwrittenRequests(int writtenLength) {
        int sentCount = 0;
        int sentLength = 0;
        for (; sentLength < writtenLength; sentCount++) {
            sentLength += Frame.getFrameLength(frames, sentLength);
        }
        connection.truncateUnsentBytes(sentLength - writtenLength);
        return sentCount;
    }
}
