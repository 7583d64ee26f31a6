package com.rakestone.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.VenueNewOrderEncoder;
import com.rakestone.protocol.sbe.VenueStatusQueryEncoder;
import com.rakestone.transport.Dialer;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class FencingTest {
    private final VenueFixture venue = new VenueFixture();

    /** The old primary's order is still unread when the new primary asks about it. It is fenced, and arrives once. */
    @Test
    void unreadOrderOfOldPrimaryIsFenced() {
        FakeGateway oldPrimary = venue.connectTo("old", venue.options.tradePort());
        oldPrimary.sendLogon(1, 3, 1, 0).receiveMessages();
        venue.network.getLink("old", "venue").setBlocked(true);
        oldPrimary.sendRestingOrder(1).receiveMessages();

        FakeGateway newPrimary = venue.logOn(1, 4);
        assertThat(newPrimary.sendStatusQuery(1).receiveMessages()).containsExactly("STATUS 1=NOT_RECEIVED");
        venue.network.unblockAllLinks();

        assertThat(newPrimary.sendRestingOrder(1).receiveMessages()).containsExactly("#1 ACCEPTED order=1 request=1");
        assertThat(venue.readRows(LedgerRowType.NEW, LedgerRowType.FENCED))
                .extracting(LedgerRow::getType, LedgerRow::getEpoch, LedgerRow::getClientOrderId)
                .containsExactly(tuple(LedgerRowType.FENCED, 3L, 1L), tuple(LedgerRowType.NEW, 4L, 1L));
    }

    /** A resumed primary sends on its old connection, then logs on again. Each attempt is refused explicitly. */
    @Test
    void resumedPrimaryIsRefusedOnOldAndNewConnections() {
        FakeGateway oldPrimary = venue.logOn(1, 3);
        venue.logOn(1, 4).sendRestingOrder(1).receiveMessages();

        oldPrimary
                .sendRestingOrder(2)
                .sendCancel(3, 1)
                .sendReplace(4, 1, 50, VenueFixture.getPrice(-10))
                .sendEndOfDay()
                .sendStatusQuery(1);
        assertThat(oldPrimary.receiveMessages()).containsExactly("LOGON_REFUSED epoch=4");
        assertThat(venue.connectGateway()
                        .sendLogon(1, 3, 2, 0)
                        .sendRestingOrder(5)
                        .receiveMessages())
                .containsExactly("LOGON_REFUSED epoch=4");

        assertThat(venue.readRows(LedgerRowType.FENCED))
                .extracting(LedgerRow::getClientOrderId)
                .containsExactly(2L, 3L, 4L, 0L, 0L, 5L);
        assertThat(venue.readRows(LedgerRowType.LOGON_REFUSED))
                .extracting(LedgerRow::getEpoch)
                .containsExactly(3L);
        assertThat(venue.readRows())
                .filteredOn(row -> row.getType().isArrival())
                .hasSize(1);
    }

    @Test
    void logonAtEqualEpochFencesEarlierConnectionUnlessItsNumberIsLower() {
        FakeGateway first = venue.logOn(1, 3);
        FakeGateway third = venue.connectGateway().sendLogon(1, 3, 3, 0);
        third.receiveMessages();

        assertThat(first.sendRestingOrder(1).receiveMessages()).containsExactly("LOGON_REFUSED epoch=3");
        assertThat(venue.connectGateway().sendLogon(1, 3, 2, 0).receiveMessages())
                .containsExactly("LOGON_REFUSED epoch=3");
        assertThat(third.sendRestingOrder(1).receiveMessages()).containsExactly("#1 ACCEPTED order=1 request=1");
    }

    @Test
    void secondLogonOnOneConnectionIsRefused() {
        assertThat(venue.logOn(1, 3).sendLogon(1, 6, 1, 0).receiveMessages()).containsExactly("LOGON_REFUSED epoch=3");
    }

    @Test
    void sessionsHaveIndependentEpochsAndOrders() {
        FakeGateway first = venue.logOn(1, 9);
        FakeGateway second = venue.logOn(2, 3);

        assertThat(first.sendRestingOrder(1).receiveMessages()).containsExactly("#1 ACCEPTED order=1 request=1");
        assertThat(second.sendCancel(2, 1).receiveMessages())
                .containsExactly("#1 CANCEL_REJECTED order=1 request=1 TOO_LATE");
    }

    @Test
    void heartbeatNeedsNoLogonButRequestDoes() {
        FakeGateway standby = venue.connectGateway();

        assertThat(standby.sendHeartbeat().receiveMessages()).containsExactly("HEARTBEAT");
        standby.sendRestingOrder(1).receiveMessages();

        assertThat(standby.connection.getRefusalReason()).isEqualTo(RefusalReason.MALFORMED_FRAME);
        assertThat(venue.readRows()).map(LedgerRow::getType).containsExactly(LedgerRowType.STARTED);
    }

    @Test
    void cancelKeyCanNeitherTradeNorFence() {
        FakeGateway operator = venue.connectTo("operator", venue.options.cancelPort());
        operator.sendLogon(1, 9, 1, 0).receiveMessages();
        Dialer dialer = venue.dialPort(
                "operator",
                venue.options.tradePort().address(),
                venue.options.cancelPort().credential());

        assertThat(operator.connection.getRefusalReason()).isEqualTo(RefusalReason.MALFORMED_FRAME);
        assertThat(dialer.getLastRefusal()).isEqualTo(RefusalReason.NOT_AUTHORIZED);
        assertThat(venue.readRows()).map(LedgerRow::getType).containsExactly(LedgerRowType.STARTED);
    }

    @Test
    void malformedFrameClosesOnlyItsConnection() {
        List<Consumer<FakeGateway>> malformedSends = List.of(
                gateway -> gateway.sendOrder(1, Side.NULL_VAL, 1, 1),
                gateway -> gateway.sendStatusQuery(2, 1),
                gateway -> gateway.sendDirectCancel(0),
                gateway -> gateway.connection.claim(VenueStatusQueryEncoder.TEMPLATE_ID, 1),
                gateway -> gateway.connection.claim(VenueNewOrderEncoder.TEMPLATE_ID, 3));
        FakeGateway otherSession = venue.logOn(2, 3);
        for (Consumer<FakeGateway> malformedSend : malformedSends) {
            FakeGateway gateway = venue.logOn(1, 3);
            malformedSend.accept(gateway);
            gateway.receiveMessages();
            assertThat(gateway.connection.getRefusalReason()).isEqualTo(RefusalReason.MALFORMED_FRAME);
        }

        assertThat(otherSession.sendRestingOrder(1).receiveMessages()).containsExactly("#1 ACCEPTED order=1 request=1");
    }
}
