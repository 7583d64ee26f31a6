package com.rakestone.replication.peer;

import com.rakestone.protocol.sbe.FenceNoticeDecoder;
import com.rakestone.protocol.sbe.FenceNoticeEncoder;
import com.rakestone.replication.Membership;
import com.rakestone.replication.Quorum;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.TransportContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Both ends of the fence around a lost site. A promoted standby keeps connecting to the former voters' addresses, and sends
 * its epoch to any process that listens there. A FIX venue knows no epochs, so it cannot tell them. See journal/promotion.md.
 */
public final class SiteFence implements AutoCloseable {
    private static final BufferSizes BUFFER_SIZES = new BufferSizes(1024, 1024);

    /** One for each replica of the other site, and as many that were never closed. */
    private static final int MAX_INBOUND_COUNT = 2 * Quorum.MAX_MEMBER_COUNT;

    private final FenceNoticeEncoder encoder =
            new FenceNoticeEncoder().wrap(new UnsafeBuffer(new byte[FenceNoticeEncoder.BLOCK_LENGTH]), 0);
    private final FenceNoticeDecoder decoder = new FenceNoticeDecoder();
    private final List<Connection> inboundConnections = new ArrayList<>();
    private final List<Dialer> dialers;

    private final LongSupplier promisedEpoch;
    private final LongConsumer noticeHandler;

    /** {@code noticeHandler} receives the epoch of each replica that fences this one's address. */
    public SiteFence(
            Membership membership,
            TransportContext transport,
            long retryIntervalNs,
            LongSupplier promisedEpoch,
            LongConsumer noticeHandler) {
        this.promisedEpoch = promisedEpoch;
        this.noticeHandler = noticeHandler;
        dialers = membership.fencedAddresses().stream()
                .map(address -> new Dialer(
                        transport, address, membership.deriveFenceCredential(), BUFFER_SIZES, retryIntervalNs))
                .toList();
    }

    void acceptConnection(Connection connection) {
        if (inboundConnections.size() == MAX_INBOUND_COUNT) {
            inboundConnections.remove(0).close("too many fence connections are open");
        }
        inboundConnections.add(connection);
    }

    /** A primary leaves the notices to its standbys, so that no connection attempt delays an order. */
    void poll(long nowNs, boolean isPrimary) {
        for (int index = 0; index < dialers.size(); index++) {
            Dialer dialer = dialers.get(index);
            Connection connection = isPrimary ? null : dialer.poll(nowNs);
            if (connection != null) {
                sendNotice(connection);
            } else if (isPrimary && !dialer.isIdle()) {
                dialer.reset();
            }
        }
        for (int index = inboundConnections.size() - 1; index >= 0; index--) {
            Connection connection = inboundConnections.get(index);
            connection.poll((type, buffer, offset, length) -> onFrame(connection, type, buffer, offset, length));
            if (!connection.isOpen()) {
                inboundConnections.remove(index);
            }
        }
    }

    @Override
    public void close() {
        dialers.forEach(Dialer::close);
        inboundConnections.forEach(Connection::close);
    }

    /** Each notice has its own connection, so a host that loses power leaves none open, and its next process gets one too. */
    private void sendNotice(Connection connection) {
        encoder.promisedEpoch(promisedEpoch.getAsLong());
        if (connection.offer(FenceNoticeEncoder.TEMPLATE_ID, encoder.buffer(), 0, FenceNoticeEncoder.BLOCK_LENGTH)) {
            connection.flush();
        }
        connection.close("the fence notice was sent");
    }

    private boolean onFrame(Connection connection, int type, DirectBuffer buffer, int offset, int length) {
        if (type != FenceNoticeDecoder.TEMPLATE_ID || length < FenceNoticeDecoder.BLOCK_LENGTH) {
            connection.refuseFrame(type, length);
        } else {
            noticeHandler.accept(decoder.wrap(buffer, offset, FenceNoticeDecoder.BLOCK_LENGTH, 0)
                    .promisedEpoch());
            connection.close("the fence notice has arrived");
        }
        return true;
    }
}
