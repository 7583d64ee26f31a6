package com.rakestone.gateway.session;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.transport.Connection;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/** Sends a session's requests in order, each at most once on its connection, and paces them to the venue's throttle. */
final class RequestSender {
    /** Unused allowance is kept for this long, so that a thread that wakes late still reaches the rate. */
    private static final long MAX_CREDIT_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** One second's allowance is spread over this period, which leaves room for the credit and for network jitter. */
    private static final long PACING_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(1030);

    private final Connection connection;
    private final VenueQueue queue;
    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[VenueQueue.MAX_FRAME_LENGTH]);
    private long lastSentNumber;
    private long sendIntervalNs;
    private long nextSendTimeNs;

    RequestSender(Connection connection, VenueQueue queue) {
        this.connection = connection;
        this.queue = queue;
    }

    void start(long lastReceivedNumber, int maxRequestsPerSecond, long nowNs) {
        lastSentNumber = lastReceivedNumber;
        sendIntervalNs = maxRequestsPerSecond > 0 ? PACING_PERIOD_NS / maxRequestsPerSecond : 0;
        nextSendTimeNs = nowNs + sendIntervalNs;
    }

    /** Returns the number of requests added to the connection's send buffer. */
    int sendRequests(long nowNs) {
        nextSendTimeNs = Math.max(nextSendTimeNs, nowNs - MAX_CREDIT_NS);
        int requestCount = 0;
        while (nextSendTimeNs <= nowNs) {
            long number = queue.findNextRequestNumber(lastSentNumber);
            if (number == VenueQueue.NO_REQUEST
                    || !connection.offerFrames(frame, 0, queue.encodeRequest(number, frame.byteArray()))) {
                break;
            }
            lastSentNumber = number;
            nextSendTimeNs += sendIntervalNs;
            requestCount++;
        }
        return requestCount;
    }
}
