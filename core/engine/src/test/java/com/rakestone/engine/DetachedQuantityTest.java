package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Order 1 buys 100 at 20 at a FIX venue, whose session is then detached. */
class DetachedQuantityTest {
    private static final Set<EventType> ORDER_CHANGE_TYPES =
            Set.of(EventType.FILLED, EventType.REPLACED, EventType.CANCELED);

    private final ReportingVenue venue = new ReportingVenue();
    private final EngineFixture fixture = venue.fixture;
    private final SequencedLink link = venue.link;

    @BeforeEach
    void openOrder() {
        venue.openOrder(1, 100);
    }

    @Test
    void finalEventHasTheQuantityOfALateReplace() {
        fixture.replaceOrder(TestOrder.buy(2, 200, 20), 1);
        detachSession();
        openNextDay();

        confirmReplace(2, 200);
        venue.sendFill(2, 71, 150, 150, 50);
        venue.sendReport(InboundType.CANCELED, 2, VenueOrderStatus.CANCELED, 150, 0);

        assertThat(describeOrderChanges()).containsExactly("FILLED -2 150", "CANCELED -2 50");
    }

    @Test
    void orderThatIsFilledAfterALateReductionGetsNoCancel() {
        fixture.replaceOrder(TestOrder.buy(2, 40, 20), 1);
        detachSession();
        openNextDay();

        confirmReplace(2, 40);
        venue.sendFill(2, 71, 40, 40, 0);
        link.fireTimer(200);

        assertThat(describeOrderChanges()).containsExactly("FILLED -2 40");
        assertThat(venue.getWorkingNotional()).isZero();
    }

    @Test
    void lateReplacesOfTheCurrentDayArePublishedOnce() {
        fixture.replaceOrder(TestOrder.buy(2, 200, 20), 1);
        fixture.replaceOrder(TestOrder.buy(3, 40, 20), 2);
        detachSession();

        confirmReplace(2, 200);
        confirmReplace(3, 40);
        confirmReplace(3, 40);
        venue.sendReport(InboundType.CANCELED, 3, VenueOrderStatus.CANCELED, 0, 0);

        assertThat(describeOrderChanges()).containsExactly("REPLACED 2 200", "REPLACED 3 40", "CANCELED 3 40");
        assertThat(fixture.output.events)
                .filteredOn(event -> event.type == EventType.REPLACED)
                .allMatch(event -> event.orderId == 1 && event.price == 20);
    }

    @ParameterizedTest
    @CsvSource({"200, CANCELED -2 200", "100, CANCELED -1 100"})
    void orderQuantityShowsWhetherAResetHasDiscardedAConfirmation(long orderQuantity, String expectedEvent) {
        fixture.replaceOrder(TestOrder.buy(2, 200, 20), 1);
        detachSession();
        openNextDay();
        resetNumbers();

        venue.sendReport(
                InboundType.CANCELED,
                2,
                VenueOrderStatus.CANCELED,
                0,
                0,
                report -> report.orderQuantity = orderQuantity);

        assertThat(describeOrderChanges()).containsExactly(expectedEvent);
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 30", "false, 0", "false, 30"})
    void discardedFillAfterABustIsRecoveredInFull(boolean isBustBeforeDetach, long cumulativeQuantity) {
        venue.sendFill(1, 71, 30, 30, 70);
        if (!isBustBeforeDetach) {
            detachSession();
        }
        venue.sendReport(
                InboundType.BUSTED, 1, VenueOrderStatus.WORKING, cumulativeQuantity, 70, venue.setTerms(72, 71, 30));
        if (isBustBeforeDetach) {
            detachSession();
        }
        openNextDay();
        resetNumbers();

        venue.sendReport(InboundType.CANCELED, 1, VenueOrderStatus.CANCELED, cumulativeQuantity + 50, 0);

        assertThat(describeOrderChanges()).containsExactly("FILLED 1 30", "FILLED -1 50", "CANCELED -1 20");
    }

    @Test
    void discardedFillAfterALateCorrectionIsRecoveredInFull() {
        venue.sendFill(1, 71, 30, 30, 70);
        detachSession();
        openNextDay();
        venue.sendReport(InboundType.CORRECTED, 1, VenueOrderStatus.WORKING, 10, 70, venue.setTerms(72, 71, 10));
        resetNumbers();

        venue.sendReport(InboundType.CANCELED, 1, VenueOrderStatus.CANCELED, 60, 0);

        assertThat(describeOrderChanges()).endsWith("FILLED -1 50", "CANCELED -1 20");
    }

    @Test
    void finalEventHasTheQuantityOfASimulatedVenuesLateReplace() {
        FakeVenue simulatedVenue = fixture.getVenue(2);
        fixture.submitOrder(TestOrder.buy(2, 100, 20).withVenue(2));
        simulatedVenue.confirmRequests();
        fixture.replaceOrder(TestOrder.buy(3, 40, 20).withVenue(2), 2);
        FakeVenue.Request replace = simulatedVenue.listRequests().get(0);
        fixture.applyCommand(new Command.CloseDay());
        fixture.applyCommand(new Command.DetachSessions(2));

        simulatedVenue.sendReport(replace, EventType.REPLACED, Reason.NONE);
        simulatedVenue.resetSession(replace.number());

        assertThat(describeOrderChanges()).containsExactly("REPLACED 3 40", "CANCELED 3 40");
    }

    @Test
    void lateFixRejectOfAReplaceIsPublishedOnce() {
        fixture.replaceOrder(TestOrder.buy(2, 200, 20), 1);
        detachSession();

        link.receive(InboundType.REPLACE_REJECTED, 2);
        link.receive(InboundType.REPLACE_REJECTED, 2);

        assertThat(fixture.output.events)
                .filteredOn(event -> event.clientOrderId == 2)
                .extracting(event -> event.type)
                .containsExactly(EventType.ACKED, EventType.REPLACE_REJECTED);
    }

    @Test
    void lateRejectOfAReplaceOfTheCurrentDayIsPublished() {
        FakeVenue simulatedVenue = fixture.getVenue(2);
        fixture.submitOrder(TestOrder.buy(2, 100, 20).withVenue(2));
        simulatedVenue.confirmRequests();
        fixture.replaceOrder(TestOrder.buy(3, 40, 20).withVenue(2), 2);
        FakeVenue.Request replace = simulatedVenue.listRequests().get(0);
        fixture.applyCommand(new Command.CloseDay());
        fixture.applyCommand(new Command.DetachSessions(2));

        simulatedVenue.sendReport(replace, EventType.REPLACE_REJECTED, Reason.VENUE_REJECTED);
        simulatedVenue.resetSession(replace.number());

        assertThat(fixture.output.events)
                .filteredOn(event -> event.clientOrderId == 3)
                .extracting(event -> event.type)
                .containsExactly(EventType.ACKED, EventType.REPLACE_REJECTED);
    }

    @Test
    void finalEventHasTheQuantityOfALateReplaceWithALowerId() {
        venue.openOrder(9, 100);
        fixture.replaceOrder(TestOrder.buy(5, 200, 20), 9);
        detachSession();
        openNextDay();
        int previousDay = link.tradingDay;

        venue.sendReport(
                InboundType.REPLACED,
                5,
                VenueOrderStatus.WORKING,
                0,
                200,
                report -> report.originalId.setId(previousDay, 1, 9));
        venue.sendFill(5, 71, 150, 150, 50);
        venue.sendReport(InboundType.CANCELED, 5, VenueOrderStatus.CANCELED, 150, 0);

        assertThat(describeOrderChanges()).containsExactly("FILLED -5 150", "CANCELED -5 50");
    }

    @Test
    void lateConfirmationOfASupersededReplaceWithAHigherIdIsIgnored() {
        fixture.replaceOrder(TestOrder.buy(9, 200, 20), 1);
        fixture.replaceOrder(TestOrder.buy(5, 40, 20), 9);
        detachSession();

        confirmReplace(5, 40);
        confirmReplace(9, 200);
        venue.sendReport(InboundType.CANCELED, 5, VenueOrderStatus.CANCELED, 0, 0);

        assertThat(describeOrderChanges()).containsExactly("REPLACED 5 40", "CANCELED 5 40");
    }

    @Test
    void simulatedVenuesRejectedReplaceKeepsTheConfirmedOneOnTheNextDay() {
        FakeVenue simulatedVenue = fixture.getVenue(2);
        fixture.submitOrder(TestOrder.buy(2, 100, 20).withVenue(2));
        simulatedVenue.confirmRequests();
        fixture.replaceOrder(TestOrder.buy(3, 200, 20).withVenue(2), 2);
        fixture.replaceOrder(TestOrder.buy(4, 40, 20).withVenue(2), 3);
        List<FakeVenue.Request> replaces = simulatedVenue.listRequests();
        fixture.applyCommand(new Command.CloseDay());
        fixture.applyCommand(new Command.DetachSessions(2));
        detachSession();
        openNextDay();

        simulatedVenue.sendReport(replaces.get(0), EventType.REPLACED, Reason.NONE, EngineFixture.FIRST_DAY);
        simulatedVenue.sendReport(
                replaces.get(1), EventType.REPLACE_REJECTED, Reason.VENUE_REJECTED, EngineFixture.FIRST_DAY);
        simulatedVenue.resetSession(replaces.get(1).number());

        assertThat(describeOrderChanges()).containsExactly("CANCELED -3 200");
    }

    private void confirmReplace(long replaceId, long quantity) {
        venue.sendReport(
                InboundType.REPLACED,
                replaceId,
                VenueOrderStatus.WORKING,
                0,
                quantity,
                report -> report.originalId.setId(link.tradingDay, 1, replaceId - 1));
    }

    private void detachSession() {
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        fixture.applyCommand(new Command.DetachSessions(1));
    }

    private void openNextDay() {
        fixture.applyCommand(new Command.OpenDay(20270111));
    }

    private void resetNumbers() {
        link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        for (int count = 0; count < 2; count++) {
            link.connect();
            link.nextInboundNumber = 1;
            link.receive(InboundType.LOGON, 0);
        }
        link.confirmSlots();
        link.fireTimer(200);
    }

    private List<String> describeOrderChanges() {
        return fixture.output.events.stream()
                .filter(event -> ORDER_CHANGE_TYPES.contains(event.type))
                .map(event -> event.type + " " + event.clientOrderId + " " + event.quantity)
                .toList();
    }
}
