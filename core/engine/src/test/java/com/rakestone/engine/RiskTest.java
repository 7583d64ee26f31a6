package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.SECOND_NS;
import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.sbe.NewOrderEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RiskTest {
    private final EngineFixture fixture = new EngineFixture();
    private final FakeVenue venue = fixture.getVenue(1);

    /** The limit is 1,000,000. Four buys of 400,000 go to four venues at one journal time; two are denied. */
    @Test
    void grossNotionalIsSharedByAllVenues() {
        fixture.setLimit(LimitType.MAX_GROSS_NOTIONAL, 1_000_000);
        assertAcked(fixture.submitOrder(buy(1, 20_000, 20).withVenue(1)));
        assertAcked(fixture.submitOrder(buy(2, 20_000, 20).withVenue(2)));
        assertDenied(
                fixture.submitOrder(buy(3, 20_000, 20).withVenue(3)),
                Reason.NOTIONAL_LIMIT,
                1_000_000,
                800_000,
                400_000);
        assertDenied(fixture.submitOrder(buy(4, 20_000, 20).withVenue(4)), Reason.NOTIONAL_LIMIT);
        assertThat(fixture.engine.getSummary().sessions())
                .map(EngineSummary.Session::unansweredCount)
                .containsExactly(1, 1, 0, 0);
    }

    /** The long limit is 1,000, the position is 600, and 400 are working on each side. A buy of 100 is denied. */
    @Test
    void workingSellsDoNotOffsetWorkingBuys() {
        fixture.setLimit(LimitType.MAX_LONG_POSITION, 1000);
        venue.fillOrder(fixture.openOrder(buy(1, 600, 20)), 600, 20);
        fixture.openOrder(buy(2, 400, 20));
        fixture.openOrder(sell(3, 400, 20));
        assertDenied(fixture.submitOrder(buy(4, 100, 20)), Reason.POSITION_LIMIT, 1000, 1000, 100);
    }

    /** A cancel races a fill while a new order needs the same headroom. Only the venue's report frees it. */
    @Test
    void pendingCancelReleasesNothing() {
        fixture.setLimit(LimitType.MAX_LONG_POSITION, 100);
        TestOrder order = fixture.openOrder(buy(1, 100, 20));
        assertAcked(fixture.cancelOrder(2, 1));
        assertDenied(fixture.submitOrder(buy(3, 1, 20)), Reason.POSITION_LIMIT);
        venue.fillOrder(order, 70, 20);
        assertDenied(fixture.submitOrder(buy(4, 1, 20)), Reason.POSITION_LIMIT);
        assertThat(venue.confirmRequests().get(0).quantity).isEqualTo(30);
        assertDenied(fixture.submitOrder(buy(5, 31, 20)), Reason.POSITION_LIMIT, 100, 70, 31);
        assertAcked(fixture.submitOrder(buy(6, 30, 20)));
    }

    /** A buy of 50 at 20 is replaced by 100 at 10, and 49 fill at 20 first. 2,000 was reserved; the true 1,490 fits. */
    @Test
    void pendingReplaceReservesLargestQuantityAtHighestPrice() {
        fixture.setLimit(LimitType.MAX_GROSS_NOTIONAL, 2000);
        TestOrder order = fixture.openOrder(buy(1, 50, 20));
        assertAcked(fixture.replaceOrder(buy(2, 100, 10), 1));
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(2000);
        venue.fillOrder(order, 49, 20);
        assertEvents(venue.confirmRequests(), "REPLACED 2");
        assertThat(fixture.getExposure().workingNotional()
                        + fixture.getExposure().filledNotional())
                .isEqualTo(1490);
        assertThat(fixture.output.alarms).isEmpty();
    }

    /** A sell fills above its limit price, and stays within what was reserved. */
    @Test
    void sellIsReservedAtTopOfBand() {
        fixture.setLimit(LimitType.MAX_GROSS_NOTIONAL, 3000);
        TestOrder order = fixture.openOrder(sell(1, 100, 15));
        assertDenied(fixture.submitOrder(sell(2, 1, 15)), Reason.NOTIONAL_LIMIT, 3000, 3000, 30);
        venue.fillOrder(order, 100, 30);
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(3000);
        assertThat(fixture.output.alarms).isEmpty();
    }

    /** An account is at its rate limit when a host whose clock is 5 s ahead, or behind, takes over. */
    @ParameterizedTest
    @ValueSource(longs = {5, -5})
    void rateWindowIgnoresWallClockOfNewPrimary(long skewSeconds) {
        fixture.setLimit(LimitType.MAX_ORDERS_PER_SECOND, 2);
        fixture.openOrder(buy(1, 1, 20));
        fixture.advanceTime(SECOND_NS / 2);
        fixture.openOrder(buy(2, 1, 20));
        fixture.wallClockNs += skewSeconds * SECOND_NS;
        fixture.failOver();
        assertDenied(fixture.submitOrder(buy(3, 1, 20)), Reason.RATE_LIMIT, 2, 2, 1);
        fixture.advanceTime(SECOND_NS / 2 - 1);
        assertDenied(fixture.replaceOrder(buy(4, 2, 20), 2), Reason.RATE_LIMIT);
        assertAcked(fixture.cancelOrder(5, 1));
        fixture.advanceTime(1);
        assertAcked(fixture.submitOrder(buy(6, 1, 20)));
        assertDenied(fixture.submitOrder(buy(7, 1, 20)), Reason.RATE_LIMIT);
    }

    /** Quantity times price overflows, the quantity is zero or negative, or an enum is unknown. Each is denied. */
    @Test
    void invalidFieldsAreDenied() {
        assertDenied(fixture.submitOrder(buy(1, Long.MAX_VALUE / 10, 20)), Reason.ORDER_LIMIT);
        assertDenied(fixture.submitOrder(buy(2, 0, 20)), Reason.INVALID_ORDER);
        assertDenied(fixture.submitOrder(buy(3, Long.MIN_VALUE, 20)), Reason.INVALID_ORDER);
        NewOrderEntryEncoder unknownSide = fixture.prepareOrder(buy(4, 1, 20));
        fixture.body.putByte(NewOrderEntryEncoder.sideEncodingOffset(), (byte) 9);
        assertDenied(fixture.applyRequest(unknownSide), Reason.INVALID_ORDER);
        assertDenied(fixture.submitOrder(buy(0, 1, 20)), Reason.INVALID_ORDER);
        assertAcked(fixture.submitOrder(buy(5, Long.MAX_VALUE / 30, 20)));
        assertDenied(fixture.submitOrder(buy(6, Long.MAX_VALUE / 30, 20)), Reason.NOTIONAL_LIMIT);
    }

    /** A limit is cut below current exposure. The cut is applied and alarmed, cancels pass, and nothing adds to it. */
    @Test
    void limitCutAdmitsNothingThatAddsToExcess() {
        fixture.openOrder(buy(1, 100, 20));
        fixture.openOrder(buy(2, 100, 20));
        fixture.setLimit(LimitType.MAX_GROSS_NOTIONAL, 1500);
        assertThat(fixture.output.alarms).map(Alarm::kind).containsExactly(Alarm.Kind.OVER_LIMIT);
        assertThat(fixture.engine.getSummary().overLimitAccounts()).containsExactly("MAIN");
        assertDenied(fixture.submitOrder(sell(3, 1, 20)), Reason.NOTIONAL_LIMIT);
        assertDenied(fixture.replaceOrder(buy(4, 100, 21), 1), Reason.NOTIONAL_LIMIT, 1500, 4000, 100);
        assertAcked(fixture.replaceOrder(buy(5, 50, 20), 1));
        assertAcked(fixture.cancelOrder(6, 2));
        venue.confirmRequests();
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void tickLotBandAndOrderSizeAreChecked() {
        fixture.applyCommand(new Command.ApplySymbols(List.of(new SymbolDefinition("XYZ", 1000, 5, 10, 1000))));
        fixture.setLimit(LimitType.MAX_ORDER_QUANTITY, 100);
        fixture.setLimit(LimitType.MAX_ORDER_NOTIONAL, 100_000);
        assertDenied(fixture.submitOrder(buy(1, 15, 1000)), Reason.INVALID_ORDER, 10, -1, 15);
        assertDenied(fixture.submitOrder(buy(2, 10, 1001)), Reason.INVALID_ORDER, 5, 1, 1001);
        assertDenied(fixture.submitOrder(buy(3, 10, 895)), Reason.INVALID_ORDER, 900, 0, 895);
        assertDenied(fixture.submitOrder(buy(4, 10, 1105)), Reason.INVALID_ORDER, 1100, 0, 1105);
        assertDenied(fixture.submitOrder(buy(5, 110, 900)), Reason.ORDER_LIMIT, 100, 0, 110);
        assertDenied(fixture.submitOrder(buy(6, 100, 1100)), Reason.ORDER_LIMIT, 100_000, 0, 110_000);
        assertAcked(fixture.submitOrder(buy(7, 100, 1000)));
    }

    @Test
    void unknownNamesMissingPermissionsAndMissingLimitsAreDenied() {
        assertDenied(fixture.submitOrder(buy(1, 1, 20).withNames("NONE", "XYZ")), Reason.INVALID_ORDER);
        assertDenied(fixture.submitOrder(buy(2, 1, 20).withNames("MAIN", "NONE")), Reason.INVALID_ORDER);
        assertDenied(fixture.submitOrder(buy(3, 1, 20).withVenue(5)), Reason.INVALID_ORDER);
        assertDenied(fixture.submitOrder(buy(4, 1, 20).withNames("OTHER", "XYZ")), Reason.NOT_PERMITTED);
        fixture.applyCommand(new Command.ApplyLimits(new LimitTable(List.of(), List.of()), false));
        assertDenied(fixture.submitOrder(buy(5, 1, 20)), Reason.LIMIT_MISSING);
    }

    @Test
    void symbolOverrideAndOpeningPositionBoundShortSales() {
        fixture.applyCommand(new Command.SetLimits(LimitValues.ofSymbol(new SymbolLimits("MAIN", "XYZ", 500, 0))));
        fixture.applyCommand(new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", 100))));
        assertDenied(fixture.submitOrder(sell(1, 101, 20)), Reason.POSITION_LIMIT, 0, -100, 101);
        venue.fillOrder(fixture.openOrder(sell(2, 100, 20)), 100, 20);
        assertAcked(fixture.submitOrder(sell(3, 101, 20).withNames("MAIN", "ABC")));
        fixture.applyCommand(new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", 130))));
        assertThat(fixture.getExposure().positions())
                .contains(new ResultData.PositionExposure("XYZ", 30, 0, 0, 500, 0));
    }

    @Test
    void bandMoveRevaluesWorkingSellsAtHigherTop() {
        fixture.setLimit(LimitType.MAX_GROSS_NOTIONAL, 3000);
        fixture.openOrder(sell(1, 100, 20));
        moveReferencePrice(40);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.OVER_LIMIT);
        moveReferencePrice(10);
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(6000);
    }

    @Test
    void bandMoveThatOverflowsWorkingNotionalIsRefused() {
        fixture.openOrder(sell(1, 1L << 40, 20));
        assertThat(moveReferencePrice(1L << 40).detail()).contains("overflows");
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(30L << 40);
    }

    @Test
    void bustOfFinishedOrderIsBookedAndCanExceedLimit() {
        fixture.setLimit(LimitType.MAX_SHORT_POSITION, 0);
        TestOrder purchase = fixture.openOrder(buy(1, 100, 20));
        venue.fillOrder(purchase, 100, 20);
        venue.fillOrder(fixture.openOrder(sell(2, 100, 20)), 100, 21);
        assertEvents(venue.bustFill(purchase, 100, 20), "BUSTED 1");
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(2100);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.OVER_LIMIT);
        assertAcked(fixture.submitOrder(buy(3, 100, 20)));
    }

    private CommandResult moveReferencePrice(long price) {
        return fixture.sendCommand(new Command.ApplySymbols(List.of(new SymbolDefinition("XYZ", price, 1, 1, 5000))));
    }
}
