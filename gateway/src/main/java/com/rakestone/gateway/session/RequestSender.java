package com.rakestone.gateway.session;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.transport.Connection;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Sends a session's requests in order, each at most once on its connection, and paces them to the venue's throttle. A
 * request waits only in the state machine's queue, never in the send buffer, so it is checked just before its write.
 */
final class RequestSender {
    /** Unused allowance is kept for this long, so that a thread that wakes late still reaches the rate. */
    private static final long MAX_CREDIT_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** One second's allowance is spread over this period, which leaves room for the credit and for network jitter. */
    private static final long PACING_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(1030);

    private static final int MAX_BATCH_SIZE = 1 << 16;

    private final Connection connection;
    private final VenueQueue queue;
    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[VenueQueue.MAX_FRAME_LENGTH]);
    private final EpochNanoClock wallClock;
    private final WithheldOrders withheldOrders;

    /** Shrinks to what a full socket takes, so that a backlog is not encoded again in every duty cycle. */
    private int maxBatchSize = MAX_BATCH_SIZE;

    private long lastSentNumber;
    private long sendIntervalNs;
    private long nextSendTimeNs;

    RequestSender(Connection connection, VenueQueue queue, EpochNanoClock wallClock, WithheldOrders withheldOrders) {
        this.wallClock = wallClock;
        this.withheldOrders = withheldOrders;
        this.connection = connection;
        this.queue = queue;
    }

    void start(long lastReceivedNumber, int maxRequestsPerSecond, long nowNs) {
        lastSentNumber = lastReceivedNumber;
        sendIntervalNs = maxRequestsPerSecond > 0 ? PACING_PERIOD_NS / maxRequestsPerSecond : 0;
        nextSendTimeNs = nowNs + sendIntervalNs;
    }

    /** Returns the number of requests written to the socket or withheld. */
    int sendRequests(long nowNs) {
        if (queue.findNextRequestNumber(lastSentNumber) == VenueQueue.NO_REQUEST) {
            return 0;
        }
        connection.flush();
        long wallClockNs = wallClock.nanoTime();
        int withheldCount = skipWithheldRequests(wallClockNs);
        if (connection.getUnsentByteCount() > 0) {
            return withheldCount;
        }
        nextSendTimeNs = Math.max(nextSendTimeNs, nowNs - MAX_CREDIT_NS);
        long previousNumber = lastSentNumber;
        int sentCount = appendRequests(nowNs, wallClockNs);
        int writtenLength = connection.flush();
        if (connection.getUnsentByteCount() > 0) {
            sentCount = retractUnwrittenRequests(previousNumber, writtenLength);
            maxBatchSize = Math.max(1, sentCount);
        } else if (sentCount == maxBatchSize) {
            maxBatchSize = Math.min(MAX_BATCH_SIZE, 2 * maxBatchSize);
        }
        nextSendTimeNs += sentCount * sendIntervalNs;
        return withheldCount + sentCount;
    }

    /** Every earlier request is written at this point, so no retraction can return to a withheld one. */
    private int skipWithheldRequests(long wallClockNs) {
        for (int requestCount = 0; ; requestCount++) {
            long number = queue.findNextRequestNumber(lastSentNumber);
            if (number == VenueQueue.NO_REQUEST
                    || !withheldOrders.isWithheld(number, wallClockNs)
                    || !withheldOrders.tryRecordOmission(number)) {
                return requestCount;
            }
            lastSentNumber = number;
        }
    }

    private int appendRequests(long nowNs, long wallClockNs) {
        int requestCount = 0;
        while (requestCount < maxBatchSize && nextSendTimeNs + requestCount * sendIntervalNs <= nowNs) {
            long number = queue.findNextRequestNumber(lastSentNumber);
            if (number == VenueQueue.NO_REQUEST
                    || withheldOrders.isWithheld(number, wallClockNs)
                    || !connection.offerFrames(frame, 0, queue.encodeRequest(number, frame.byteArray()))) {
                break;
            }
            lastSentNumber = number;
            requestCount++;
        }
        return requestCount;
    }

    /** Keeps only the rest of a partly written frame in the send buffer. Returns the number of requests that stay sent. */
    private int retractUnwrittenRequests(long previousNumber, int writtenLength) {
        lastSentNumber = previousNumber;
        int sentCount = 0;
        int sentLength = 0;
        for (; sentLength < writtenLength; sentCount++) {
            lastSentNumber = queue.findNextRequestNumber(lastSentNumber);
            sentLength += queue.encodeRequest(lastSentNumber, frame.byteArray());
        }
        connection.truncateUnsentBytes(sentLength - writtenLength);
        return sentCount;
    }
}
