package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ImportOutcome;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.SymbolCatalog;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.FixedPoint;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.InvalidOrders;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionReportEntryEncoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.NewOrderEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** XYZ is a coin at 60,000.00 in lots of 0.00000001, unless a test defines it otherwise. */
class SymbolScaleTest {
    private static final Scale COIN_SCALE = new Scale(2, 8);
    private static final long COIN = 100_000_000;
    private static final long COIN_PRICE = 6_000_000;

    private final ReportingVenue venue = new ReportingVenue();
    private final EngineFixture fixture = venue.fixture;

    @BeforeEach
    void defineCoin() {
        fixture.applyCommand(defineSymbol(COIN_PRICE, COIN_SCALE));
    }

    @ParameterizedTest
    @CsvSource({
        "5, 0, 1.08496, 100000, 108496",
        "6, 0, 110.015625, 3, 330.0469",
        "8, 0, 0.00001234, 1000000, 12.34",
        "8, 0, 0.00001234, 1, 0.0001",
        "2, 8, 60000.01, 0.001, 60.0001",
        "0, 0, 7, 3, 21",
        "8, 8, 60000.12345678, 1000.00000001, 60000123.4574"
    })
    void notionalIsExactOrRoundedUpOnce(
            int priceDecimals, int quantityDecimals, String price, String quantity, String expectedNotional) {
        Scale scale = new Scale(priceDecimals, quantityDecimals);
        fixture.applyCommand(defineSymbol(scale.parsePrice(price), scale));
        TestOrder order =
                buy(1, scale.parseQuantity(quantity), scale.parsePrice(price)).withVenue(2);

        assertThat(submitOrder(order, scale).type).isEqualTo(EventType.ACKED);
        assertThat(venue.getWorkingNotional()).isEqualTo(Prices.parse(expectedNotional));

        fixture.getVenue(2).confirmRequests();
        Event fill = fixture.getVenue(2)
                .fillOrder(order, order.quantity(), order.price())
                .get(0);
        assertThat(fill.toString()).contains("quantity=" + quantity + " price=" + price + " ");
        assertThat(venue.getWorkingNotional()).isZero();
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(Prices.parse(expectedNotional));
    }

    @Test
    void orderOrReplaceThatStatesAnotherScaleIsDenied() {
        assertThat(fixture.submitOrder(buy(1, 1, COIN_PRICE)).describeCause())
                .isEqualTo("the symbol has price_decimals 2 and quantity_decimals 8, which the request must state");
        assertThat(submitOrder(buy(2, 1, 20).withNames("MAIN", "ABC"), COIN_SCALE).usedAmount)
                .isEqualTo(InvalidOrders.WRONG_SCALE);

        submitOrder(buy(3, COIN, COIN_PRICE), COIN_SCALE);
        assertThat(fixture.replaceOrder(buy(4, 1, COIN_PRICE), 3).usedAmount).isEqualTo(InvalidOrders.WRONG_SCALE);
    }

    @Test
    void accountLimitsCountWholeUnitsAndOverridesTheSymbolsUnits() {
        fixture.setLimit(LimitType.MAX_ORDER_QUANTITY, 2);
        fixture.setLimit(LimitType.MAX_LONG_POSITION, 3);

        assertThat(submitOrder(buy(1, 2 * COIN + 1, COIN_PRICE), COIN_SCALE).describeCause())
                .isEqualTo("quantity 2.00000001 exceeds max_order_quantity 2");
        assertThat(submitOrder(buy(2, 2 * COIN, COIN_PRICE), COIN_SCALE).type).isEqualTo(EventType.ACKED);
        assertThat(submitOrder(buy(3, COIN + 1, COIN_PRICE), COIN_SCALE).reason).isEqualTo(Reason.POSITION_LIMIT);
        assertThat(fixture.getExposure().isOverLimit()).isFalse();

        fixture.applyCommand(new Command.SetLimits(LimitValues.of(
                "MAIN", "XYZ", type -> type == LimitType.MAX_LONG_POSITION ? 5 * COIN / 2 : LimitType.UNSET)));
        assertThat(submitOrder(buy(4, COIN / 2 + 1, COIN_PRICE), COIN_SCALE).describeCause())
                .isEqualTo("position with working orders 2 plus 0.50000001 exceeds this side's limit 2.5");
        assertThat(submitOrder(buy(5, COIN / 2, COIN_PRICE), COIN_SCALE).type).isEqualTo(EventType.ACKED);
    }

    @Test
    void orderWhoseNotionalOverflowsIsDenied() {
        fixture.applyCommand(defineSymbol(1_000_000_000_000_000L, COIN_SCALE));
        assertThat(submitOrder(buy(1, Long.MAX_VALUE - 1, 1_000_000_000_000_000L), COIN_SCALE).reason)
                .isEqualTo(Reason.ORDER_LIMIT);
        assertThat(venue.getWorkingNotional()).isZero();
    }

    @Test
    void priceUpdateInAnyExactScaleRevaluesTheWorkingSells() {
        submitOrder(sell(1, COIN / 1000, COIN_PRICE), COIN_SCALE);
        assertThat(venue.getWorkingNotional()).isEqualTo(Prices.parse("66"));

        fixture.applyCommand(new Command.SetReferencePrices(Map.of("XYZ", Prices.parse("70000"))));
        assertThat(venue.getWorkingNotional()).isEqualTo(Prices.parse("77"));
        assertThat(fixture.sendCommand(new Command.SetReferencePrices(Map.of("XYZ", Prices.parse("70000.001"))))
                        .detail())
                .contains("cannot express");
    }

    @Test
    void scaleCannotChangeWhileAnythingDependsOnIt() {
        Command change = defineSymbol(COIN_PRICE, new Scale(2, 6));
        submitOrder(buy(1, COIN, COIN_PRICE).withVenue(2), COIN_SCALE);
        assertThat(fixture.sendCommand(change).detail()).contains("the decimals cannot change");

        fixture.cancelOrder(2, 1);
        fixture.getVenue(2).confirmRequests();
        assertThat(fixture.sendCommand(change).detail()).contains("the decimals cannot change");
        assertThat(fixture.sendCommand(new Command.ApplySymbols(List.of(new SymbolDefinition("XYZ", 20, 1, 1, 1000))))
                        .detail())
                .contains("which its row must keep or replace");
        assertThat(fixture.output.referenceData.getScale("XYZ")).isEqualTo(COIN_SCALE);
    }

    @Test
    void executionOfADayBeforeAChangeOfTheScaleIsNotBooked() {
        ExecutionReportEntryEncoder fill =
                fixture.getVenue(2).prepareFill(buy(1, COIN, COIN_PRICE).withVenue(2), COIN, COIN_PRICE);
        fixture.applyEntry(fill.tradingDay(EngineFixture.FIRST_DAY - 1));

        assertThat(fixture.getExposure().positions()).isEmpty();
        assertThat(fixture.getActiveAlarms()).contains(Alarm.Kind.MALFORMED_ENTRY);
    }

    @Test
    void previousDayKeepsItsScaleForReadersAndImports() {
        openCoinOrder();
        sendFill(COIN_SCALE, 2 * COIN, COIN_PRICE, 0);
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        venue.link.fireTimer(0);
        venue.link.receive(InboundType.BUSTED, 1, venue.setTerms(81, 71, 0));
        fixture.applyCommand(new Command.OpenDay(EngineFixture.FIRST_DAY + 1));
        fixture.applyCommand(defineSymbol(COIN_PRICE, new Scale(2, 6)));
        fixture.applyCommand(defineSymbol(COIN_PRICE, new Scale(2, 3)));

        SymbolCatalog catalog = fixture.output.referenceData.catalog();
        int symbolId = fixture.output.referenceData.symbols().findId("XYZ");
        assertThat(catalog.getScale(symbolId, EngineFixture.FIRST_DAY)).isEqualTo(COIN_SCALE);
        assertThat(catalog.getScale(symbolId, EngineFixture.FIRST_DAY + 1)).isEqualTo(new Scale(2, 3));
        assertThat(queryFormerScales(EngineFixture.FIRST_DAY)).containsExactly(COIN_SCALE);
        assertThat(queryFormerScales(EngineFixture.FIRST_DAY + 1)).isEmpty();
        assertThat(new Importer(fixture)
                        .importRows(
                                Importer.createRow(1, 71, false, 2 * COIN, COIN_PRICE),
                                Importer.createRow(1, 900, false, 5, COIN_PRICE)))
                .containsExactly(ImportOutcome.Status.KNOWN, ImportOutcome.Status.FORMER_SCALE);
        assertThat(fixture.getActiveAlarms()).doesNotContain(Alarm.Kind.VENUE_BREAK);
    }

    @Test
    void fixReportIsConvertedToTheScaleOfItsOrderEvenWithoutASymbol() {
        openCoinOrder();

        Event fill = sendFill(new Scale(4, 0), 1, Prices.parse("59999.5"), 1).get(0);

        assertThat(fill.toString()).contains("quantity=1 price=59999.5 ");
        assertThat(fixture.getExposure().positions().get(0).position()).isEqualTo(COIN);
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void fillAtAFinerPriceIsBookedWithItsExactPriceInItsText() {
        openCoinOrder();

        Event fill = sendFill(new Scale(4, 1), 5, Prices.parse("59999.995"), 15).get(0);

        assertThat(fill.toString()).contains("quantity=0.5 price=60000 ").contains("rounded from 59999.995");
    }

    @Test
    void fillOfAFinerQuantityIsABreakAndKeepsTheReservation() {
        openCoinOrder();

        assertThat(sendFill(new Scale(4, 9), 5, Prices.parse("60000"), 1_999_999_995))
                .noneMatch(event -> event.type == EventType.FILLED);

        assertThat(venue.getWorkingNotional()).isEqualTo(Prices.parse("120000"));
        assertThat(fixture.engine.getSummary().alarms())
                .anyMatch(alarm -> alarm.detail().contains("quantity 0.000000005 at price 60000"));
    }

    @Test
    void acceptanceOfMoreThanTheOrderIsNoticedInItsScale() {
        submitOrder(buy(1, 2 * COIN, COIN_PRICE), COIN_SCALE);
        venue.takeRequests();

        venue.sendReport(InboundType.ACCEPTED, 1, VenueOrderStatus.WORKING, 0, 3);

        assertThat(venue.getWorkingNotional()).isEqualTo(Prices.parse("180000"));
    }

    @Test
    void wideProductsAreDividedExactly() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 10_000; count++) {
            long left = random.nextLong() >>> random.nextInt(1, 64);
            long right = random.nextLong() >>> random.nextInt(1, 64);
            long divisor = FixedPoint.getPowerOfTen(random.nextInt(18));
            BigDecimal expected = BigDecimal.valueOf(left)
                    .multiply(BigDecimal.valueOf(right))
                    .divide(BigDecimal.valueOf(divisor), 0, RoundingMode.CEILING);
            assertThat(Amounts.multiplyAndDivideUp(left, right, divisor))
                    .isEqualTo(expected.min(BigDecimal.valueOf(Long.MAX_VALUE)).longValueExact());
        }
    }

    private List<Scale> queryFormerScales(int tradingDay) {
        return ((ResultData.SymbolRows) fixture.applyCommand(Command.QuerySymbols.selectFormerScales(tradingDay))
                        .data())
                .rows().stream().map(row -> row.getTerms().scale()).toList();
    }

    private void openCoinOrder() {
        submitOrder(buy(1, 2 * COIN, COIN_PRICE), COIN_SCALE);
        venue.takeRequests();
        venue.sendReport(InboundType.ACCEPTED, 1, VenueOrderStatus.WORKING, 0, 2);
    }

    private List<Event> sendFill(Scale scale, long quantity, long price, long leavesQuantity) {
        return venue.sendReport(InboundType.FILLED, 1, VenueOrderStatus.WORKING, quantity, leavesQuantity, message -> {
            message.scaleCode = scale.getCode();
            message.executionId = 71;
            message.quantity = quantity;
            message.price = price;
        });
    }

    private Event submitOrder(TestOrder order, Scale scale) {
        byte[] plainFrame = StagedRows.toFrame(fixture.prepareOrder(order));
        byte[] frame = Arrays.copyOf(plainFrame, plainFrame.length + OrderInstructions.LENGTH);
        int bodyOffset =
                Frame.putHeader(frame, 0, NewOrderEntryEncoder.TEMPLATE_ID, frame.length - Frame.HEADER_LENGTH);
        frame[bodyOffset + NewOrderEntryEncoder.timeInForceEncodingOffset()] |= (byte) OrderTerms.INSTRUCTIONS_FLAG;
        OrderInstructions.NONE.withScale(scale).copyTo(frame, plainFrame.length);
        return fixture.applyFrame(frame).get(0);
    }

    private static Command defineSymbol(long referencePrice, Scale scale) {
        return new Command.ApplySymbols(
                List.of(new SymbolDefinition("XYZ", referencePrice, 1, 1, 1000).withTerms(SymbolTerms.ofScale(scale))));
    }
}
