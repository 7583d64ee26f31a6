package com.rakestone.engine;

import static com.rakestone.protocol.InboundMessage.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Order 1 for 100 has a fill of 30, whose bust crosses another fill or a replace. */
class CrossedBustTest {
    private final ReportingVenue venue = new ReportingVenue();

    @BeforeEach
    void fillOrder() {
        venue.openOrder(1, 100);
        venue.sendFill(1, 71, 30, 30, 70);
    }

    /** The bust's CumQty of 40 includes overtaken fills of 10 if it counts the bust, and of 40 if it does not. */
    @ParameterizedTest
    @CsvSource({"70, 100", "40, 70"})
    void statusDecidesOrderQuantityAfterAnOvertakingBust(long cumulativeQuantity, long expectedQuantity) {
        sendBust(40);
        venue.sendFill(1, 72, 10, 40, 60);
        venue.sendFill(1, 73, 30, 70, 30);

        venue.fixture.replaceOrder(TestOrder.buy(2, 100, 19), 1);
        assertThat(venue.link.takeMessages()).containsExactly("4 STATUS_REQUEST 1", "5 TEST_REQUEST");
        venue.sendReport(InboundType.STATUS, 1, VenueOrderStatus.WORKING, cumulativeQuantity, 30);

        assertThat(takeReplaceQuantities()).containsExactly(expectedQuantity);
    }

    @Test
    void statusRequestIsRepeatedWithTheIdOfACrossingReplace() {
        crossReplaceWithBust();

        venue.fixture.replaceOrder(TestOrder.buy(3, 100, 18), 2);
        assertThat(venue.link.takeMessages()).anyMatch(message -> message.endsWith("STATUS_REQUEST 2"));
        venue.sendReport(InboundType.STATUS, 2, VenueOrderStatus.WORKING, 30, 70);

        assertThat(takeReplaceQuantities()).containsExactly(100L);
    }

    @Test
    void rejectOfAStatusRequestWithASupersededIdKeepsTheOrder() {
        crossReplaceWithBust();

        assertThat(venue.sendReport(InboundType.REJECTED, 1, VenueOrderStatus.REJECTED, 0, 0))
                .isEmpty();

        assertThat(venue.takeRequests()).isEmpty();
    }

    @Test
    void replaceIsRejectedAfterAnOvertakingBustWithoutAStatus() {
        sendBust(40);
        venue.sendFill(1, 72, 10, 40, 60);

        venue.fixture.replaceOrder(TestOrder.buy(2, 100, 19), 1);
        venue.link.confirmSlots();

        assertReplaceIsRejected(60);
    }

    /** The venue's CumQty is 10 after the bust. */
    @Test
    void fillThatABustWithoutCumQtyHasOvertakenDoesNotRaiseAReplace() {
        sendBust(ABSENT);
        venue.sendFill(1, 72, 10, 40, 60);

        venue.fixture.replaceOrder(TestOrder.buy(2, 100, 19), 1);
        venue.link.confirmSlots();

        assertReplaceIsRejected(60);
    }

    /** The venue's CumQty omits the bust, and includes the overtaken fill of 30. */
    @Test
    void bustThatOvertakesAFillOfItsQuantityDoesNotRaiseAReplace() {
        sendBust(30);
        venue.sendFill(1, 72, 30, 60, 40);

        venue.fixture.replaceOrder(TestOrder.buy(2, 100, 19), 1);
        List<Long> earlyQuantities = takeReplaceQuantities();
        venue.sendReport(InboundType.STATUS, 1, VenueOrderStatus.WORKING, 30, 40);

        assertThat(earlyQuantities.isEmpty() ? takeReplaceQuantities() : earlyQuantities)
                .containsExactly(70L);
    }

    @Test
    void statusThatFollowsTheHeartbeatServesTheNextReplace() {
        sendBust(ABSENT);
        venue.fixture.replaceOrder(TestOrder.buy(2, 150, 20), 1);
        venue.link.confirmSlots();
        assertReplaceIsRejected(70);

        venue.sendReport(InboundType.STATUS, 1, VenueOrderStatus.WORKING, 30, 70);
        venue.fixture.replaceOrder(TestOrder.buy(3, 150, 20), 2);

        assertThat(venue.takeRequests()).containsExactly("REPLACE 3 of 1");
    }

    @Test
    void unwrittenReplaceIsRejectedAfterABustWithoutCumQty() {
        venue.fixture.replaceOrder(TestOrder.buy(2, 150, 20), 1);

        sendBust(ABSENT);

        assertReplaceIsRejected(70);
    }

    /** The order's quantity of 40 is below its fills of 60, and OrderQty cannot be 0. */
    @Test
    void unwrittenReplaceThatBustsLeaveNoQuantityIsRejected() {
        venue.fixture.replaceOrder(TestOrder.buy(2, 40, 20), 1);
        venue.sendFill(1, 72, 30, 60, 40);

        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 30, 40, venue.setTerms(80, 71, 30));
        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 0, 40, venue.setTerms(81, 72, 30));

        venue.assertReplaceIsRejected(2, 40);
    }

    /** The venue works 70. Its reports equal those of one that counts the bust, and then fills 30. */
    @Test
    void quantityThatAnOvertakingBustRestoresIsReserved() {
        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 30, 70, venue.setTerms(80, 71, 30));
        venue.sendFill(1, 72, 30, 60, 40);

        assertThat(venue.getWorkingNotional()).isEqualTo(70 * 20);
    }

    @ParameterizedTest
    @CsvSource({"60, 40, false", "30, 70, true"})
    void statusAfterAnOvertakingBustSettlesTheReservation(
            long cumulativeQuantity, long leavesQuantity, boolean isBreak) {
        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 30, 70, venue.setTerms(80, 71, 30));
        venue.sendFill(1, 72, 30, 60, 40);
        assertThat(venue.awaitStatusRequests()).isOne();

        venue.sendReport(InboundType.STATUS, 1, VenueOrderStatus.WORKING, cumulativeQuantity, leavesQuantity);

        assertThat(venue.getWorkingNotional()).isEqualTo(leavesQuantity * 20);
        assertThat(venue.fixture.getActiveAlarms().contains(Alarm.Kind.VENUE_BREAK))
                .isEqualTo(isBreak);
    }

    @Test
    void bustThatLowersCumQtyAndKeepsLeavesQtyReservesNothing() {
        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 0, 70, venue.setTerms(80, 71, 30));

        assertThat(venue.getWorkingNotional()).isEqualTo(70 * 20);
        assertThat(venue.awaitStatusRequests()).isZero();
    }

    /** The venue may work 30, after it has filled the order and busted the first fill. */
    @Test
    void orderThatAnOvertakenFillCompletesStaysReservedUntilItsCancelIsAnswered() {
        venue.sendFill(1, 72, 40, 70, 30);
        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 70, 30, venue.setTerms(80, 71, 30));
        venue.sendFill(1, 73, 30, 100, 0);
        venue.link.fireTimer(200);
        assertThat(venue.getWorkingNotional()).isEqualTo(30 * 20);
        assertThat(venue.takeRequests()).containsExactly("CANCEL 0 of 1");

        venue.rejectCancel(VenueOrderStatus.FILLED, Reason.TOO_LATE);
        venue.link.fireTimer(200);

        venue.assertNothingRemains();
    }

    /** Some venues put the status Rejected in every reject, which proves no end. */
    @ParameterizedTest
    @CsvSource({"FILLED, 0", "WORKING, 30"})
    void statusDecidesACompletedOrderWhoseCancelIsTooLate(VenueOrderStatus status, long leavesQuantity) {
        venue.sendFill(1, 72, 40, 70, 30);
        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 70, 30, venue.setTerms(80, 71, 30));
        venue.sendFill(1, 73, 30, 100, 0);
        venue.link.fireTimer(200);
        venue.rejectCancel(VenueOrderStatus.REJECTED, Reason.TOO_LATE);
        venue.link.fireTimer(200);
        assertThat(venue.link.takeMessages()).anyMatch(message -> message.endsWith("STATUS_REQUEST 1"));
        assertThat(venue.getWorkingNotional()).isEqualTo(30 * 20);

        venue.sendReport(InboundType.STATUS, 1, status, 100 - leavesQuantity, leavesQuantity);
        venue.link.fireTimer(200);

        assertThat(venue.getWorkingNotional()).isEqualTo(leavesQuantity * 20);
    }

    @Test
    void unansweredStatusKeepsTheBustReservedUntilTheOrderEnds() {
        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 30, 70, venue.setTerms(80, 71, 30));
        venue.passTimeouts(10);
        assertThat(venue.getWorkingNotional()).isEqualTo(100 * 20);
        assertThat(venue.awaitStatusRequests()).isZero();

        venue.sendReport(InboundType.CANCELED, 1, VenueOrderStatus.CANCELED, 30, 0);

        venue.assertNothingRemains();
    }

    /** The fill of 10 precedes the bust, so its LeavesQty says nothing about that. */
    @ParameterizedTest
    @CsvSource({"10, 60", "10, 90", "40, 60", "40, 90"})
    void importedBustIsReservedUntilTheVenueStatesTheQuantity(long cumulativeQuantity, long leavesQuantity) {
        new Importer(venue.fixture).importRows(Importer.createRow(1, 71, true, 30, 20));
        venue.sendFill(1, 72, 10, 40, 60);
        assertThat(venue.getWorkingNotional()).isEqualTo(90 * 20);
        assertThat(venue.awaitStatusRequests()).isOne();

        venue.sendReport(InboundType.STATUS, 1, VenueOrderStatus.WORKING, cumulativeQuantity, leavesQuantity);

        assertThat(venue.getWorkingNotional()).isEqualTo(leavesQuantity * 20);
    }

    @Test
    void importedBustOfADetachedOrderIsReservedUntilItsCancel() {
        venue.fixture.applyCommand(new Command.CloseDay());
        venue.fixture.applyCommand(new Command.DetachSessions(1));
        new Importer(venue.fixture).importRows(Importer.createRow(1, 71, true, 30, 20));
        venue.link.fireTimer(200);
        assertThat(venue.getWorkingNotional()).isEqualTo(100 * 20);

        venue.confirmCancel();
        venue.link.fireTimer(200);

        assertThat(venue.getWorkingNotional()).isZero();
    }

    @Test
    void detachKeepsTheBustReserved() {
        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 30, 70, venue.setTerms(80, 71, 30));
        venue.fixture.applyCommand(new Command.CloseDay());
        venue.fixture.applyCommand(new Command.DetachSessions(1));
        venue.link.fireTimer(200);
        assertThat(venue.getWorkingNotional()).isEqualTo(100 * 20);

        venue.confirmCancel();
        venue.link.fireTimer(200);

        assertThat(venue.getWorkingNotional()).isZero();
    }

    /** The adapter takes a status report's order from its OrigClOrdID. */
    @Test
    void statusWithAnOriginalIdDecidesOrderQuantity() {
        crossReplaceWithBust();
        venue.fixture.replaceOrder(TestOrder.buy(3, 100, 18), 2);

        venue.sendReport(InboundType.STATUS, 2, VenueOrderStatus.WORKING, 30, 70, status -> {
            status.clientOrderId = 1;
            status.originalId.setId(venue.link.tradingDay, 1, 1);
        });

        assertThat(takeReplaceQuantities()).containsExactly(100L);
    }

    /** Only the bust of 30 lowers CumQty. */
    @Test
    void restatementUsesTheCumQtyThatAStatusHasProven() {
        venue.sendFill(1, 72, 10, 40, 60);
        sendBust(ABSENT);
        venue.sendReport(InboundType.STATUS, 1, VenueOrderStatus.WORKING, 10, 60);
        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, ABSENT, ABSENT, venue.setTerms(81, 72, 10));
        venue.sendReport(InboundType.STATUS, 1, VenueOrderStatus.WORKING, 10, 60);

        venue.sendReport(InboundType.RESTATED, 1, VenueOrderStatus.WORKING, 10, 55);

        // The first status has proven the first bust. The second has not waited for overtaken fills.
        assertThat(venue.getWorkingNotional()).isEqualTo((55 + 10) * 20);
    }

    @Test
    void restatementKeepsItsLeavesQuantityReservedWithoutAStatus() {
        venue.sendFill(1, 72, 10, 40, 60);
        sendBust(ABSENT);
        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, ABSENT, ABSENT, venue.setTerms(81, 72, 10));

        venue.sendReport(InboundType.RESTATED, 1, VenueOrderStatus.WORKING, 10, 55);

        assertThat(venue.getWorkingNotional()).isEqualTo((55 + 30 + 10) * 20);
    }

    /** The venue fills 10, busts the 30 and lowers CumQty, and fills 10 more. */
    @Test
    @ExpectedToFail(
            value = "the overtaken fill's CumQty is not below the net fills, so its LeavesQty counts as current",
            withExceptions = AssertionError.class)
    void fillThatABustAndAFillHaveOvertakenIsNoContradiction() {
        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 10, 60, venue.setTerms(80, 71, 30));
        venue.sendFill(1, 73, 10, 20, 50);

        venue.sendFill(1, 72, 10, 40, 60);

        assertThat(venue.fixture.getActiveAlarms()).isEmpty();
    }

    /** No report has stated whether the bust has restored its quantity. */
    private void assertReplaceIsRejected(long openQuantity) {
        venue.assertReplaceIsRejected(2, openQuantity + 30);
    }

    private void crossReplaceWithBust() {
        venue.fixture.replaceOrder(TestOrder.buy(2, 100, 19), 1);
        venue.link.takeOutput();
        sendBust(ABSENT);
        venue.sendReport(InboundType.REPLACED, 2, VenueOrderStatus.WORKING, 30, 70);
        venue.link.takeOutput();
        venue.link.confirmSlots();
    }

    private void sendBust(long cumulativeQuantity) {
        venue.sendReport(
                InboundType.BUSTED,
                1,
                VenueOrderStatus.WORKING,
                cumulativeQuantity,
                ABSENT,
                venue.setTerms(80, 71, 30));
    }

    private List<Long> takeReplaceQuantities() {
        return venue.link.takeOutput().stream()
                .filter(message -> message.getType() == OutboundMessage.Type.REPLACE)
                .map(message -> RequestRecord.getQuantity(message.getWords(), message.getOffset()))
                .toList();
    }
}
