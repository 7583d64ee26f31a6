package com.rakestone.engine;

import static com.rakestone.protocol.sbe.VenueOrderStatus.CANCELED;
import static com.rakestone.protocol.sbe.VenueOrderStatus.WORKING;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The orders that a backup lacks, and a FIX venue's replay shows. */
class LostFixOrderTest {
    @Test
    void workingOrderIsCanceled() {
        ReportingVenue venue = startReplay();
        acceptOrder(venue, 1);

        assertThat(finishReplay(venue)).containsExactly("CANCEL 0 of 1");
    }

    @Test
    void restoreWaitsForTheCancelOfEachWorkingOrdersLatestVersion() {
        ReportingVenue venue = startReplay();
        acceptOrder(venue, 1);
        venue.sendFill(1, 71, 10, 10, 0);
        acceptOrder(venue, 2);
        venue.sendReport(InboundType.CANCELED, 2, CANCELED, 0, 0);
        acceptOrder(venue, 3);
        venue.sendReport(
                InboundType.REPLACED,
                4,
                WORKING,
                0,
                20,
                message -> message.originalId.setId(venue.link.tradingDay, 1, 3));
        venue.sendFill(4, 72, 5, 5, 15);

        assertThat(finishReplay(venue)).containsExactly("CANCEL 0 of 4");
        venue.link.fireTimer(200);
        assertThat(hasBreak(venue)).isTrue();

        venue.confirmCancel();
        venue.link.fireTimer(200);
        assertThat(hasBreak(venue)).isFalse();
        assertThat(venue.fixture.getExposure().positions().get(0).position()).isEqualTo(15);
    }

    @Test
    void orderWithoutAcceptanceIsCanceledAfterItsFirstFill() {
        ReportingVenue venue = startReplay();
        venue.sendFill(1, 71, 4, 4, 6);

        assertThat(finishReplay(venue)).containsExactly("CANCEL 0 of 1");
    }

    @ParameterizedTest
    @CsvSource({"10", "0"})
    void pendingNewOrderIsCanceledBeforeTheRestoreEnds(long leavesQuantity) {
        ReportingVenue venue = startReplay();
        sendPendingNew(venue, 1, leavesQuantity);
        sendPendingNew(venue, 2, leavesQuantity);
        venue.sendReport(InboundType.REJECTED, 2, VenueOrderStatus.REJECTED, 0, 0);
        sendPendingNew(venue, 3, leavesQuantity);
        acceptOrder(venue, 3);
        venue.sendFill(3, 71, 10, 10, 0);

        assertThat(finishReplay(venue)).containsExactly("CANCEL 0 of 1");
        assertRestoreEndsWithTheCancel(venue);
    }

    @ParameterizedTest
    @CsvSource({"BUSTED, 10, 0", "CORRECTED, 4, 4"})
    void orderThatABustOrCorrectionReopensIsCanceled(InboundType type, long quantity, long cumulativeQuantity) {
        ReportingVenue venue = startReplay();
        acceptOrder(venue, 1);
        venue.sendFill(1, 71, 10, 10, 0);
        venue.sendReport(
                type, 1, WORKING, cumulativeQuantity, 10 - cumulativeQuantity, venue.setTerms(72, 71, quantity));

        assertThat(finishReplay(venue)).containsExactly("CANCEL 0 of 1");
        assertRestoreEndsWithTheCancel(venue);
    }

    @Test
    @ExpectedToFail(
            value = "a restore forgets a lost order's IDs at its last fill",
            withExceptions = AssertionError.class)
    void replacedOrderThatABustReopensUnderItsFirstIdIsCanceled() {
        ReportingVenue venue = startReplay();
        acceptOrder(venue, 1);
        venue.sendReport(
                InboundType.REPLACED,
                2,
                WORKING,
                0,
                10,
                message -> message.originalId.setId(venue.link.tradingDay, 1, 1));
        venue.sendFill(2, 71, 10, 10, 0);
        venue.sendReport(InboundType.BUSTED, 1, WORKING, 0, 10, venue.setTerms(72, 71, 10));

        assertThat(finishReplay(venue)).contains("CANCEL 0 of 2");
    }

    @Test
    void reopenedOrderThatHasFilledAgainIsNotCanceled() {
        ReportingVenue venue = startReplay();
        venue.sendFill(1, 71, 10, 10, 0);
        venue.sendReport(InboundType.BUSTED, 1, WORKING, 0, 10, venue.setTerms(72, 71, 10));
        venue.sendFill(1, 73, 10, 10, 0);

        assertThat(finishReplay(venue)).isEmpty();
        assertThat(hasBreak(venue)).isFalse();
        assertThat(venue.getWorkingNotional()).isZero();
    }

    @Test
    void orderThatABustReopensBetweenTheReplayAndTheConfirmationIsCanceled() {
        ReportingVenue venue = startReplay();
        venue.sendFill(1, 71, 10, 10, 0);
        finishReplay(venue);

        venue.sendReport(InboundType.BUSTED, 1, WORKING, 0, 10, venue.setTerms(72, 71, 10));
        venue.link.fireTimer(200);

        assertThat(venue.takeRequests()).containsExactly("CANCEL 0 of 1");
    }

    @Test
    void fillWithoutAccountIsBookedToItsStrategysOnlyAccount() {
        ReportingVenue venue = startReplay();

        sendFill(venue, 1, "");

        assertThat(venue.fixture.getExposure().filledNotional()).isEqualTo(200);
        assertThat(venue.fixture.getExposure().positions().stream()
                        .mapToLong(row -> row.position())
                        .sum())
                .isEqualTo(200 / 20);
    }

    @Test
    void flaggedRepetitionUnderALostCancelsIdIsBookedOnce() {
        ReportingVenue venue = startReplay();
        venue.sendFill(1, 71, 4, 4, 6);

        venue.sendReport(
                InboundType.FILLED, 2, WORKING, 4, 6, venue.setTerms(71, 0, 4).andThen(message -> {
                    message.isPossibleResend = true;
                    message.originalId.setId(venue.link.tradingDay, 1, 1);
                }));

        assertThat(venue.fixture.getExposure().positions().get(0).position()).isEqualTo(4);
    }

    @Test
    void fillWithoutAccountRaisesAlarmIfItsStrategyHasSeveral() {
        ReportingVenue venue = startReplay();

        sendFill(venue, 2, "");

        assertThat(venue.fixture.getExposure().positions()).isEmpty();
        assertThat(venue.fixture.getExposure().filledNotional()).isEqualTo(200);
        assertThat(venue.fixture.getActiveAlarms()).contains(Alarm.Kind.MALFORMED_ENTRY);
    }

    @Test
    @ExpectedToFail(value = "nothing names the account of the order", withExceptions = AssertionError.class)
    void fillWithoutAccountIsBookedIfItsStrategyHasSeveral() {
        ReportingVenue venue = startReplay();

        sendFill(venue, 2, "");

        assertThat(venue.fixture.getExposure().positions()).anyMatch(row -> row.position() == 10);
    }

    @Test
    @ExpectedToFail(value = "the venue's sequence reset has discarded the fill", withExceptions = AssertionError.class)
    void fillBeforeTheVenuesLastResetIsRecovered() {
        ReportingVenue venue = startReplay();

        // Only the order's second fill is in the new numbering.
        venue.sendFill(1, 72, 6, 10, 0);
        finishReplay(venue);

        assertThat(venue.fixture.getExposure().filledNotional()).isEqualTo(200);
    }

    @Test
    void cancelOfALostOrderHasTheTagsThatItsAcceptanceEchoes() {
        ReportingVenue venue = startReplay();
        OrderInstructions expected = OrderInstructions.NONE.withText(OrderInstructions.Field.TRADER_TAG, "ANA");
        venue.sendReport(
                InboundType.ACCEPTED, 1, WORKING, 0, 10, venue.setTerms(0, 0, 0).andThen(message -> {
                    message.isPossibleDuplicate = true;
                    message.hasInstructions = true;
                    expected.copyTo(message.instructions, 0);
                }));

        finishReplay(venue);

        OutboundMessage cancel = venue.cancels.get(0);
        byte[] instructions = new byte[OrderInstructions.LENGTH];
        RequestRecord.copyInstructions(cancel.getWords(), cancel.getOffset(), instructions, 0);
        assertThat(OrderInstructions.copyOf(instructions, 0)).isEqualTo(expected);
    }

    /** The lost order had a trader tag, which the venue does not echo. */
    @Test
    @ExpectedToFail(
            value = "a replayed report does not restore its order's tags",
            withExceptions = AssertionError.class)
    void cancelOfALostOrderHasItsHeaderTags() {
        ReportingVenue venue = startReplay();
        acceptOrder(venue, 1);
        finishReplay(venue);

        OutboundMessage cancel = venue.cancels.get(0);

        assertThat(RequestRecord.copyInstructions(
                        cancel.getWords(), cancel.getOffset(), new byte[OrderInstructions.LENGTH], 0))
                .as("the length of the cancel's instructions")
                .isPositive();
    }

    private static ReportingVenue startReplay() {
        ReportingVenue venue = new ReportingVenue();
        venue.fixture.startEpoch();
        venue.fixture.applyEntry(new RestoreEntryEncoder().wrap(venue.fixture.body, 0));
        venue.link.connect();
        venue.link.receive(InboundType.LOGON, 0);
        return venue;
    }

    private static List<String> finishReplay(ReportingVenue venue) {
        venue.link.confirmSlots();
        venue.link.fireTimer(200);
        return venue.takeRequests();
    }

    private static void assertRestoreEndsWithTheCancel(ReportingVenue venue) {
        assertThat(hasBreak(venue)).isTrue();
        venue.confirmCancel();
        venue.link.fireTimer(200);
        venue.link.fireTimer(200);
        assertThat(hasBreak(venue)).isFalse();
        assertThat(venue.getWorkingNotional()).isZero();
    }

    private static void sendPendingNew(ReportingVenue venue, long orderId, long leavesQuantity) {
        Consumer<InboundMessage> terms = venue.setTerms(0, 0, 0).andThen(message -> {
            message.isPossibleDuplicate = true;
            message.orderQuantity = 10;
        });
        venue.sendReport(InboundType.PENDING, orderId, VenueOrderStatus.PENDING_NEW, 0, leavesQuantity, terms);
    }

    private static void acceptOrder(ReportingVenue venue, long orderId) {
        Consumer<InboundMessage> terms = venue.setTerms(0, 0, 0).andThen(message -> message.isPossibleDuplicate = true);
        venue.sendReport(InboundType.ACCEPTED, orderId, WORKING, 0, 10, terms);
    }

    private static void sendFill(ReportingVenue venue, int strategyId, String account) {
        venue.link.receive(InboundType.FILLED, 1, venue.setTerms(71, 0, 10).andThen(message -> {
            message.strategyId = strategyId;
            message.accountId = InboundMessage.UNKNOWN_ID;
            message.unknownAccount = account;
        }));
    }

    private static boolean hasBreak(ReportingVenue venue) {
        return venue.fixture.engine.getSummary().sessions().get(0).hasBreak();
    }
}
