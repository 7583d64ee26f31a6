package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.InvalidOrders;
import com.rakestone.protocol.OrderFeature;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.OrderType;
import com.rakestone.protocol.PegType;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.VenueFeatures;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.protocol.sbe.VenueFeaturesEntryEncoder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OrderTypeTest {
    private static final OrderInstructions MARKET = OrderInstructions.NONE.withOrderType(OrderType.MARKET);
    private static final OrderInstructions STOP =
            OrderInstructions.NONE.withOrderType(OrderType.STOP).withStopPrice(22);
    private static final OrderInstructions PEGGED = OrderInstructions.NONE.withPeg(PegType.MIDPOINT, 0);

    private final EngineFixture fixture = new EngineFixture();

    @BeforeEach
    void allowEveryFeature() {
        declareFeatures(OrderFeature.toMask(List.of(OrderFeature.values())));
    }

    @Test
    void marketOrderIsSentAndReservedAtTheLastTickOfTheBand() {
        fixture.applyCommand(new Command.ApplySymbols(List.of(new SymbolDefinition("XYZ", 20, 4, 1, 5000))));
        SequencedLink link = logOn();
        fixture.setLimit(LimitType.MAX_GROSS_NOTIONAL, 10 * 28 + 10 * 30);

        Event ack = submitOrder(buy(1, 10, 0), MARKET);
        assertThat(ack.price).isEqualTo(28);
        assertThat(OrderKeys.hasProtectionPrice(ack.getOrderKey())).isTrue();
        assertThat(submitOrder(sell(2, 11, 0), STOP.withStopPrice(16)).reason).isEqualTo(Reason.NOTIONAL_LIMIT);
        assertThat(submitOrder(sell(3, 10, 0), STOP.withStopPrice(16)).price).isEqualTo(12);

        assertThat(takeSentPrices(link)).containsExactly(28L, 12L);
    }

    @Test
    void marketSellCountsAtTheTopOfTheBandForTheOrderLimit() {
        fixture.setLimit(LimitType.MAX_ORDER_NOTIONAL, 300);
        assertThat(submitOrder(sell(1, 11, 0), MARKET).reason).isEqualTo(Reason.ORDER_LIMIT);
        assertThat(submitOrder(sell(2, 10, 0), MARKET).reason).isEqualTo(Reason.NONE);
        assertThat(fixture.replaceOrder(sell(3, 11, 0), 2).reason).isEqualTo(Reason.ORDER_LIMIT);
    }

    @Test
    void onlyAnUnprotectedBuyFollowsARisingBand() {
        submitOrder(buy(1, 1, 0), STOP);
        submitOrder(buy(2, 100, 0), STOP.withUnprotected(true));
        assertThat(getWorkingNotional()).isEqualTo(30 + 100 * 30);

        moveBand(40);
        assertThat(getWorkingNotional()).isEqualTo(30 + 100 * 60);

        moveBand(20);
        fixture.replaceOrder(buy(3, 50, 0), 2);
        fixture.getVenue(1).confirmRequests();
        assertThat(getWorkingNotional()).isEqualTo(30 + 50 * 60);
    }

    @Test
    void detachedUnprotectedBuyFollowsARisingBand() {
        logOn();
        submitOrder(buy(1, 100, 0), STOP.withUnprotected(true));
        fixture.applyCommand(new Command.CloseDay());
        fixture.applyCommand(new Command.DetachSessions(1));

        moveBand(40);

        assertThat(getWorkingNotional()).isEqualTo(100 * 60);
    }

    @Test
    void replaceKeepsTheProtectionPrice() {
        SequencedLink link = logOn();
        submitOrder(buy(1, 10, 0), STOP);
        assertThat(takeSentPrices(link)).containsExactly(30L);
        link.receive(InboundType.ACCEPTED, 1);
        moveBand(24);

        assertThat(fixture.replaceOrder(buy(2, 20, 0), 1).reason).isEqualTo(Reason.NONE);
        assertThat(takeSentPrices(link)).containsExactly(30L);
        link.receive(InboundType.REPLACED, 2);
        assertThat(fixture.replaceOrder(buy(3, 15, 30), 1).reason).isEqualTo(Reason.NONE);
        assertInvalid(fixture.replaceOrder(buy(4, 15, 25), 1), InvalidOrders.REPLACED_PROTECTION_PRICE);
        assertThat(takeSentPrices(link)).containsExactly(30L);

        moveBand(16);
        assertThat(fixture.replaceOrder(buy(5, 16, 0), 1).reason).isEqualTo(Reason.INVALID_ORDER);
        assertThat(fixture.replaceOrder(buy(6, 14, 0), 1).reason).isEqualTo(Reason.NONE);
    }

    @ParameterizedTest
    @EnumSource
    void orderWithAFeatureThatItsVenueLacksIsDenied(OrderFeature feature) {
        declareFeatures(~feature.getBit());
        Event denial = submitOrderWith(1, feature);
        assertInvalid(denial, InvalidOrders.UNSUPPORTED_FEATURE);
        assertThat(denial.describeCause()).endsWith("lacks [" + feature + "]");

        declareFeatures(feature.getBit() | OrderFeature.MARKET.getBit());
        assertThat(submitOrderWith(2, feature).reason).isEqualTo(Reason.NONE);
    }

    @Test
    void venueThatHasNeverConnectedHasNoFeatures() {
        assertThat(submitOrder(buy(1, 10, 0).withVenue(2), MARKET).reason).isEqualTo(Reason.SESSION_DOWN);
    }

    @Test
    void invalidTermsAreDeniedWithTheirCause() {
        fixture.applyCommand(new Command.ApplySymbols(List.of(new SymbolDefinition("XYZ", 20, 2, 5, 5000))));
        assertInvalid(submitOrder(buy(1, 10, 20), MARKET), InvalidOrders.CONFLICTING_TERMS);
        assertInvalid(submitOrder(buy(2, 10, 0), MARKET.withStopPrice(20)), InvalidOrders.CONFLICTING_TERMS);
        assertInvalid(
                submitOrder(buy(3, 10, 0), MARKET.withOrderType(OrderType.STOP)), InvalidOrders.CONFLICTING_TERMS);
        assertInvalid(submitOrder(buy(4, 10, 20), PEGGED.withUnprotected(true)), InvalidOrders.CONFLICTING_TERMS);
        assertInvalid(submitOrder(buy(5, 10, 20), PEGGED.withDisplayQuantity(15)), InvalidOrders.CONFLICTING_TERMS);
        assertInvalid(submitOrder(buy(6, 10, 20), PEGGED, TimeInForce.AT_THE_OPEN), InvalidOrders.CONFLICTING_TERMS);
        assertInvalid(submitOrder(buy(7, 10, 0), STOP.withStopPrice(32)), InvalidOrders.INVALID_STOP_PRICE);
        assertInvalid(submitOrder(buy(8, 10, 0), STOP.withStopPrice(8)), InvalidOrders.INVALID_STOP_PRICE);
        assertInvalid(submitOrder(buy(9, 10, 0), STOP.withStopPrice(21)), InvalidOrders.INVALID_STOP_PRICE);
        assertInvalid(submitOrder(buy(10, 10, 0), STOP.withDisplayQuantity(4)), InvalidOrders.INVALID_DISPLAY_QUANTITY);
        assertThat(getWorkingNotional()).isZero();
    }

    @Test
    void waitingOrdersCountForSelfTradePrevention() {
        fixture.setLimit(LimitType.PREVENT_SELF_TRADES, 1);
        submitOrder(buy(1, 5, 0), STOP, TimeInForce.IOC);
        assertThat(fixture.submitOrder(sell(2, 5, 30)).reason).isEqualTo(Reason.SELF_TRADE);

        fixture.applyRequest(
                fixture.prepareOrder(buy(3, 5, 15).withNames("MAIN", "ABC")).timeInForce(TimeInForce.AT_THE_CLOSE));
        assertThat(submitOrder(sell(4, 5, 0).withNames("MAIN", "ABC"), MARKET).reason)
                .isEqualTo(Reason.SELF_TRADE);
        assertInvalid(submitOrder(buy(5, 5, 0), MARKET.withUnprotected(true)), InvalidOrders.UNPROTECTED_SELF_TRADE);
    }

    @Test
    void venueMayRestateAPeggedOrderOnlyWithinItsLimit() {
        SequencedLink link = logOn();
        submitOrder(buy(1, 10, 25), PEGGED);
        link.receive(InboundType.ACCEPTED, 1);

        assertThat(link.receive(InboundType.RESTATED, 1, message -> message.price = 18))
                .isEmpty();
        link.receive(InboundType.RESTATED, 1, message -> message.price = 25);
        assertThat(getWorkingNotional()).isEqualTo(250);
        assertThat(fixture.getActiveAlarms()).isEmpty();

        link.receive(InboundType.RESTATED, 1, message -> message.price = 26);
        assertThat(fixture.getActiveAlarms()).contains(Alarm.Kind.VENUE_BREAK);
    }

    @ParameterizedTest
    @EnumSource(names = {"DAY", "IOC", "FOK", "AT_THE_OPEN", "AT_THE_CLOSE"})
    void ackHasTheTimeInForce(TimeInForce timeInForce) {
        Event ack = fixture.applyRequest(
                fixture.prepareOrder(buy(1, 5, 15).withNames("MAIN", "ABC")).timeInForce(timeInForce));
        assertThat(OrderKeys.getTimeInForce(ack.getOrderKey())).isEqualTo(timeInForce);
        assertThat(OrderKeys.getSymbolId(ack.getOrderKey())).isEqualTo(1);
    }

    private Event submitOrderWith(long id, OrderFeature feature) {
        TestOrder limitOrder = buy(id, 10, 20);
        return switch (feature) {
            case MARKET -> submitOrder(buy(id, 10, 0), MARKET);
            case STOP -> submitOrder(buy(id, 10, 0), STOP);
            case STOP_LIMIT -> submitOrder(limitOrder, STOP.withOrderType(OrderType.STOP_LIMIT));
            case UNPROTECTED -> submitOrder(buy(id, 10, 0), MARKET.withUnprotected(true));
            case AT_THE_OPEN, AT_THE_CLOSE ->
                fixture.applyRequest(fixture.prepareOrder(limitOrder).timeInForce(TimeInForce.valueOf(feature.name())));
            case DISPLAY_QUANTITY -> submitOrder(limitOrder, OrderInstructions.NONE.withDisplayQuantity(5));
            case PRIMARY_PEG -> submitOrder(limitOrder, PEGGED.withPeg(PegType.PRIMARY, -1));
            case MARKET_PEG -> submitOrder(limitOrder, PEGGED.withPeg(PegType.MARKET, 1));
            case MIDPOINT_PEG -> submitOrder(limitOrder, PEGGED);
        };
    }

    private Event submitOrder(TestOrder order, OrderInstructions instructions) {
        return submitOrder(order, instructions, TimeInForce.DAY);
    }

    private Event submitOrder(TestOrder order, OrderInstructions instructions, TimeInForce timeInForce) {
        return fixture.applyFrame(
                        EngineFixture.encodeOrder(fixture.prepareOrder(order).timeInForce(timeInForce), instructions))
                .get(0);
    }

    private void declareFeatures(int featureMask) {
        fixture.applyEntry(new VenueFeatures(featureMask)
                .encodeFields(new VenueFeaturesEntryEncoder().wrap(fixture.body, 0))
                .sessionId(1));
    }

    private SequencedLink logOn() {
        SequencedLink link = new SequencedLink(fixture);
        link.logOn();
        return link;
    }

    private void moveBand(long referencePrice) {
        fixture.applyCommand(new Command.SetReferencePrices(Map.of("XYZ", referencePrice)));
    }

    private long getWorkingNotional() {
        return fixture.getExposure().workingNotional();
    }

    private static List<Long> takeSentPrices(SequencedLink link) {
        return link.takeOutput().stream()
                .filter(message -> message.hasRequest())
                .map(message -> RequestRecord.getPrice(message.getWords(), message.getOffset()))
                .toList();
    }

    private static void assertInvalid(Event event, int cause) {
        assertThat(event.type).isEqualTo(EventType.DENIED);
        assertThat(event.reason).isEqualTo(Reason.INVALID_ORDER);
        assertThat(event.usedAmount).isEqualTo(cause);
        assertThat(event.describeCause()).isNotEmpty();
    }
}
