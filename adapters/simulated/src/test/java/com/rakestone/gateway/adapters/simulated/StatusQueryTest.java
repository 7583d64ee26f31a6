package com.rakestone.gateway.adapters.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.VenueStatusReplyEncoder;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class StatusQueryTest {
    @Test
    void truncatedReplyAtTheEndOfTheReceiveBufferIsMalformed() {
        UnsafeBuffer receiveBuffer = new UnsafeBuffer(new byte[16]);

        assertThat(StatusQuery.isWellFormedReply(receiveBuffer, 15, 1)).isFalse();
    }

    @Test
    void replyMustHoldExactlyTheRowsThatItDeclares() {
        VenueStatusReplyEncoder reply = new VenueStatusReplyEncoder().wrap(new ExpandableArrayBuffer(), 0);
        VenueStatusReplyEncoder.RequestsEncoder rows = reply.requestsCount(2);

        rows.next();
        assertThat(StatusQuery.isWellFormedReply(reply.buffer(), 0, reply.encodedLength()))
                .isFalse();

        rows.next();
        assertThat(StatusQuery.isWellFormedReply(reply.buffer(), 0, reply.encodedLength()))
                .isTrue();
    }
}
