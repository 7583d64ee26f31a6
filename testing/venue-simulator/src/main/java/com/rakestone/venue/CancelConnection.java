package com.rakestone.venue;

import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueDirectCancelDecoder;
import com.rakestone.protocol.sbe.VenueDirectCancelReplyEncoder;
import com.rakestone.transport.Connection;
import com.rakestone.venue.market.Market;
import com.rakestone.venue.market.VenueState;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection to the cancel port. It can cancel orders, but can neither trade nor fence. */
final class CancelConnection extends VenueConnection {
    private static final Logger LOG = LoggerFactory.getLogger(CancelConnection.class);

    CancelConnection(Connection connection, VenueState state, Market market, NanoClock clock) {
        super(connection, state, market, clock);
    }

    @Override
    boolean handleFrame(int type, DirectBuffer buffer, int offset, int length) {
        if (type != VenueDirectCancelDecoder.TEMPLATE_ID || length < VenueDirectCancelDecoder.BLOCK_LENGTH) {
            refuseFrame(type, length);
            return true;
        }
        int replyOffset =
                connection.claim(VenueDirectCancelReplyEncoder.TEMPLATE_ID, VenueDirectCancelReplyEncoder.BLOCK_LENGTH);
        if (replyOffset == Connection.BACK_PRESSURED) {
            return false;
        }
        int sessionId = new VenueDirectCancelDecoder()
                .wrap(buffer, offset, length, VenueDirectCancelDecoder.SCHEMA_VERSION)
                .sessionId();
        int canceledCount = market.cancelOrders(sessionId, Reason.VENUE_DIRECT_CANCEL);
        market.blockSessions(sessionId);
        new VenueDirectCancelReplyEncoder()
                .wrap(connection.getSendBuffer(), replyOffset)
                .canceledCount(canceledCount);
        LOG.warn("Direct cancel: sessionId={} canceledCount={}", sessionId, canceledCount);
        return true;
    }
}
