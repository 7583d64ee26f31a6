package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.ExecutionLookupEntryEncoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reports of orders whose trading day has closed. */
class EarlierOrderReportTest {
    private static final int NEXT_DAY = 20270111;

    private ReportingVenue venue = new ReportingVenue();

    @Test
    void fillWithoutAccountOfAnOrderThatTheHistoryLacksIsBooked() {
        assertThat(bookOldFill("MAIN")).isEqualTo(4);
    }

    @Test
    @ExpectedToFail(
            value = "nothing records which of its strategy's accounts an old order had",
            withExceptions = AssertionError.class)
    void fillWithoutAccountOfAnOldOrderIsBookedIfItsStrategyTradedSeveral() {
        assertThat(bookOldFill("OTHER")).isEqualTo(4);
    }

    @Test
    void eventOfAnEarlierDaysBustStatesItsOrdersDay() {
        venue.openOrder(1, 10);
        venue.sendFill(1, 71, 10, 10, 0);
        closeDay();
        venue.fixture.applyCommand(new Command.OpenDay(NEXT_DAY));

        assertThat(venue.link.receiveExecution(InboundType.BUSTED, 1, 72, 71, 10))
                .extracting(event -> event.getOrderDayCode())
                .containsExactly(EventRecord.computeOrderDayCode(EngineFixture.FIRST_DAY));
    }

    @Test
    void bustThatReopensAnOrderOfThePreviousDayIsABreakAndCancelsIt() {
        venue.openOrder(1, 10);
        venue.sendFill(1, 71, 10, 10, 0);
        closeDay();
        venue.fixture.applyCommand(new Command.OpenDay(NEXT_DAY));

        sendReopeningBust(1);

        assertReservedAndCanceled(1);
    }

    @Test
    void secondCorrectionOfThePreviousDaysRecoveredFillsHasItsQuantity() {
        venue.openOrder(1, 60);
        venue.sendFill(1, 0, 60, 60, 0);
        closeDay();
        venue.fixture.applyCommand(new Command.OpenDay(NEXT_DAY));

        venue.sendReport(InboundType.CORRECTED, 1, VenueOrderStatus.EXPIRED, 55, 0, venue.setTerms(73, 71, 25));
        venue.sendReport(InboundType.CORRECTED, 1, VenueOrderStatus.EXPIRED, 50, 0, venue.setTerms(74, 72, 25));

        assertThat(venue.fixture.getExposure().positions())
                .extracting(position -> position.position())
                .containsExactly(50L);
    }

    @Test
    void bustThatReopensAnUnknownOrderIsABreakAndCancelsIt() {
        venue.openOrder(2, 10);
        venue.sendFill(2, 70, 10, 10, 0);

        sendReopeningBust(1);
        applyFailedLookup();

        assertReservedAndCanceled(1);
    }

    /** No timer entry separates the cancel's reject from the second bust. */
    @Test
    void bustThatReopensAnOrderDirectlyAfterItsCancelRejectCancelsItAgain() {
        venue.openOrder(1, 10);
        venue.sendFill(1, 70, 5, 5, 5);
        venue.sendFill(1, 71, 5, 10, 0);
        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 5, 5, createBustTerms(72, 71, 5));
        venue.link.fireTimer(200);
        venue.rejectCancel(VenueOrderStatus.EXPIRED, Reason.TOO_LATE);

        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 0, 10, createBustTerms(73, 70, 5));
        venue.link.fireTimer(200);

        assertThat(venue.takeRequests()).containsExactly("CANCEL 0 of 1");
        assertThat(venue.getWorkingNotional()).isGreaterThanOrEqualTo(200);
        venue.confirmCancel();
        venue.link.fireTimer(200);
        assertThat(venue.getWorkingNotional()).isZero();
    }

    /** Each execution of the unknown order is held for a lookup. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void secondBustOfAnUnknownOrderThatFilledAgainIsReservedAndCanceled(boolean isCancelRejected) {
        venue.openOrder(2, 10);
        venue.sendFill(2, 70, 10, 10, 0);
        sendReopeningBust(1);
        applyFailedLookup();
        venue.link.fireTimer(200);
        assertThat(venue.takeRequests()).containsExactly("CANCEL 0 of 1");
        venue.sendFill(1, 73, 10, 10, 0);
        applyFailedLookup();
        if (isCancelRejected) {
            venue.rejectCancel(VenueOrderStatus.EXPIRED, Reason.TOO_LATE);
        }

        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 0, 10, createBustTerms(74, 73, 10));
        applyFailedLookup();

        assertReservedAndCanceled(1);
    }

    @Test
    void repeatedCancelOfARemovedStrategyIsNoBreak() {
        venue = new ReportingVenue();
        venue.openOrder(1, 10);
        venue.link.receive(InboundType.CANCELED, 1);
        closeDay();
        Topology base = EngineFixture.createTopology(Capacities.DEFAULTS);
        venue.fixture.applyCommand(new Command.ApplyTopology(new Topology(
                base.rulesVersion(),
                base.capacities(),
                base.sessions(),
                base.routes(),
                base.strategies().subList(1, 2),
                base.sharing())));

        venue.link.receive(InboundType.CANCELED, 1);

        assertThat(venue.fixture.getActiveAlarms().contains(Alarm.Kind.VENUE_BREAK))
                .isFalse();
    }

    /** Strategy 2 has order 2 for MAIN, and order 3. No table has its ID 1, as if later orders had evicted it. */
    private long bookOldFill(String otherAccount) {
        venue.fixture.submitOrder(TestOrder.buy(2, 10, 20).withStrategy(2));
        venue.fixture.submitOrder(TestOrder.buy(3, 10, 20).withStrategy(2).withNames(otherAccount, "XYZ"));
        LongStream.of(2, 3)
                .forEach(id -> venue.link.receive(InboundType.CANCELED, id, report -> report.strategyId = 2));
        closeDay();
        venue.fixture.applyCommand(new Command.OpenDay(NEXT_DAY));

        venue.link.receive(InboundType.FILLED, 1, venue.setTerms(71, 0, 4).andThen(fill -> {
            fill.strategyId = 2;
            fill.accountId = InboundMessage.UNKNOWN_ID;
        }));
        applyFailedLookup();

        return venue.fixture.getExposure().positions().stream()
                .mapToLong(position -> position.position())
                .sum();
    }

    private void applyFailedLookup() {
        EngineFixture fixture = venue.fixture;
        fixture.body.setMemory(0, ExecutionLookupEntryEncoder.BLOCK_LENGTH, (byte) 0);
        fixture.applyEntry(new ExecutionLookupEntryEncoder()
                .wrap(fixture.body, 0)
                .number(fixture.engine.getHeldExecutionNumber()));
    }

    private void sendReopeningBust(long orderId) {
        venue.sendReport(InboundType.BUSTED, orderId, VenueOrderStatus.WORKING, 0, 10, createBustTerms(72, 71, 10));
    }

    private Consumer<InboundMessage> createBustTerms(long executionId, long referencedId, long quantity) {
        return venue.setTerms(executionId, referencedId, quantity).andThen(bust -> bust.orderPrice = 20);
    }

    private void assertReservedAndCanceled(long orderId) {
        venue.link.fireTimer(200);
        assertThat(venue.getWorkingNotional()).isEqualTo(200);
        assertThat(venue.fixture.getActiveAlarms()).contains(Alarm.Kind.VENUE_BREAK);
        assertThat(venue.takeRequests()).containsExactly("CANCEL 0 of " + orderId);
    }

    private void closeDay() {
        venue.fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4)
                .forEach(venueId -> venue.fixture.getVenue(venueId).confirmRequests());
        venue.link.fireTimer(0);
    }
}
