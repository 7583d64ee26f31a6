package com.rakestone.venue;

import static com.rakestone.protocol.sbe.Side.BUY;
import static com.rakestone.protocol.sbe.Side.SELL;
import static com.rakestone.venue.VenueFixture.getPrice;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.List;
import org.junit.jupiter.api.Test;

class TradingTest {
    private final VenueFixture venue = new VenueFixture();
    private final FakeGateway gateway = venue.logOn(1, 3);

    @Test
    void crossingOrderFillsWithinFiveTicksOfReferencePrice() {
        gateway.sendOrder(1, BUY, 10, getPrice(0)).sendOrder(2, SELL, 20, getPrice(-50));

        assertThat(gateway.receiveMessages())
                .containsExactly(
                        "#1 ACCEPTED order=1 request=1",
                        "#2 FILLED id=1 FUND ABC 10@100",
                        "#3 ACCEPTED order=2 request=2",
                        "#4 FILLED id=2 FUND ABC 20@99.95");
    }

    @Test
    void repeatedRequestTradesAgain() {
        gateway.sendOrder(1, BUY, 10, getPrice(1)).nextRequestNumber = 1;
        gateway.sendOrder(1, BUY, 10, getPrice(1)).receiveMessages();

        assertThat(venue.readRows(LedgerRowType.FILLED))
                .extracting(LedgerRow::getExecutionId)
                .containsExactly(3_000_000_000_001L, 3_000_000_000_002L);
    }

    @Test
    void restingOrdersTradeInPriceThenTimeOrderBeforeWorseBackgroundOrders() {
        gateway.sendOrder(1, BUY, 10, getPrice(-2))
                .sendOrder(2, BUY, 10, getPrice(-1))
                .sendOrder(3, BUY, 10, getPrice(-1))
                .sendOrder(4, BUY, 10, getPrice(-4))
                .receiveMessages();

        assertThat(gateway.sendOrder(5, SELL, 35, getPrice(-3)).receiveMessages())
                .containsExactly(
                        "#5 ACCEPTED order=5 request=5",
                        "#6 FILLED id=2 FUND ABC 10@99.99",
                        "#7 FILLED id=5 FUND ABC 10@99.99",
                        "#8 FILLED id=3 FUND ABC 10@99.99",
                        "#9 FILLED id=5 FUND ABC 10@99.99",
                        "#10 FILLED id=1 FUND ABC 10@99.98",
                        "#11 FILLED id=5 FUND ABC 10@99.98",
                        "#12 FILLED id=5 FUND ABC 5@99.97");
    }

    @Test
    void replaceQuantityIncludesFillsAndLaterFillsUseItsId() {
        gateway.sendOrder(1, BUY, 100, getPrice(-1))
                .sendOrder(2, SELL, 40, getPrice(-1))
                .receiveMessages();

        gateway.sendReplace(3, 1, 40, getPrice(-1))
                .sendReplace(4, 1, 50, getPrice(1))
                .sendCancel(5, 1);

        assertThat(gateway.receiveMessages())
                .containsExactly(
                        "#5 REPLACE_REJECTED order=1 request=3 TOO_LATE",
                        "#6 REPLACED order=1 request=4",
                        "#7 FILLED id=4 FUND ABC 10@100.01",
                        "#8 CANCEL_REJECTED order=1 request=5 TOO_LATE");
    }

    @Test
    void postOnlyOrderOrReplaceThatWouldExecuteIsRejected() {
        gateway.instructions = OrderInstructions.NONE.withFlag(OrderInstructions.Field.POST_ONLY, true);
        gateway.sendOrder(1, BUY, 10, getPrice(0))
                .sendOrder(2, BUY, 10, getPrice(-1))
                .sendReplace(3, 2, 10, getPrice(1))
                .sendReplace(4, 2, 10, getPrice(-2));
        gateway.instructions = OrderInstructions.NONE;
        assertThat(gateway.sendOrder(5, SELL, 4, getPrice(-2)).receiveMessages())
                .containsExactly(
                        "#1 REJECTED order=1 request=1 VENUE_POST_ONLY",
                        "#2 ACCEPTED order=2 request=2",
                        "#3 REPLACE_REJECTED order=2 request=3 VENUE_POST_ONLY",
                        "#4 REPLACED order=2 request=4",
                        "#5 ACCEPTED order=5 request=5",
                        "#6 FILLED id=4 FUND ABC 4@99.98",
                        "#7 FILLED id=5 FUND ABC 4@99.98");
    }

    @Test
    void postOnlyOrderThatWouldExecuteAgainstRestingOrderIsRejected() {
        gateway.sendOrder(1, BUY, 10, getPrice(-1)).receiveMessages();
        venue.agent.updateSymbols(List.of(new SymbolDefinition("ABC", getPrice(-20), 100, 1, 1000)));
        gateway.instructions = OrderInstructions.NONE.withFlag(OrderInstructions.Field.POST_ONLY, true);
        assertThat(gateway.sendOrder(2, SELL, 10, getPrice(-1)).receiveMessages())
                .containsExactly("#2 REJECTED order=2 request=2 VENUE_POST_ONLY");
    }

    @Test
    void fillOrKillOrderNeedsItsWholeQuantityWithinItsLimit() {
        gateway.sendOrder(1, BUY, 10, getPrice(-1))
                .sendOrder(2, BUY, 10, getPrice(-2))
                .sendOrder(3, BUY, 10, getPrice(-2))
                .sendOrder(4, BUY, 10, getPrice(-3))
                .receiveMessages();
        venue.agent.updateSymbols(List.of(new SymbolDefinition("ABC", getPrice(-4), 100, 1, 1000)));
        gateway.timeInForce = TimeInForce.FOK;
        assertThat(gateway.sendOrder(5, SELL, 31, getPrice(-2)).receiveMessages())
                .containsExactly("#5 ACCEPTED order=5 request=5", "#6 CANCELED order=5 request=0 IOC_EXPIRED");
        assertThat(gateway.sendOrder(6, SELL, 30, getPrice(-2)).receiveMessages())
                .hasSize(7)
                .endsWith("#13 FILLED id=6 FUND ABC 10@99.98");
    }

    @Test
    void immediateOrCancelOrderDoesNotRest() {
        gateway.timeInForce = TimeInForce.IOC;

        assertThat(gateway.sendRestingOrder(1).receiveMessages())
                .containsExactly("#1 ACCEPTED order=1 request=1", "#2 CANCELED order=1 request=0 IOC_EXPIRED");
    }

    @Test
    void invalidOrdersAreRejectedAndBandEdgesAreAccepted() {
        gateway.sendOrder(1, SELL, 1, getPrice(1001))
                .sendOrder(2, BUY, 1, getPrice(-1001))
                .sendOrder(3, BUY, 0, getPrice(0))
                .sendOrder(4, BUY, 1, Long.MIN_VALUE);
        gateway.sendOrder(5, SELL, 1, getPrice(1000)).sendOrder(6, BUY, 1, getPrice(-1000));
        gateway.symbol = "UNLISTED";

        assertThat(gateway.sendRestingOrder(7).receiveMessages())
                .containsExactly(
                        "#1 REJECTED order=1 request=1 VENUE_PRICE_BAND",
                        "#2 REJECTED order=2 request=2 VENUE_PRICE_BAND",
                        "#3 REJECTED order=3 request=3 VENUE_REJECTED",
                        "#4 REJECTED order=4 request=4 VENUE_REJECTED",
                        "#5 ACCEPTED order=5 request=5",
                        "#6 ACCEPTED order=6 request=6",
                        "#7 REJECTED order=7 request=7 VENUE_REJECTED");
    }

    @Test
    void orderOutsideMovedBandExecutesAtBandEdge() {
        gateway.sendRestingOrder(1).receiveMessages();
        venue.agent.updateSymbols(List.of(new SymbolDefinition("ABC", 500_000, 100, 1, 1000)));

        assertThat(gateway.sendOrder(2, SELL, 100, 500_000).receiveMessages())
                .endsWith("#3 FILLED id=1 FUND ABC 100@55", "#4 FILLED id=2 FUND ABC 100@55");
    }

    @Test
    void distantOrdersKeepTimePriorityUntilReferencePriceApproaches() {
        gateway.sendRestingOrder(1)
                .sendRestingOrder(2)
                .sendCancel(3, 1)
                .sendRestingOrder(4)
                .receiveMessages();
        venue.agent.updateSymbols(List.of(new SymbolDefinition("ABC", getPrice(-8), 100, 1, 1000)));

        gateway.sendRestingOrder(5).sendOrder(6, SELL, 300, getPrice(-10)).receiveMessages();

        assertThat(venue.readRows(LedgerRowType.FILLED))
                .extracting(LedgerRow::getClientOrderId)
                .containsExactly(2L, 6L, 4L, 6L, 5L, 6L);
    }

    @Test
    void endOfDayExpiresOnlyItsSessionsOrders() {
        venue.logOn(2, 3).sendRestingOrder(7).receiveMessages();

        assertThat(gateway.sendRestingOrder(1).sendEndOfDay().receiveMessages())
                .endsWith("#2 CANCELED order=1 request=0 DAY_EXPIRED", "#3 DAY_CLOSED order=0 request=2");
        assertThat(venue.readRows(LedgerRowType.CANCELED)).hasSize(1);
    }

    @Test
    void directCancelIsReportedAtNextLogon() {
        venue.logOn(2, 3).sendRestingOrder(7).sendRestingOrder(8).receiveMessages();
        gateway.sendRestingOrder(1).receiveMessages();
        gateway.connection.close();
        FakeGateway operator = venue.connectTo("operator", venue.options.cancelPort());

        assertThat(operator.sendDirectCancel(2).sendDirectCancel(0).receiveMessages())
                .containsExactly("DIRECT_CANCEL count=2", "DIRECT_CANCEL count=1");
        assertThat(venue.connectGateway().sendLogon(1, 3, 2, 1).receiveMessages())
                .containsExactly(
                        "LOGON_ACCEPTED request=1 report=3 throttle=0",
                        "#2 CANCELED order=1 request=0 VENUE_DIRECT_CANCEL",
                        "#3 SESSION_DOWN order=0 request=0 VENUE_DIRECT_CANCEL");
    }
}
