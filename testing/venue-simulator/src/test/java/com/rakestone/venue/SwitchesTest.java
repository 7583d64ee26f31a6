package com.rakestone.venue;

import static com.rakestone.protocol.sbe.Side.BUY;
import static com.rakestone.protocol.sbe.Side.SELL;
import static com.rakestone.venue.VenueFixture.getPrice;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.Reason;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.List;
import org.junit.jupiter.api.Test;

class SwitchesTest {
    private VenueFixture venue;
    private FakeGateway gateway;

    @Test
    void backgroundOrdersFillOnlyWithinFiveTicksWhileNobodyIsConnected() {
        startVenue("background_orders_per_second=1000");
        gateway.sendOrder(1, BUY, 10, getPrice(-5))
                .sendOrder(2, BUY, 10, getPrice(-6))
                .sendOrder(3, SELL, 10, getPrice(5))
                .sendOrder(4, SELL, 10, getPrice(6))
                .receiveMessages();
        gateway.connection.close();

        venue.advanceMillis(1000);

        assertThat(venue.readRows(LedgerRowType.FILLED))
                .extracting(LedgerRow::getClientOrderId)
                .containsExactlyInAnyOrder(1L, 3L);
    }

    @Test
    void latencyDelaysReportsButNotStatusReplies() {
        startVenue("report_latency_us=5000");

        assertThat(gateway.sendRestingOrder(1).sendStatusQuery(1).receiveMessages())
                .containsExactly("STATUS 1=RECEIVED");
        venue.advanceMillis(4);
        assertThat(gateway.receiveMessages()).isEmpty();
        venue.advanceMillis(1);
        assertThat(gateway.receiveMessages()).containsExactly("#1 ACCEPTED order=1 request=1");
    }

    @Test
    void partialFillLeavesRemainderOpen() {
        startVenue("partial_fill_probability=1");

        gateway.sendOrder(1, BUY, 100, getPrice(1)).sendCancel(2, 1).receiveMessages();

        List<LedgerRow> rows = venue.readRows(LedgerRowType.FILLED, LedgerRowType.CANCELED);
        assertThat(rows).extracting(LedgerRow::getType).containsExactly(LedgerRowType.FILLED, LedgerRowType.CANCELED);
        assertThat(rows.get(0).getQuantity())
                .isBetween(1L, 99L)
                .isEqualTo(100 - rows.get(1).getQuantity());
    }

    @Test
    void orderPricedBeyondAllBackgroundOrdersFillsCompletelyInParts() {
        startVenue("partial_fill_probability=1");

        assertThat(gateway.sendOrder(1, BUY, 2, getPrice(6)).receiveMessages())
                .endsWith("#2 FILLED id=1 FUND ABC 1@100.05", "#3 FILLED id=1 FUND ABC 1@100.05");
    }

    @Test
    void fillPrecedesAccept() {
        startVenue("fill_before_accept_probability=1");

        assertThat(gateway.sendOrder(1, BUY, 10, getPrice(1)).receiveMessages())
                .containsExactly("#1 FILLED id=1 FUND ABC 10@100.01", "#2 ACCEPTED order=1 request=1");
    }

    @Test
    void priceImprovementFillsAtReferencePrice() {
        startVenue("price_improvement_probability=1");

        assertThat(gateway.sendOrder(1, SELL, 10, getPrice(-3)).receiveMessages())
                .endsWith("#2 FILLED id=1 FUND ABC 10@100");
    }

    @Test
    void rejectedOrderCountsAsProcessed() {
        startVenue("reject_probability=1");

        assertThat(gateway.sendRestingOrder(1).receiveMessages())
                .containsExactly("#1 REJECTED order=1 request=1 VENUE_REJECTED");
        assertThat(venue.connectGateway().sendLogon(1, 4, 1, 1).receiveMessages())
                .containsExactly("LOGON_ACCEPTED request=1 report=1 throttle=0");
    }

    @Test
    void unsolicitedCancelEndsOnlyOrdersThatAreStillOpen() {
        startVenue("unsolicited_cancel_probability=1");
        gateway.sendRestingOrder(1).sendCancel(2, 1).sendRestingOrder(3).receiveMessages();

        venue.advanceMillis(10);

        assertThat(gateway.receiveMessages()).containsExactly("#4 CANCELED order=3 request=0 VENUE_UNSOLICITED");
    }

    @Test
    void bustRepeatsExecutionWithLastIdOfFinishedOrder() {
        startVenue("bust_probability=1", "partial_fill_probability=1");
        gateway.sendOrder(1, BUY, 2, getPrice(1))
                .sendReplace(2, 1, 5, getPrice(-10))
                .sendCancel(3, 1)
                .receiveMessages();

        venue.advanceMillis(10);

        assertThat(gateway.receiveMessages()).containsExactly("#5 BUSTED id=2 FUND ABC 1@100.01");
        assertThat(venue.readRows(LedgerRowType.FILLED, LedgerRowType.BUSTED))
                .extracting(LedgerRow::getExecutionId)
                .containsExactly(3_000_000_000_001L, 3_000_000_000_001L);
    }

    @Test
    void throttleIsAnnouncedAndRejectsExcessOrdersButNoCancel() {
        venue = new VenueFixture("max_requests_per_second=2");
        gateway = venue.connectGateway().sendLogon(1, 3, 1, 0);

        assertThat(gateway.sendRestingOrder(1)
                        .sendRestingOrder(2)
                        .sendRestingOrder(3)
                        .sendCancel(4, 1)
                        .receiveMessages())
                .containsExactly(
                        "LOGON_ACCEPTED request=0 report=0 throttle=2",
                        "#1 ACCEPTED order=1 request=1",
                        "#2 ACCEPTED order=2 request=2",
                        "#3 REJECTED order=3 request=3 VENUE_THROTTLE",
                        "#4 CANCELED order=1 request=4 CANCEL_REQUESTED");
        venue.advanceMillis(500);
        assertThat(gateway.sendRestingOrder(5).receiveMessages()).containsExactly("#5 ACCEPTED order=5 request=5");
    }

    @Test
    void cancelOnDisconnectAppliesToCloseTakeoverAndRestart() {
        startVenue("cancel_on_disconnect=true");
        List<Runnable> disconnects =
                List.of(() -> gateway.connection.close(), () -> venue.logOn(1, 3), venue::restartVenue);
        int orderCount = 0;
        for (Runnable disconnect : disconnects) {
            gateway = venue.logOn(1, 3);
            gateway.sendRestingOrder(++orderCount).receiveMessages();
            disconnect.run();
            venue.advanceMillis(1);
            assertThat(venue.readRows(LedgerRowType.CANCELED))
                    .hasSize(orderCount)
                    .extracting(LedgerRow::getReason)
                    .containsOnly(Reason.VENUE_DISCONNECT);
        }
    }

    @Test
    void cancelOnDisconnectIgnoresFencedAndProbeConnections() {
        startVenue("cancel_on_disconnect=true");
        venue.logOn(1, 4).sendRestingOrder(1).receiveMessages();

        gateway.connection.close();
        venue.connectGateway().connection.close();
        venue.advanceMillis(1);

        assertThat(venue.readRows(LedgerRowType.CANCELED)).isEmpty();
    }

    private void startVenue(String... switches) {
        venue = new VenueFixture(switches);
        gateway = venue.logOn(1, 3);
    }
}
