package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The orders of a detached session may still work at its venue. */
class DetachedOrderTrackingTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void killCountsTheDetachedOrdersInItsScope(boolean isSequenced) {
        EngineFixture fixture =
                detachOrder(isSequenced, buy(1, 10, 20).withStrategy(2).withNames("OTHER", "XYZ"));

        assertThat(Stream.of(
                        HaltTarget.FIRM,
                        HaltTarget.ofAccount("OTHER"),
                        HaltTarget.ofSymbol("XYZ"),
                        HaltTarget.ofStrategy(2),
                        HaltTarget.ofVenue(1)))
                .allMatch(target -> findOpenOrders(fixture, target).orderCount() == 1);
        assertThat(Stream.of(
                        HaltTarget.ofAccount("MAIN"),
                        HaltTarget.ofSymbol("ABC"),
                        HaltTarget.ofStrategy(1),
                        HaltTarget.ofVenue(2)))
                .allMatch(target -> findOpenOrders(fixture, target).orderCount() == 0);
        assertThat(findOpenOrders(fixture, HaltTarget.FIRM).sample())
                .extracting(ResultData.OpenOrder::openQuantity)
                .containsExactly(10L);
    }

    @Test
    void detachedBuyFollowsTheHighestRate() {
        EngineFixture fixture = detachOrder(false, buy(1, 10, 20));
        for (int rate : List.of(3, 1, 3, 2)) {
            fixture.applyCommand(new Command.SetExchangeRate("EUR", rate * Valuation.UNIT));
            assertThat(fixture.getExposure().workingNotional()).isEqualTo(600);
        }
    }

    @Test
    void detachedSellFollowsTheBand() {
        EngineFixture fixture = detachOrder(false, sell(1, 10, 20));
        fixture.applyCommand(new Command.SetReferencePrices(Map.of("XYZ", 40L)));
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(600);
    }

    @Test
    void lateFillOfAFinishedOrderReleasesNoDetachedOrder() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 10);
        venue.openOrder(2, 10);
        venue.link.receive(InboundType.CANCELED, 1, Reason.VENUE_UNSOLICITED);
        venue.fixture.applyCommand(new Command.CloseDay());
        venue.fixture.applyCommand(new Command.DetachSessions(1));

        venue.sendFill(1, 71, 10, 10, 0);
        assertThat(venue.getWorkingNotional()).isEqualTo(200);
        venue.sendFill(2, 72, 4, 4, 6);
        assertThat(venue.getWorkingNotional()).isEqualTo(120);
    }

    @Test
    void fillOfACheapDetachedOrderReleasesNoMoreThanItsValue() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 10);
        venue.fixture.submitOrder(buy(2, 10, 30));
        venue.fixture.applyCommand(new Command.CloseDay());
        venue.fixture.applyCommand(new Command.DetachSessions(1));

        venue.sendFill(1, 71, 10, 10, 0);
        assertThat(venue.getWorkingNotional()).isEqualTo(300);
    }

    @Test
    void rejectWithOnlyTheCancelsIdReleasesADetachedOrder() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 10);
        venue.fixture.applyCommand(new Command.CloseDay());
        venue.fixture.applyCommand(new Command.DetachSessions(1));
        venue.link.fireTimer(200);
        venue.takeRequests();
        long cancelId =
                FixOrderId.computeGatewayCancelId(1, venue.cancels.get(0).getSequenceNumber());

        venue.link.receive(InboundType.CANCEL_REJECTED, cancelId, message -> {
            message.hasOrderState = true;
            message.strategyId = FixOrderId.GATEWAY_STRATEGY_ID;
            message.reason = Reason.UNKNOWN_ORDER;
        });
        venue.link.fireTimer(200);
        assertThat(venue.getWorkingNotional()).isZero();
    }

    @Test
    void detachedOrderThatHasFilledNeedsNoCancel() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 10);
        venue.fixture.applyCommand(new Command.CloseDay());
        venue.fixture.applyCommand(new Command.DetachSessions(1));

        venue.sendFill(1, 71, 10, 10, 0);
        assertThat(venue.passTimeouts(1)).isEmpty();
        assertThat(findOpenOrders(venue.fixture, HaltTarget.FIRM).orderCount()).isZero();
    }

    @Test
    void fillUnderTheIdOfADetachedOrdersCancelIsBookedToThatOrder() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 10);
        venue.fixture.applyCommand(new Command.CloseDay());
        venue.fixture.applyCommand(new Command.DetachSessions(1));
        venue.link.fireTimer(200);
        venue.takeRequests();
        long cancelId =
                FixOrderId.computeGatewayCancelId(1, venue.cancels.get(0).getSequenceNumber());

        EventAssertions.assertEvents(
                venue.sendReport(
                        InboundType.FILLED,
                        cancelId,
                        VenueOrderStatus.PENDING_CANCEL,
                        4,
                        6,
                        venue.setTerms(71, 0, 4)
                                .andThen(message -> message.strategyId = FixOrderId.GATEWAY_STRATEGY_ID)),
                "FILLED 1");
        assertThat(venue.getWorkingNotional()).isEqualTo(120);
    }

    private static EngineFixture detachOrder(boolean isSequenced, TestOrder order) {
        EngineFixture fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        fixture.applyCommand(new Command.ApplySymbols(List.of(
                new SymbolDefinition("XYZ", 20, 1, 1, 5000)
                        .withValuation(new Valuation(Prices.SCALE, "EUR", Valuation.UNIT)),
                new SymbolDefinition("ABC", 20, 1, 1, 5000))));
        if (isSequenced) {
            new SequencedLink(fixture).logOn();
        }
        fixture.submitOrder(order);
        fixture.applyCommand(new Command.CloseDay());
        fixture.applyCommand(new Command.DetachSessions(1));
        return fixture;
    }

    private static ResultData.OpenOrders findOpenOrders(EngineFixture fixture, HaltTarget target) {
        return (ResultData.OpenOrders)
                fixture.applyCommand(new Command.QueryOpenOrders(target)).data();
    }
}
