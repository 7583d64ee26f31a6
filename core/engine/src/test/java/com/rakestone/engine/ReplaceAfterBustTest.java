package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReplaceAfterBustTest {
    /** An order for 100 fills 60, which is busted. Its replace to 90 reserves 30. */
    @ParameterizedTest
    @ValueSource(longs = {0, 60})
    void venueWorksTheReservedQuantity(long cumulativeQuantity) {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 100);
        venue.sendFill(1, 71, 60, 60, 40);
        venue.sendReport(
                InboundType.BUSTED, 1, VenueOrderStatus.WORKING, cumulativeQuantity, 40, venue.setTerms(72, 71, 60));

        venue.fixture.replaceOrder(TestOrder.buy(2, 90, 20), 1);
        OutboundMessage replace = venue.link.takeOutput().get(0);
        long leavesQuantity = RequestRecord.getQuantity(replace.getWords(), replace.getOffset()) - cumulativeQuantity;
        venue.sendReport(InboundType.REPLACED, 2, VenueOrderStatus.WORKING, cumulativeQuantity, leavesQuantity);

        assertThat(leavesQuantity).isEqualTo(30);
        assertThat(venue.getWorkingNotional()).isEqualTo(30 * 20);
        venue.sendFill(2, 73, 30, cumulativeQuantity + 30, 0);
        venue.assertNothingRemains();
    }

    @Test
    void laterFillShowsThatCumQtyOmitsABustThatHadNone() {
        ReportingVenue venue = createVenueAfterBustWithoutCumQty();
        venue.sendFill(1, 73, 10, 10, 30);

        assertThat(replaceOrder(venue, 100)).isEqualTo(40);
    }

    /** The bust may have overtaken the fill. */
    @Test
    void fillWhoseCumQtyCountsABustThatHadNoneNeedsTheStatus() {
        ReportingVenue venue = createVenueAfterBustWithoutCumQty();
        venue.sendFill(1, 73, 10, 70, 30);
        venue.fixture.replaceOrder(TestOrder.buy(2, 100, 19), 1);
        assertThat(venue.takeRequests()).isEmpty();

        venue.sendReport(InboundType.STATUS, 1, VenueOrderStatus.WORKING, 70, 30);

        assertThat(takeQuantity(venue, OutboundMessage.Type.REPLACE)).isEqualTo(100);
    }

    @Test
    @ExpectedToFail(value = "no report determines the replace's OrderQty", withExceptions = AssertionError.class)
    void ackedReplaceIsSentIfNoReportHasCumQty() {
        ReportingVenue venue = createVenueAfterBustWithoutCumQty();
        venue.link.confirmSlots();

        venue.fixture.replaceOrder(TestOrder.buy(2, 100, 19), 1);
        venue.link.confirmSlots();

        assertThat(venue.takeRequests()).as("the requests").containsExactly("REPLACE 2 of 1");
    }

    @Test
    void replaceIsRejectedIfNoReportHasCumQty() {
        ReportingVenue venue = createVenueAfterBustWithoutCumQty();
        venue.link.confirmSlots();

        venue.fixture.replaceOrder(TestOrder.buy(2, 100, 19), 1);
        venue.link.confirmSlots();

        venue.assertReplaceIsRejected(2, 40 + 60);
    }

    @Test
    void correctionOfAPriceNeedsNoStatus() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 100);
        venue.sendFill(1, 71, 30, 30, 70);
        venue.sendReport(
                InboundType.CORRECTED,
                1,
                VenueOrderStatus.WORKING,
                InboundMessage.ABSENT,
                InboundMessage.ABSENT,
                venue.setTerms(72, 71, 30).andThen(report -> report.price = 19));

        assertThat(replaceOrder(venue, 100)).isEqualTo(100);
    }

    /** The replace's confirmation restates the order to 90, of which 60 are open. */
    @Test
    void replaceKeepsTheOpenQuantityAfterAnUpwardCorrectionThatCrossesAReplace() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 100);
        venue.sendFill(1, 71, 30, 30, 70);
        assertThat(replaceOrder(venue, 100)).isEqualTo(100);
        venue.sendReport(InboundType.CORRECTED, 1, VenueOrderStatus.WORKING, 40, 60, venue.setTerms(72, 71, 40));
        venue.sendReport(InboundType.REPLACED, 2, VenueOrderStatus.WORKING, 40, 60);

        venue.fixture.replaceOrder(TestOrder.buy(3, 90, 18), 2);
        venue.sendReport(InboundType.STATUS, 2, VenueOrderStatus.WORKING, 40, 60);

        assertThat(takeQuantity(venue, OutboundMessage.Type.REPLACE) - 40).isEqualTo(60);
    }

    /** The correction restates the order to 90, of which 60 are open. */
    @Test
    void replaceKeepsTheOpenQuantityAfterAnUpwardCorrection() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 100);
        venue.sendFill(1, 71, 30, 30, 70);
        venue.sendReport(InboundType.CORRECTED, 1, VenueOrderStatus.WORKING, 40, 60, venue.setTerms(72, 71, 40));

        assertThat(replaceOrder(venue, 90) - 40).isEqualTo(60);
    }

    /** The replace to 80 is still unwritten when the venue fills the order's 8 and busts them with CumQty 0. */
    @ParameterizedTest
    @CsvSource({"EXPIRED, 80", "CANCELED, 80", "FILLED, 72"})
    void orderQuantityOmitsTheBustOnlyIfTheReplaceCanTakeEffect(VenueOrderStatus status, long expectedQuantity) {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 8);
        venue.fixture.replaceOrder(TestOrder.buy(2, 80, 20), 1);
        venue.sendFill(1, 71, 8, 8, 0);
        venue.sendReport(InboundType.BUSTED, 1, status, 0, 0, venue.setTerms(72, 71, 8));

        OutboundMessage replace = venue.link.takeOutput().get(0);
        assertThat(replace.getType()).isEqualTo(OutboundMessage.Type.REPLACE);
        assertThat(RequestRecord.getQuantity(replace.getWords(), replace.getOffset()))
                .isEqualTo(expectedQuantity);
    }

    @ParameterizedTest
    @CsvSource({"60, 100", "0, 40"})
    void replaceAwaitsTheStatusAfterABustWithoutCumQty(long cumulativeQuantity, long expectedQuantity) {
        ReportingVenue venue = createVenueAfterBustWithoutCumQty();
        venue.fixture.replaceOrder(TestOrder.buy(2, 100, 19), 1);
        assertThat(venue.link.takeMessages()).containsExactly("4 STATUS_REQUEST 1", "5 TEST_REQUEST");

        venue.sendReport(InboundType.STATUS, 1, VenueOrderStatus.WORKING, cumulativeQuantity, 40);

        assertThat(takeQuantity(venue, OutboundMessage.Type.REPLACE)).isEqualTo(expectedQuantity);
    }

    @Test
    void rejectOfTheStatusRequestKeepsTheOrderAndRejectsTheReplace() {
        ReportingVenue venue = createVenueAfterBustWithoutCumQty();
        venue.fixture.replaceOrder(TestOrder.buy(2, 100, 19), 1);

        assertThat(venue.sendReport(InboundType.REJECTED, 1, VenueOrderStatus.REJECTED, 0, 0))
                .isEmpty();
        venue.link.confirmSlots();

        venue.assertReplaceIsRejected(2, 40 + 60);
    }

    @Test
    void cancelHasTheOrderQuantityOfThePrecedingReplace() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 100);
        venue.sendFill(1, 71, 60, 60, 40);
        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 0, 40, venue.setTerms(72, 71, 60));
        assertThat(replaceOrder(venue, 90)).isEqualTo(30);
        venue.sendReport(InboundType.REPLACED, 2, VenueOrderStatus.WORKING, 0, 30);

        venue.fixture.cancelOrder(3, 2);

        assertThat(takeQuantity(venue, OutboundMessage.Type.CANCEL)).isEqualTo(30);
    }

    @Test
    void cancelKeepsTheOrderQuantityAfterAnUpwardCorrection() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 100);
        venue.sendFill(1, 71, 30, 30, 70);
        venue.sendReport(InboundType.CORRECTED, 1, VenueOrderStatus.WORKING, 40, 60, venue.setTerms(72, 71, 40));

        venue.fixture.cancelOrder(2, 1);

        assertThat(takeQuantity(venue, OutboundMessage.Type.CANCEL)).isEqualTo(100);
    }

    @ParameterizedTest
    @CsvSource({"0, 70", "30, 100"})
    void replaceAwaitsTheStatusOfAnOrderWithFillsFromVersion3(long cumulativeQuantity, long expectedQuantity) {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 100);
        venue.link.receiveExecution(InboundType.FILLED, 1, 71, 0, 30);
        venue.link.receiveExecution(InboundType.BUSTED, 1, 72, 71, 30);
        venue.markFillsUntracked();

        venue.fixture.replaceOrder(TestOrder.buy(2, 100, 19), 1);
        assertThat(venue.link.takeMessages()).containsExactly("4 STATUS_REQUEST 1", "5 TEST_REQUEST");
        venue.sendReport(InboundType.STATUS, 1, VenueOrderStatus.WORKING, cumulativeQuantity, 70);

        assertThat(takeQuantity(venue, OutboundMessage.Type.REPLACE)).isEqualTo(expectedQuantity);
    }

    private static ReportingVenue createVenueAfterBustWithoutCumQty() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 100);
        venue.sendFill(1, 71, 60, 60, 40);
        venue.sendReport(
                InboundType.BUSTED,
                1,
                VenueOrderStatus.WORKING,
                InboundMessage.ABSENT,
                InboundMessage.ABSENT,
                venue.setTerms(72, 71, 60));
        return venue;
    }

    /** Returns the replace's OrderQty. */
    private static long replaceOrder(ReportingVenue venue, long quantity) {
        venue.fixture.replaceOrder(TestOrder.buy(2, quantity, 19), 1);
        return takeQuantity(venue, OutboundMessage.Type.REPLACE);
    }

    private static long takeQuantity(ReportingVenue venue, OutboundMessage.Type type) {
        List<OutboundMessage> requests = venue.link.takeOutput().stream()
                .filter(message -> message.getType() == type)
                .toList();
        assertThat(requests).hasSize(1);
        return RequestRecord.getQuantity(
                requests.get(0).getWords(), requests.get(0).getOffset());
    }
}
