package com.rakestone.gateway.adapters.simulated;

import com.rakestone.gateway.session.SessionEndpoint;
import com.rakestone.gateway.session.SessionProbe;
import com.rakestone.protocol.sbe.VenueSessionQueryEncoder;
import com.rakestone.protocol.sbe.VenueSessionReplyDecoder;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.TransportContext;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Asks a simulated venue for a session's counters. */
final class SimulatedProbe implements SessionProbe {
    private static final BufferSizes BUFFER_SIZES = new BufferSizes(1024, 1024);
    private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final int sessionId;
    private final @Nullable Dialer dialer;
    private boolean isQuerySent;
    private @Nullable Counters counters;

    SimulatedProbe(TransportContext transport, SessionEndpoint endpoint) {
        sessionId = endpoint.sessionId();
        dialer = endpoint.address() == null
                ? null
                : new Dialer(transport, endpoint.address(), endpoint.credential(), BUFFER_SIZES, RETRY_INTERVAL_NS);
    }

    @Override
    public @Nullable Counters pollCounters(long nowNs) {
        Connection connection = dialer == null ? null : dialer.poll(nowNs);
        if (connection != null) {
            if (!isQuerySent) {
                connection.claimMessage(new VenueSessionQueryEncoder()).sessionId(sessionId);
            }
            connection.flush();
            connection.poll(this::onFrame);
        }
        isQuerySent = connection != null;
        return counters;
    }

    @Override
    public String getLastFailure() {
        return dialer == null ? "its address is unknown" : dialer.getLastFailure();
    }

    @Override
    public void close() {
        CloseHelper.close(dialer);
    }

    private boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        if (type == VenueSessionReplyDecoder.TEMPLATE_ID && length >= VenueSessionReplyDecoder.BLOCK_LENGTH) {
            VenueSessionReplyDecoder reply = new VenueSessionReplyDecoder().wrap(buffer, offset, length, 0);
            counters = new Counters(reply.epoch(), reply.lastRequestNumber());
        }
        return true;
    }
}
