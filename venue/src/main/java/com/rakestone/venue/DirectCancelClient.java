package com.rakestone.venue;

import com.rakestone.protocol.sbe.VenueDirectCancelEncoder;
import com.rakestone.protocol.sbe.VenueDirectCancelReplyDecoder;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.FrameHandler;
import com.rakestone.transport.Poller;
import com.rakestone.transport.TransportContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Cancels orders through a venue's cancel port, which works without any gateway. It is safe to repeat. */
public final class DirectCancelClient implements FrameHandler {
    private static final BufferSizes BUFFER_SIZES = new BufferSizes(1024, 1024);
    private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long POLL_INTERVAL_MS = 5;
    private static final long NO_REPLY = -1;

    private final int sessionId;
    private @Nullable Connection requestConnection;
    private long canceledCount = NO_REPLY;

    private DirectCancelClient(int sessionId) {
        this.sessionId = sessionId;
    }

    /**
     * Cancels every open order of a session, and returns their number.
     *
     * @param sessionId the session, or 0 for every session
     * @throws IOException if the venue refuses the key, or does not answer within {@code timeout}
     */
    public static long cancelAll(InetSocketAddress address, Credential credential, int sessionId, Duration timeout)
            throws IOException {
        return cancelAll(TransportContext.createTcp(), address, credential, sessionId, timeout);
    }

    /** As the other overload, on the network of {@code context}, whose poller it closes. */
    public static long cancelAll(
            TransportContext context, InetSocketAddress address, Credential credential, int sessionId, Duration timeout)
            throws IOException {
        DirectCancelClient client = new DirectCancelClient(sessionId);
        long deadlineNs = context.clock().nanoTime() + timeout.toNanos();
        try (Poller poller = context.poller();
                Dialer dialer = new Dialer(context, address, credential, BUFFER_SIZES, RETRY_INTERVAL_NS)) {
            while (client.canceledCount == NO_REPLY) {
                poller.await(POLL_INTERVAL_MS);
                long nowNs = context.clock().nanoTime();
                Connection connection = dialer.poll(nowNs);
                if (dialer.getLastRefusal() != null || nowNs - deadlineNs > 0) {
                    String failure = connection == null
                            ? dialer.getLastFailure()
                            : "no reply within " + timeout.toMillis() + " ms";
                    throw new IOException("direct cancel at " + address.getHostString() + ":" + address.getPort()
                            + " failed: " + failure);
                }
                if (connection != null) {
                    client.exchangeFrames(connection);
                }
            }
            return client.canceledCount;
        }
    }

    @Override
    public boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        if (type == VenueDirectCancelReplyDecoder.TEMPLATE_ID && length >= VenueDirectCancelReplyDecoder.BLOCK_LENGTH) {
            canceledCount = new VenueDirectCancelReplyDecoder()
                    .wrap(buffer, offset, length, VenueDirectCancelReplyDecoder.SCHEMA_VERSION)
                    .canceledCount();
        }
        return true;
    }

    private void exchangeFrames(Connection connection) {
        if (connection != requestConnection) {
            requestConnection = connection;
            connection.claimMessage(new VenueDirectCancelEncoder()).sessionId(sessionId);
        }
        connection.flush();
        connection.poll(this);
    }
}
