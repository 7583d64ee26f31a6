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
import com.rakestone.venue.market.Market;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Cancels orders through a venue's cancel port, which works without any gateway. It is safe to repeat. */
public final class DirectCancelClient implements FrameHandler {
    private static final BufferSizes BUFFER_SIZES = new BufferSizes(1024, 1024);
    private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long POLL_INTERVAL_MS = 5;

    private final List<Integer> sessionIds;
    private @Nullable Connection requestConnection;
    private long canceledCount;
    private int replyCount;

    private DirectCancelClient(List<Integer> configuredSessionIds) {
        sessionIds = Stream.concat(Stream.of(Market.ALL_SESSIONS), configuredSessionIds.stream())
                .toList();
    }

    /**
     * Cancels every open order at the venue, and returns their number.
     *
     * @param context its poller is closed
     * @param sessionIds the sessions to block even if they have never logged on, since a gateway may hold their orders
     * @throws IOException if the venue refuses the key, or does not answer within {@code timeout}
     */
    public static long cancelAll(
            TransportContext context,
            InetSocketAddress address,
            Credential credential,
            List<Integer> sessionIds,
            Duration timeout)
            throws IOException {
        DirectCancelClient client = new DirectCancelClient(sessionIds);
        long deadlineNs = context.clock().nanoTime() + timeout.toNanos();
        try (Poller poller = context.poller();
                Dialer dialer = new Dialer(context, address, credential, BUFFER_SIZES, RETRY_INTERVAL_NS)) {
            while (client.replyCount < client.sessionIds.size()) {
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
            replyCount++;
            requestConnection = null;
            canceledCount += new VenueDirectCancelReplyDecoder()
                    .wrap(buffer, offset, length, VenueDirectCancelReplyDecoder.SCHEMA_VERSION)
                    .canceledCount();
        }
        return true;
    }

    private void exchangeFrames(Connection connection) {
        if (connection != requestConnection) {
            requestConnection = connection;
            connection.claimMessage(new VenueDirectCancelEncoder()).sessionId(sessionIds.get(replyCount));
        }
        connection.flush();
        connection.poll(this);
    }
}
